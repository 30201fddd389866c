package vsr_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// do runs commands of the scripts' language, which are separated by semicolons.
func (c *cluster) do(commands string) {
	c.t.Helper()
	for command := range strings.SplitSeq(commands, ";") {
		words := strings.Fields(command)
		c.command(c.t, words[0], words[1:])
		c.drain()
	}
}

// stepUntil runs one event at a time until something is so.
func (c *cluster) stepUntil(what string, done func() bool) {
	c.t.Helper()
	for end := c.now + 10*time.Second; !done(); c.queue = c.queue[1:] {
		if c.now > end {
			c.t.Fatalf("%vwaited in vain until %s", c.trace, what)
		}
		if len(c.queue) == 0 {
			c.tick()
		}
		c.queue[0]()
	}
}

// expectApplied requires that the replicas are normal, and have applied the text.
func (c *cluster) expectApplied(text string, replicas ...int) {
	c.t.Helper()
	for _, i := range replicas {
		if m := c.members[i]; m.replica.Status().State != vsr.StateNormal || m.words.text != text {
			c.t.Fatalf("%vwant %q of: %s", c.trace, text, m.describe())
		}
	}
}

// Two backups have a checkpoint, and lack an entry that it covers. The primary holds that
// entry and does not know that it is committed. It needs one of the two for its quorum.
func TestColdStartMendsHolesAboveThePrimarysCommitPoint(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first second third; wait 50ms; checkpoint r0 r4; wait 50ms")
	c.do("crash r0 r1 r2 r3 r4; damage r0 third; damage r4 third")
	c.command(t, "start", strings.Fields("r0 r1 r2 r3 r4"))
	opened := func(m *member) bool { return m.replica.Status().ColdStarts > 0 }
	c.stepUntil("a view opened", func() bool { return slices.ContainsFunc(c.members, opened) })
	victim := map[int]string{1: "r3", 2: "r3", 3: "r2"}[slices.IndexFunc(c.members, opened)]
	if victim == "" {
		t.Fatal("a replica with a checkpoint opened the view")
	}
	c.do("crash " + victim + "; start " + victim + "; wait 1s")
	c.expectApplied("first second third", 0, 1, 2, 3, 4)
}

// permit tells the replicas that are not named to start without those that are.
func (c *cluster) permit(absent ...int) (err error) {
	var runs vsr.Runs
	for i, m := range c.members {
		if !slices.Contains(absent, i) {
			runs[i] = m.replica.Status().Run
		}
	}
	for i, m := range c.members {
		if runs[i] != 0 {
			err = errors.Join(err, m.replica.StartWithout(runs))
		}
	}
	return err
}

func TestStartWithoutTwoReplicasKeepsEveryWrite(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; isolate r0 r4; propose precious; crash r0 r1 r2 r3 r4; isolate")
	c.do("start r0 r3 r4; wait 2s")
	if c.primary() != nil {
		t.Fatal("three replicas started without leave")
	}
	c.must(c.permit(1, 2))
	c.do("wait 1s; propose later; wait 50ms")
	c.expectApplied("precious later", 0, 3, 4)
	c.do("start r1 r2; wait 1s")
	c.expectApplied("precious later", 0, 1, 2, 3, 4)
}

func TestStartWithoutIsRefused(t *testing.T) {
	for want, c := range map[string]struct {
		story  string
		absent []int
	}{
		"replica 4 is running":        {"crash r0 r1 r2 r3; start r0 r1 r2; wait 1s", []int{3, 4}},
		"has a primary":               {"crash r4; wait 1s", []int{4}},
		"3 of 5 replicas are absent,": {"crash r0 r1 r2 r3 r4; wipe r0; start r0 r1 r2; wait 1s", []int{3, 4}},
		"does not hear replica 2":     {"crash r0 r1 r2 r3 r4; start r0 r1 r2; isolate r2; wait 1s", []int{3, 4}},
	} {
		t.Run(want, func(t *testing.T) {
			cl := newCluster(t)
			cl.do("start r0 r1 r2 r3 r4; wait 100ms;" + c.story)
			if err := cl.permit(c.absent...); err == nil || !strings.Contains(err.Error(), want) {
				t.Fatal(err)
			}
		})
	}
}

// Replica 0 stays up, and hears from replica 1 of a commit whose entry never reaches it.
func TestStartWithoutIsRefusedWhereAPeerHasHeardOfMore(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; copy-disk r3; crash r4")
	c.lose = func(_, to int, m vsr.Message) bool { return to == 0 && m.Channel() != vsr.ChannelControl }
	c.do("propose precious; wait 50ms; crash r1 r2 r3; restore-disk r3; start r3 r4; wait 1s")
	if err := c.permit(1, 2); err == nil || !strings.Contains(err.Error(), "acknowledged writes would be lost") {
		t.Fatal(err)
	}
	if c.do("wait 2s"); c.primary() != nil {
		t.Fatal("the cluster started")
	}
}

