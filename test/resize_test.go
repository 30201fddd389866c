package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// planResize runs a resize, and returns the new replicas, which have yet to start.
func (c *cluster) planResize(line string) []*local.Replica {
	c.command(argv(line), "AND RUN THERE")
	made, err := c.Successors()
	c.must(err)
	return made
}

// finishResize waits until the new replicas serve, and makes them the cluster's.
func (c *cluster) finishResize(flags ...string) {
	c.command(append(argv("status --wait --timeout 50s"), flags...))
	if changed, err := c.FollowResizes(c.ctx()); !changed {
		c.t.Fatalf("status --wait returned before the new replicas served: %v", err)
	}
}

func (c *cluster) resize(line string, flags ...string) {
	c.must(local.Each(c.planResize(line), (*local.Replica).Start))
	c.finishResize(flags...)
}

func (c *cluster) awaitRetired(replicas ...*local.Replica) {
	for _, r := range replicas {
		c.eventually(r.Name+" has retired", func() error {
			_, err := os.Stat(filepath.Join(r.Dir, "retired.json"))
			return err
		})
	}
}

func (c *cluster) expectSize(group, want int) {
	c.t.Helper()
	if got := commandJSON[admin.Overview](c, "status", "--group", fmt.Sprint(group)); len(got.Replicas) != want || got.Primary == nil {
		c.t.Errorf("status shows %d replicas in group %d, and the primary %v", len(got.Replicas), group, got.Primary)
	}
}

func TestAGroupGrowsAndShrinksUnderLoad(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	night, l := c.anotherOperator("night"), c.startLoad(lightTraffic)
	s := c.sealer(c.issue("meter", pki.RoleGateway))
	s.awaitReply(0, seal.Answered, wire.TypePong)
	for _, size := range []int{5, 3} {
		old := c.Replicas
		l.progress()
		l.takeLongestGap()
		c.resize(fmt.Sprint("resize ", size))
		l.progress()
		t.Logf("the longest gap between acknowledgements was %v", l.takeLongestGap())
		night.expectSize(0, size) // its cluster.toml has only the first replicas
		if reply := s.exchange(0, new(wire.Ping)); reply.Kind != seal.Answered {
			t.Errorf("the ticket is answered with kind %v", reply.Kind)
		}
		c.awaitRetired(old...)
		primary, backups := c.roles()
		lost := append([]*local.Replica{primary}, backups[:size/2-1]...)
		c.must(local.Each(lost, (*local.Replica).Kill))
		l.progress()
		c.must(local.Each(lost, (*local.Replica).Start))
		c.ready()
	}
	c.command(argv("resize 3"), "keeps them")
	c.command([]string{"consume", "$audit/", "--limit", "3"}, `["add-operator"`, `"resize":{"to":{"lineup":1`, `"resize":{"to":{"lineup":2`)
	l.finish()
}

func TestAnEdgeThatWasDownThroughoutFindsTheNewReplicas(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	edge, old := c.Edges[1], c.Replicas
	file := filepath.Join(edge.Dir, config.NodeFile)
	settings, err := os.ReadFile(file)
	c.must(err, edge.Kill())
	c.resize("resize 5", "--except", edge.Name)
	old = append(old, c.Replicas...)
	c.resize("resize 3", "--except", edge.Name)
	c.awaitRetired(old...)
	c.must(os.WriteFile(file, settings, 0o600), edge.Start())
	c.ready()
	c.must(local.Each(old, (*local.Replica).Kill), edge.Stop(), edge.Start())
	c.ready()
}

func TestOldReplicasRetireForGoodEvenIfTheyWereDown(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	c.publish(c.client("meter", 1), "t", "kept")
	night := c.anotherOperator("night")
	old, before := c.Replicas, c.Config
	_, backups := c.roles()
	c.must(backups[0].Kill())
	c.resize("resize 5")
	c.must(backups[0].Start())
	c.awaitRetired(old...)
	c.must(old[0].Kill(), os.RemoveAll(old[0].Data), old[0].Start())
	client, err := admin.Open(before)
	c.must(err)
	defer client.Close()
	c.eventually("the one with an empty disk says that it has retired", func() error {
		if s, err := client.ReplicaStatus(c.ctx(), 0); s.Status != admin.Retired {
			return errors.Join(err, fmt.Errorf("it is %q", s.Status))
		}
		return nil
	})

	// The new ones need the old neither for a power cut nor for an empty disk.
	c.must(local.Each(append(old, c.Replicas...), (*local.Replica).Kill), os.RemoveAll(c.Replicas[4].Data))
	c.must(c.EachReplica((*local.Replica).Start))
	c.ready()
	c.expectRecords("t", "kept")
	night.expectSize(0, 5) // no replica that its cluster.toml lists is left
}

