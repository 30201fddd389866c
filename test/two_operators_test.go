package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

// byAnotherOperator returns the same cluster, for an operator whose copy of the folder is made now and never again.
func (m *removal) byAnotherOperator() *removal {
	return &removal{m.cluster, m.copyWithAuthority(), m.arrivals}
}

func TestOperatorsWithOlderFoldersGoByWhereTheReplicasAreNow(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night, late := day.byAnotherOperator(), day.byAnotherOperator()
	day.operator.command(argv("move 1 --host 127.0.0.2"))
	night.operator.commandFails(argv("move 2 --host 127.0.0.2"), "has replica-1")
	racing := night.folder() // as if the two commands had run at once
	night.must(folders.MoveReplica(&racing, 2, "127.0.0.2", config.DefaultCopyRate, false))
	day.arrive(day.Replicas[1])
	day.operator.command(argv("status --wait --timeout 50s"))

	for _, index := range []int{0, 2} { // a command goes by the first that answers
		day.eventually("the others know of the move", func() error {
			status, err := day.Admin.ReplicaStatus(day.ctx(), index)
			if err == nil && len(status.Moves) == 0 {
				return fmt.Errorf("replica %d does not", index)
			}
			return err
		})
	}
	late.operator.commandFails(argv("move 0 --host 127.0.0.2"), "has replica-1")
	night.arrive(day.Replicas[2])
	night.awaitNewMachine(night.folder(), 2, "has replica 1")

	// A replacement goes where the replica is now, and not where the folder had it.
	moved := day.arrivals[day.Replicas[1]]
	_, _ = moved.Process.Kill(), moved.Wait()
	late.operator.command(argv("replace 1 --timeout 50s"), "to 127.0.0.2")
	late.arrive(day.Replicas[1])
	day.operator.command(argv("status --wait --timeout 50s"))
}

func TestAnEdgeAndAnOperatorThatWereAwayFindAGroupWhoseReplicasHaveAllMoved(t *testing.T) {
	day := startRemoval(t, smallCluster)
	night, edge := day.byAnotherOperator(), day.Edges[0]
	day.must(local.Each(day.Edges, (*local.Node).Kill))
	for i, r := range day.Replicas {
		day.operator.command([]string{"move", r.Name, "--host", fmt.Sprint("127.0.0.", i+2)})
		day.arrive(r)
	}
	day.operator.command(argv("status --wait --timeout 50s --except " + edge.Name))
	day.must(day.EachReplica((*local.Replica).Kill), edge.Start())
	day.operator.command(argv("status --wait --timeout 50s"))

	// Only the edge can tell this operator where the replicas are.
	night.operator.command(argv("resize 3 --replicas 127.0.0.2,127.0.0.5,127.0.0.6 --timeout 50s"))
	made, err := config.LoadReplica(filepath.Join(night.operator.Dir, "replica-0.1"))
	day.must(err)
	for _, r := range day.folder().Replicas {
		if !slices.Contains(made.Forked.Peers, r.Peer) || slices.Contains(made.Peers, r.Peer) {
			t.Errorf("a replica is at %s, and the new ones are to be at %v and copy from %v", r.Peer, made.Peers, made.Forked.Peers)
		}
	}
}

func TestEveryOperatorKnowsOfAMoveThatIsUnderWay(t *testing.T) {
	day := startRemoval(t, smallCluster)
	watcher, night := day.anotherOperator("watcher"), day.byAnotherOperator()
	day.operator.command(argv("move 1 --host 127.0.0.2"))
	watcher.commandFails(argv("status --wait --timeout 1s"), "replica-1 has yet to move", "127.0.0.2")
	night.operator.commandFails(argv("resize 5"), "replica-1 has yet to move")
	night.operator.commandFails(argv("split 0"), "replica-1 has yet to move")

	night.operator.command(argv("move 1 --host 127.0.0.1"), "stays on 127.0.0.1")
	day.operator.commandFails(argv("status --wait --timeout 50s"), "called off", "KEEP")
	day.operator.command(argv("move 1 --host 127.0.0.1"), "stays on 127.0.0.1")
	day.operator.command(argv("status --wait --timeout 50s"))

	day.operator.command(argv("move 1 --host 127.0.0.3"))
	day.arrive(day.Replicas[1])
	watcher.command(argv("status --wait --timeout 50s"))
	day.must(day.Replicas[1].Kill(), day.Replicas[2].Kill())
	watcher.command(argv("status --wait --timeout 50s --except 2"))
}

// startWithHostsAtOneSite returns two operators, who each know of another spare host at site a.
func startWithHostsAtOneSite(t *testing.T) (day, night *removal) {
	day = startRemoval(t, smallCluster)
	night = day.byAnotherOperator()
	for operator, host := range map[*removal]string{day: "127.0.0.2", night: "127.0.0.3"} {
		folder := operator.folder()
		folder.Sites = config.Sites{"a": {host}}
		day.must(folder.Save())
	}
	return day, night
}

func TestAReplacementKnowsTheSiteThatAnotherOperatorGaveAHost(t *testing.T) {
	day, night := startWithHostsAtOneSite(t)
	day.moveTo(day.Replicas[1], "--host 127.0.0.2 --timeout 50s")
	day.must(day.Replicas[2].Kill())
	night.operator.commandFails(argv("replace 2 --host 127.0.0.3 --timeout 50s"), "site a already has 1")
}

func TestAReplacementKnowsTheSiteOfAnotherOperatorsReplacement(t *testing.T) {
	day, night := startWithHostsAtOneSite(t)
	day.must(day.Replicas[1].Kill())
	day.roles()
	day.operator.command(argv("replace 1 --host 127.0.0.2 --timeout 50s"))
	day.arrive(day.Replicas[1])
	day.operator.command(argv(longWait))
	day.must(day.Replicas[2].Kill())
	night.operator.commandFails(argv("replace 2 --host 127.0.0.3 --timeout 50s"), "site a already has 1")
}

func TestTheSiteOfAReplacementInAnOutageIsKnownToOtherOperators(t *testing.T) {
	day, night := startWithHostsAtOneSite(t)
	day.agree()
	day.must(day.EachReplica((*local.Replica).Kill))
	day.operator.command(argv("replace 1 --host 127.0.0.2 --timeout 50s"))
	day.must(day.Replicas[0].Start(), day.Replicas[2].Start())
	day.arrive(day.Replicas[1])
	day.eventually("the site is recorded", func() error {
		directory, err := day.Admin.Directory(day.ctx())
		return errors.Join(err, mentions(fmt.Sprint(directory.Sites()), listOf("127.0.0.2:a")))
	})
	day.operator.command(argv(longWait))
	day.must(day.Replicas[2].Kill())
	night.operator.commandFails(argv("replace 2 --host 127.0.0.3 --timeout 50s"), "site a already has 1")
}
