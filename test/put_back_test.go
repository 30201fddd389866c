package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// expectStopped requires that the cluster has stopped for this cause, and that status names both remedies.
func (c *cluster) expectStopped(cause string) {
	c.t.Helper()
	c.eventually("status says why the cluster has stopped", func() error {
		out, _ := c.tryCommand("status")
		return mentions(out, []string{"NO PRIMARY", cause, "harrowgate start --disks-are-current", "harrowgate salvage"})
	})
	c.expectNoPrimary()
}

// awaitEdgeCommit waits until the first edge has heard of all that is committed.
func (c *cluster) awaitEdgeCommit() {
	type status struct{ Edges []struct{ Commit uint64 } }
	committed := c.agree().Commit
	c.eventually("the edge has heard of the last commit", func() error {
		if heard := commandJSON[status](c, "status").Edges[0].Commit; heard < committed {
			return fmt.Errorf("it has heard of %d", heard)
		}
		return nil
	})
}

func TestAStoppedClusterMovesToNewDisksAndLosesNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	meter := c.gateway("meter").register(1)
	first := meter.write(1, "before", wire.Applied)
	_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), "before")
	c.must(c.EachReplica((*local.Replica).Stop))
	for _, r := range c.Replicas {
		old := filepath.Join(t.TempDir(), "old")
		c.must(os.Rename(r.Dir, old), os.CopyFS(r.Dir, os.DirFS(old)))
	}
	c.must(c.Replicas[0].Start(), c.Replicas[1].Start())
	c.status(c.Replicas[0])
	c.status(c.Replicas[1])
	c.commandFails(argv("start --disks-are-current --timeout 2s"), "replica 2 does not answer")
	c.must(c.Replicas[2].Start())
	c.expectStopped("are copies")
	c.command(argv("start --disks-are-current --timeout 50s"), "Started")

	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start)) // which needs no operator again
	c.ready()
	meter.connect(0)
	if again := meter.retry(1, "before"); again.Commit != first.Commit {
		t.Errorf("the write of commit %d is now answered %+v", first.Commit, again)
	}
	meter.retry(2, "after")
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{After: read.Through, Cluster: read.Cluster}), "after"); len(got) != 1 {
		t.Errorf("a reader went on with %q", got)
	}
	c.must(c.checkUnfinished(0, false))
}

func TestOneCopyAmongOriginalsNeedsNoOperator(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("first", 1)
	c.agree()
	for _, moved := range c.Replicas { // each is an original again once it has rejoined
		c.must(c.EachReplica((*local.Replica).Kill), moved.RestoreDisk(c.copyDisk(moved)), c.EachReplica((*local.Replica).Start))
		c.command(argv("status --wait --timeout 50s"))
	}
}

func TestOldCopiesStopTheClusterAndCannotBeConfirmedAgainstAnEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("kept", 1)
	putBack := c.copyGroup(0)
	c.store("lost", 3)
	c.awaitEdgeCommit()
	putBack()
	c.must(c.Replicas[1].EmptyDisk(), c.EachReplica((*local.Replica).Start))
	c.expectStopped("are copies")
	c.commandFails(argv("start --disks-are-current"), "edge-0 has seen commit", "salvage")
	c.expectNoPrimary()

	c.goBack(0)
	c.finishRestore()
	c.store("new", 1)
	c.expectConsumed("t", "kept0", "new0")
}

// Only the edge knows that this was no power cut.
func TestAnEdgeThatSawTheLostHistoryStopsARolledBackCluster(t *testing.T) {
	for _, remedy := range []string{"confirm", "go back"} {
		t.Run(remedy, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1})
			c.store("kept", 1)
			putBack := c.backUpMachines()
			c.store("lost", 3)
			c.awaitEdgeCommit()
			putBack()
			c.must(c.EachReplica((*local.Replica).Start))
			c.expectStopped("an edge has seen commit")
			if remedy == "confirm" {
				c.command(argv("start --disks-are-current --timeout 50s"), "Started")
			} else {
				c.goBack(0)
				c.finishRestore()
			}
			c.command(argv("status --wait --timeout 50s"))
			c.store("new", 1)
			c.expectConsumed("t", "kept0", "new0")
		})
	}
}

