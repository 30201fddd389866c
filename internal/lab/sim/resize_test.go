package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (w *World) awaitResize(c *cast) {
	w.until("the new replicas had committed an entry", func() bool { return w.resizedTo(c) })
}

// awaitProposal returns just after a lineup's fork was proposed, having called then at that moment.
func (w *World) awaitProposal(c *cast, then func()) {
	c.proposed = then
	w.until("the fork was proposed", func() bool { return c.proposed == nil })
}

func planOf(size int) plan {
	p := calmPlan()
	p.Replicas = size
	return p
}

func TestResizesUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("resize")
	sum := Sweep(run, 1, 200, 1)
	for _, f := range sum.Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus resize -replay %d", f.Err, f.Seed)
	}
	for _, path := range []string{"resize: from 3 to 5", "resize: from 5 to 3", "resize: fork under faults", "resize: called off", "follower: left behind"} {
		if sum.Paths[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestWritesWaitLittleWhicheverReplicaFailsAtAFork(t *testing.T) {
	t.Parallel()
	harms := []func(*machine){
		func(*machine) {},
		func(m *machine) { m.crash(false) },
		func(m *machine) { m.paused = true },
		func(m *machine) { m.w.isolate(m.index) }, // its host, which has a replica of each lineup
	}
	for kind, harm := range harms {
		var longest time.Duration
		for _, size := range []int{3, 5} {
			for victim := range 8 {
				script(t, planOf(size), func(w *World, old []*machine) {
					w.put()
					c, began := w.startResize(otherSize(size)), w.now
					w.awaitProposal(c, func() {
						began = w.now
						harm(append(old[:size:size], c.machines...)[victim])
					})
					w.put()
					longest = max(longest, w.now-began)
					w.expect(w.now-began < 500*ms, fmt.Sprintf("a write waits under 500 ms, not %v, after harm %d to machine %d of %d", w.now-began, kind, victim, size))
				})
			}
		}
		t.Logf("harm %d: the longest wait was %v", kind, longest)
	}
}

func TestNewReplicasThatAllRestartAtTheForkStartCold(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, _ []*machine) {
		w.put()
		c := w.startResize(5)
		w.awaitProposal(c, func() {
			for _, m := range c.machines {
				m.crash(true)
			}
			c.machines[0].fs, c.machines[0].bad = vfs.NewMem(1), true
		})
		for _, m := range c.machines[:4] {
			m.start()
		}
		w.runFor(3 * time.Second)
		w.expect(c.parent.heir == c && !w.resizedTo(c), "runs that the fork does not name wait for all five")
		w.expect(!c.machines[0].node.Status().Whole && c.machines[1].node.Status().Whole, "only the folders that it names are whole")
		c.machines[4].start()
		w.awaitResize(c)
		w.put()
	})
}

func TestAForkThatFollowsItsCallingOffChangesNothing(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, old []*machine) {
		w.put()
		c := w.startResize(5)
		w.until("the plan was logged", func() bool { return old[0].node.Lineups().Next.Number == 1 })
		c.machines[4].retired = true
		w.runFor(time.Second)
		old[1].stalledTil, old[2].stalledTil = w.now+time.Second, w.now+time.Second
		w.command(broker.AppendCallOff(nil, 1))
		c.machines[4].retired = false
		c.machines[4].start()
		w.awaitProposal(c, func() {})
		w.put()
		w.command(broker.AppendPlan(nil, c.plan))
		w.runFor(2 * time.Second)
		w.expect(c.calledOff && c.parent.heir == nil && w.oracle.reference.Lineups().Next.Number == 0, "the old replicas go on, and nothing is planned")
		w.put()
	})
}

// The old primary still has its quorum, and would say that a reader has caught up while the new lineup commits.
func TestNoBarrierIsAnsweredBetweenAForkAndItsApplying(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, old []*machine) {
		w.put()
		c, e := w.startResize(5), w.edges[0]
		answeredBy := -1
		w.awaitProposal(c, func() {
			old[1].stalledTil, old[2].stalledTil = w.now+100*ms, w.now+100*ms
			e.core.Barrier(e.proc.Now(), func(reads.Confirmation) { answeredBy = int(e.number) })
			e.flush()
		})
		w.until("the barrier was answered", func() bool { return answeredBy >= 0 })
		w.expect(answeredBy == 1, "the new lineup answers it")
	})
}