func TestAResizedGroupsReplicasCanMoveAndBeReplaced(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	l := c.startLoad(lightTraffic)
	c.resize("resize 5")
	c.must(c.Replicas[3].Kill())
	c.command(argv("replace 3"), "--dir replica-3.1")
	c.must(c.Replicas[3].Start())
	c.ready()
	m := &removal{c, c.copyFolder("*.toml", "*.pem", "*/*.pem", "*/*.toml", "*/*.key"), map[*local.Replica]*exec.Cmd{}}
	m.operator.command(argv("move 4 --host 127.0.0.2"), "--dir replica-4.1")
	m.arrive(c.Replicas[4])
	m.operator.command(argv("status --wait --timeout 50s"))
	m.operator.command(argv("handover --to 4"))
	l.progress()
	l.finish()
}

func TestAResizeCanBeRepeatedAndCalledOff(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	other, l := c.copyWithAuthority(), c.startLoad(lightTraffic)
	made := c.planResize("resize 5")
	if again := c.planResize("resize 5"); len(made) != 5 || len(again) > 0 {
		t.Fatalf("it made %d folders, and then %d more", len(made), len(again))
	}
	c.command(argv("status"), "being resized", "does not answer")
	other.commandFails(argv("resize 5"), "another operator is resizing")
	c.commandFails(argv("replace 1"), "being resized")
	c.commandFails(argv("move 1 --host 127.0.0.2"), "being resized")

	var log strings.Builder
	first := exec.CommandContext(c.ctx(), made[0].Command[0], made[0].Command[1:]...)
	first.Stderr = &log
	c.must(first.Start())
	c.awaitStatus("new replica 1, on 127.0.0.1, does not answer")
	c.command(argv("resize 3 --call-off"), "called off")
	if _ = first.Wait(); first.ProcessState.ExitCode() != 3 || !strings.Contains(log.String(), "called off") {
		t.Errorf("a new replica ended with %v: %s", first.ProcessState, &log)
	}
	c.command(argv("status --wait --timeout 50s"))
	c.expectSize(0, 3)
	c.resize("resize 5")
	c.commandFails(argv("resize 3 --call-off"), "too late")
	l.finish()
}

func TestAResizeThatBreaksTheRulesChangesNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.Config.Sites = config.Sites{"a": {"127.0.0.2", "127.0.0.3", "127.0.0.4"}, "b": {"127.0.0.5", "127.0.0.6"}, "c": {"127.0.0.7"}}
	c.must(c.Config.Save())
	for line, reason := range map[string]string{
		"4":                               "5 replicas or 3",
		"5":                               "list all 5 hosts",
		"5 --replicas @5,@6":              "those that stay included",
		"5 --replicas @2,@2,@5,@6,@7":     "given twice",
		"5 --replicas @2,@3,@4,@5,@6":     "site a would have 3",
		"3 --replicas @2,@5,@6":           "site b would have 2",
		"5 --replicas @2,@3,@5,@6,@8":     "no site has the host",
		"3 --replicas @2,@5,@7 --group 1": "no group 1",
	} {
		c.commandFails(argv("resize "+strings.ReplaceAll(line, "@", "127.0.0.")), reason)
	}
	if made, err := c.Successors(); err != nil || len(made) > 0 || c.agree().Lineups.Given != 0 {
		t.Errorf("%d folders were made, or a plan was logged: %v", len(made), err)
	}
}

func TestGroupsOfOneClusterMayDifferInSize(t *testing.T) {
	c := start(t, threeGroups)
	writeToEach := func(when string) {
		for group := range c.Groups {
			c.publish(c.client(fmt.Sprint(when, wire.GroupSuffix, group), 1), "t", when)
		}
	}
	writeToEach("before")
	c.commandFails(argv("resize 5"), "--group")
	c.resize("resize 5 --group 1")
	for group, size := range []int{3, 5, 3} {
		c.expectSize(group, size)
	}
	c.command(argv("handover --to 1-4"))
	c.command(argv("limits --sessions 777"))
	c.must(c.Edges[0].Stop(), c.Edges[0].Start())
	writeToEach("after")
	c.command(argv("spread --dry-run --replicas 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6"), "replica-1-4.1", "replica-2-2")

	c.must(local.Each(c.Group(1), (*local.Replica).Stop))
	c.command(argv("salvage 1-3"), "5 new folders")
	c.must(local.Each(c.Group(1), (*local.Replica).Start), c.Edges[0].Stop(), c.Edges[0].Start())
	c.command(argv("status --wait --timeout 50s"))
	c.command(argv("restore finish"))
	writeToEach("salvaged")
}