// With no witness, every byte is as after a power cut. The first reader from the lost history exposes it, and stops nothing.
func TestAReaderExposesARollbackThatNobodyElseSaw(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("kept", 1)
	putBack := c.backUpMachines()
	_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("lost", 3)[2])
	c.must(c.Edges[0].Kill())
	putBack()
	c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.store("new", 1)
	c.commandFails([]string{"consume", "--after", string(read.Cursor)}, "restored")
	c.awaitStatus("old copies", "harrowgate salvage")
	c.store("newer", 1)
}

// The edge is put back too, so only the backup knows that the second start follows no power cut.
func TestABackupThatHasTheLostHistoryStopsARolledBackCluster(t *testing.T) {
	c, store := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	backUp := []string{"backup", "--to", store}
	c.command(backUp)
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	putBack := c.backUpMachines()
	lost := c.store("lost", 3)
	c.command(backUp)

	c.must(c.Edges[0].Kill())
	putBack()
	c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()
	stop := c.background(append(backUp, "--follow")...)
	c.expectStopped("a backup or an edge has seen commit")
	_ = stop(syscall.SIGKILL)
	c.restoreFrom(store).expectConsumed("t", lost...)
}

// The operator starts without the one current disk. The edge has restarted, so only that replica knows better.
func TestAReplicaThatHasTheLostHistoryStopsTheCluster(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir(), OnCrash: func(local.Crash) {}})
	old, current := c.Replicas[:2], c.Replicas[2]
	c.agree()
	copies := []local.DiskCopy{c.copyDisk(old[0]), c.copyDisk(old[1])}
	lost := c.store("lost", 3)
	c.command(argv("status --wait --timeout 50s")) // after which each disk knows those to be committed
	c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
	for i, r := range old {
		c.must(r.RestoreDisk(copies[i]), past.MarkOriginal(r.Data), r.Start())
	}
	c.eventually("the cluster starts", func() error { _, err := c.tryCommand("start", "--without", "2"); return err })

	c.must(current.Start())
	code, err := current.Wait(c.ctx())
	if c.must(err); code != 3 {
		t.Fatalf("the current replica exited with %d:\n%s", code, current.LogTail())
	}
	c.expectStopped("another replica")

	_, err = c.Salvage(c.ctx(), current, "--replace-parent")
	c.must(err)
	c.ready()
	c.expectConsumed("t", lost...)
}

// The rolled-back replicas have higher commit numbers than the lost time, and older names.
func TestTheNamesOfARolledBackClusterDoNotPassForTheNewest(t *testing.T) {
	c, store := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir()
	putBack := c.backUpMachines()
	c.expectConsumed("--name billing m/")
	c.awaitRecordOfName("billing")
	c.command([]string{"backup", "--to", store})
	file := c.keepCopy(filepath.Join(c.Replicas[0].Dir, "names.bin"))
	c.must(c.Edges[0].Kill())
	putBack()
	c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()
	c.expectConsumed("--name later m/")
	c.awaitRecordOfName("later")
	stop := c.background("backup", "--to", store, "--follow")
	c.expectStopped("has seen commit")
	_ = stop(syscall.SIGKILL)

	c.eventually("every replica doubts its names", func() error {
		return c.EachReplica(func(r *local.Replica) error {
			if names, err := past.ReadNames(r.Dir); !names.Doubted {
				return errors.Join(err, errors.New("one does not"))
			}
			return nil
		})
	})
	c.goBack(0)
	c.commandFails(argv("restore finish --timeout 50s"), "--without-names")
	c.command([]string{"restore", "finish", "--without-names", "--names", file})
	c.expectNames("billing  m/", "later  m/")
}

// A lost history is ahead of the rolled-back one if it had a cold start with clocks that were slow.
func TestABackupThatIsAheadOfTheLogStopsTheCluster(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	last := wire.Commit(c.agree().Commit)
	_, err := c.Admin.Pulse(c.ctx(), admin.PulseQuery{Copied: last})
	c.must(err)
	if _, err := c.Admin.Pulse(c.ctx(), admin.PulseQuery{Copied: last + 1<<38}); err == nil {
		t.Fatal("the backup may go on")
	}
	c.expectStopped("has seen commit")
}