func TestANewReplicaHasNoVoteUntilItHasSyncedTheFork(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, _ []*machine) {
		w.put()
		c := w.startResize(5)
		slow := c.machines[4]
		w.awaitProposal(c, func() {
			slow.stalledTil = w.now + time.Second
			for _, m := range c.machines[:4] {
				m.paused = true
			}
		})
		w.until("it had applied the fork", func() bool { return slow.node.Lineups().Current.Number == 1 })
		w.expect(!slow.node.Status().Member, "it is no member yet")
		w.until("it had joined", func() bool { return slow.node.Status().Member })
	})
}

// The old replicas have retired, so it never reaches the fork. But its disk has lost nothing, and must not count as a second bad one.
func TestNewReplicasThatAreStillCopyingDoNotSayThatWritesMayBeLost(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, _ []*machine) {
		w.put()
		c := w.startResize(5)
		w.awaitProposal(c, func() {
			for _, m := range c.machines {
				reason := m.node.Status().Reason
				w.expect(strings.Contains(reason, "yet to copy"), "a new replica said what it waits for, and not: "+reason)
			}
		})
	})
}

func TestANewReplicaThatMissedTheForkCountsAsWhole(t *testing.T) {
	t.Parallel()
	script(t, planOf(5), func(w *World, old []*machine) {
		w.put()
		c := w.startResize(3)
		w.awaitProposal(c, func() { c.machines[2].crash(true) })
		w.put()
		w.until("the old replicas had retired", func() bool { return !slices.ContainsFunc(old, func(m *machine) bool { return !m.retired }) })
		c.machines[0].crash(true)
		c.machines[0].fs, c.machines[0].bad = vfs.NewMem(1), true
		c.machines[0].start()
		c.machines[2].start()
		w.put()
	})
}

func TestABusyGroupIsResizedAcrossSlowLinksOrDisks(t *testing.T) {
	t.Parallel()
	for _, slow := range []struct{ link, sync time.Duration }{{link: 35 * ms}, {sync: 50 * ms}} {
		p := planOf(3)
		p.VSR = vsr.Config{ChunkBytes: vsr.MaxChunkBytes}
		script(t, p, func(w *World, _ []*machine) {
			w.put()
			w.self.every(5*ms, func() { w.command(broker.AppendFull(nil, false)) })
			c := w.startResize(5)
			for _, m := range c.machines {
				m.syncTime, m.following.distance = slow.sync, slow.link
			}
			w.awaitResize(c)
		})
	}
}

// Those sources still answer, and name a primary, as one with a full disk does.
func TestNewReplicasLeaveSourcesThatNeverGetTheFork(t *testing.T) {
	t.Parallel()
	script(t, planOf(5), func(w *World, old []*machine) {
		w.put()
		c, forked := w.startResize(3), false
		starved := slices.DeleteFunc([]int{0, 1, 2}, func(i int) bool { return i == old[0].index })[:2]
		w.network.intercept = func(_, to int, message vsr.Message) bool {
			if p, is := message.(*vsr.Prepare); is && len(p.Entries) > 0 && len(p.Entries[0].Body()) >= len(broker.AppendFork(nil, 1, vsr.Fork{})) {
				forked = forked || old[0].node.Lineups().Next.Number == 1
			}
			return forked && slices.Contains(starved, to) && message.Channel() != vsr.ChannelControl && !c.machines[to].node.Status().Member
		}
		w.awaitProposal(c, func() {})
		began := w.now
		w.put()
		w.expect(w.now-began < 500*ms, fmt.Sprint("a write waits under 500 ms, not ", w.now-began))
	})
}

// One new replica has the fork, which is committed, so it gives the others all that they lack.
func TestAResizeEndsAfterAPowerCutAtItsForkThoughAnOldMachineStaysDown(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		script(t, planOf(3), func(w *World, old []*machine) {
			w.put()
			c := w.startResize(size)
			w.awaitProposal(c, each(c.machines[1:], func(m *machine) { m.crash(true) }))
			w.until("a new replica had the fork", func() bool { return c.machines[0].node.Lineups().Current.Number == c.plan.Number })
			w.runFor(10 * ms)
			all := slices.Concat(old, c.machines)
			each(all, func(m *machine) { m.crash(true) })()
			each(all[1:], (*machine).start)()
			w.awaitResize(c)
		})
	}
}