func TestASalvageTakesDataFromEitherSideOfAResize(t *testing.T) {
	both := []string{"before", "after"}
	for name, want := range map[string][]string{"old data": {"before"}, "new data": both, "new data and an old folder": both, "new data and an old folder that an edge tells": both} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1})
			operator, data, meter, size := c.copyWithAuthority(), c.Replicas[1].Data, c.client("meter", 1), 3
			c.publish(meter, "t", "before")
			old := c.Replicas
			c.resize("resize 5")
			localtest.SetAside(t, c.Config)
			c.publish(meter, "t", "after")
			c.agree()
			c.must(local.Each(append(old, c.Replicas...), (*local.Replica).Kill))
			if name != "old data" {
				data = c.Replicas[1].Data
			}
			switch {
			case !strings.Contains(name, "folder"):
				operator, size = c, 5
			case strings.Contains(name, "edge"):
				size = 5
			default:
				c.must(c.Edges[0].Kill())
			}
			dir := filepath.Join(t.TempDir(), "successor")
			operator.command([]string{"salvage", "1", "--data", data, "--out", dir})
			c.must(c.Close())
			next := c.launchSuccessor(dir)
			next.ready()
			next.finishRestore()
			next.expectSize(0, size)
			next.resize(fmt.Sprint("resize ", 8-size))
			next.expectRecords("t", want...)
		})
	}
}

func TestUpStartsTheReplicasOfAResize(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "demo")
	u, c := up(t, dir, "--replicas", "3")
	c.Dir = dir
	c.publish(c.client("meter", 1), "t", "kept")
	c.command(argv("resize 5"))
	c.command(argv("status --wait --timeout 50s"))
	c.expectSize(0, 5)
	resized, err := config.LoadCluster(dir)
	c.must(err)
	localtest.SetAside(t, resized)
	u.stop(t, syscall.SIGINT)
	if u, c = up(t, dir); len(u.Replicas) != 5 {
		t.Errorf("it starts again with %d replicas", len(u.Replicas))
	}
	c.expectRecords("t", "kept")
	u.stop(t, syscall.SIGINT)
}

func TestAResizeKeepsOldRecordsPositionsRevocationsAndConnections(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 64 * config.MiB})
	bulk, history := c.client("bulk", 1), []string(nil)
	for slices.ContainsFunc(c.Replicas, func(r *local.Replica) bool { return c.status(r).Checkpoint == 0 }) {
		history = append(history, fmt.Sprintf("%0100000d", len(history)))
		c.publish(bulk, "history", history[len(history)-1])
	}
	c.publish(bulk, "t", "read")
	c.command(argv("consume t --name billing --limit 1"), "read")
	c.command(argv("credential revoke thief --allow-unknown"))
	before, old := bulk.Stats(), c.Replicas

	c.resize("resize 5")
	c.must(local.Each(old, (*local.Replica).Kill))
	c.publish(bulk, "t", "new")
	if after := bulk.Stats(); after.Connects != before.Connects || after.SessionsLost != before.SessionsLost {
		t.Errorf("the gateway has reconnected, or lost its session: %+v, after %+v", after, before)
	}
	c.expectRecords("history", history...)
	c.command(argv("consume t --name billing --limit 1"), "new")
	c.command(argv("credential inspect thief"), "revoked")
}

func TestCallingOffFailsOnceAsManyOtherReplicasHaveTakenOver(t *testing.T) {
	c := start(t, smallCluster)
	c.command(argv("resize 3 --call-off"), "keeps them")
	c.resize("resize 5")
	c.resize("resize 3")
	c.commandFails(argv("resize 3 --call-off"), "too late", "leave them running")
	c.planResize("resize 5")
	c.command(argv("resize 3 --call-off"), "called off")
	c.command(argv("resize 3 --call-off"), "keeps them")
}

func TestTheLoserOfTwoResizesAtOnceStops(t *testing.T) {
	c := start(t, smallCluster)
	other := c.copyWithAuthority()
	folder, err := config.LoadCluster(other.Dir)
	c.must(err)
	addresses, err := local.FreeAddresses(3)
	c.must(err)
	lost, err := folders.PlanLineup(folder, 0, config.Lineup{Number: 1, Since: 1, Replicas: addresses}, config.DefaultCopyRate, folders.Running{})
	c.must(err)
	expectStop := func() {
		loser := exec.CommandContext(c.ctx(), localtest.Binary(t), "replica", "--dir", lost.ReplicaDir(0))
		if log, _ := loser.CombinedOutput(); loser.ProcessState.ExitCode() != 3 {
			t.Fatalf("the loser's replica ended with %v: %s", loser.ProcessState, log)
		}
	}
	made := c.planResize("resize 5")
	expectStop()
	c.must(local.Each(made, (*local.Replica).Start))
	c.finishResize()
	other.expectSize(0, 5)
}