func TestLeaveToStartEndsWithTheRunsThatHadIt(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; crash r0 r1 r2 r3 r4; start r0 r1 r2 r3; wait 1s")
	c.must(c.permit(4))
	c.do("crash r2; start r2; wait 3s")
	if c.primary() != nil {
		t.Fatal("a run that the operator never saw took part")
	}
}

// The absent replica was only out of reach, and still takes itself for the primary.
func TestReplicaThatWasLeftOutSavesWhatItGivesUp(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first; isolate r1; propose unanswered; crash r0 r2 r3 r4; start r0 r2 r3 r4; wait 1s")
	c.must(c.permit(1))
	c.do("wait 1s; propose second; isolate; wait 1s")
	c.expectApplied("first second", 0, 1, 2, 3, 4)
	returned := c.members[1]
	names, err := returned.fs.List()
	c.must(err)
	at := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "given-up-") })
	if at < 0 || returned.replica.Status().SetAside != 1 {
		t.Fatalf("nothing was saved: %v", names)
	}
	saved, err := contents(returned.fs, names[at])
	c.must(err)
	if e, err := vsr.DecodeEntry(saved); err != nil || string(e.Body()) != "unanswered" {
		t.Fatalf("%s begins with %q: %v", names[at], e.Bytes, err)
	}
}

// The operator was wrong: one of the three disks was an old copy.
func TestReplicaThatWasLeftOutStopsIfTheClusterLostACommittedEntry(t *testing.T) {
	for _, since := range []string{"wait 1ms", "propose a b c d e f; wait 50ms"} {
		t.Run(since, func(t *testing.T) {
			c := newCluster(t)
			c.do("start r0 r1 r2 r3 r4; wait 100ms; copy-disk r3; isolate r0 r4; propose lost too much; crash r0 r1 r2 r3 r4")
			c.do("isolate; restore-disk r3; start r0 r3 r4; wait 1s")
			c.must(c.permit(1, 2))
			c.do("wait 1s;" + since)
			returned := c.members[1]
			returned.mayStop = true
			c.do("start r1; wait 1s")
			if err := returned.replica.Err(); !errors.Is(err, vsr.ErrDiverged) || !strings.Contains(fmt.Sprint(err), "acknowledged") {
				t.Fatalf("%s: %v", returned.describe(), err)
			}
			c.do("crash r1; damage r1 lost") // which fails unless the entry is still there
		})
	}
}

// Three disks go back to the time of a fence, which is more than the group tolerates. The two that have the later entry connect last.
func TestColdStartGivesExcusedReplicasTimeToConnect(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms")
	c.primary().Mark(uint8(wire.LatestFormat), 0) // which has fences
	c.do("propose first; wait 50ms; crash r3 r4; wait 12s")
	if c.primary().Head().Excused.Len() != 2 {
		t.Fatal("nobody was excused")
	}
	c.do("crash r0 r1 r2; copy-disk r0; copy-disk r1; copy-disk r2")
	c.do("start r0 r1 r2 r3 r4; wait 1s; propose second; wait 50ms; crash r0 r1 r2; restore-disk r0; restore-disk r1; restore-disk r2")
	c.do("isolate r3 r4; start r0 r1 r2; wait 1500ms; isolate; wait 3s")
	c.expectApplied("first second", 0, 1, 2, 3, 4)
}

// A machine is frozen and replaced, and wakes up once its successor's admission is committed.
func TestReplacedRunStopsAndDoesNotTakeItsPlaceBack(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms")
	m := c.members[4]
	frozen, words, health := m.replica, m.words, m.health
	c.do("wipe r4; start r4; wait 1s; propose first")
	m.replica, m.words, m.health, m.mayStop = frozen, words, health, true
	c.do("wait 1s")
	if !errors.Is(frozen.Err(), vsr.ErrReplaced) {
		t.Fatalf("%s: %v", m.describe(), frozen.Err())
	}
}

// The heir could not win, and the cold start that followed would go to the same primary.
func TestPrimaryDoesNotGiveWayUntilAQuorumHasRejoined(t *testing.T) {
	c := newCluster(t)
	c.do("start r0 r1 r2 r3 r4; wait 100ms; propose first; wait 50ms; crash r0 r1 r2 r3 r4")
	c.lose = func(from, to int, m vsr.Message) bool {
		return m.Channel() != vsr.ChannelControl && to != (from+1)%len(c.members)
	}
	c.command(t, "start", strings.Fields("r0 r1 r2 r3 r4"))
	opened := func(m *member) bool { return m.replica.Status().ColdStarts > 0 }
	c.stepUntil("a view opened", func() bool { return slices.ContainsFunc(c.members, opened) })
	primary := slices.IndexFunc(c.members, opened)
	heir := (primary + 1) % len(c.members)
	c.do("wait 100ms")
	if !c.members[heir].replica.Status().Member {
		t.Fatalf("%vthe heir has not rejoined", c.trace)
	}
	if c.members[primary].replica.GiveWay(heir, false) == nil {
		t.Error("it gave way while two replicas had rejoined")
	}
	c.lose = nil
	c.do("wait 1s")
	if err := c.members[primary].replica.GiveWay(heir, false); err != nil {
		t.Errorf("once all had: %v", err)
	}
}
