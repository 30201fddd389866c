package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A removal is a cluster whose replicas go to other loopback addresses. The operator's
// folder is apart from the nodes', so no node is given a new node.toml.
type removal struct {
	*cluster
	operator *cluster
	arrivals map[*local.Replica]*exec.Cmd
}

func startRemoval(t *testing.T, options local.Options) *removal {
	probe, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this system has only one loopback address:", err)
	}
	_ = probe.Close()
	t.TempDir() // so that the new machines' folders are removed only after the cluster has stopped
	c := start(t, options)
	return &removal{c, c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key"), map[*local.Replica]*exec.Cmd{}}
}

// arrive starts a replica's new machine, on a copy of its new folder.
func (m *removal) arrive(r *local.Replica) {
	dir := m.t.TempDir()
	m.must(os.CopyFS(dir, os.DirFS(filepath.Join(m.operator.Dir, r.Name))))
	m.startArrival(r, dir)
}

func (m *removal) startArrival(r *local.Replica, dir string) {
	cmd := exec.Command(localtest.Binary(m.t), "replica", "--dir", dir)
	cmd.Stderr = m.t.Output()
	m.must(cmd.Start())
	m.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	m.arrivals[r] = cmd
}

// settle ends the old machines, and has the harness restart the new ones in their place.
func (m *removal) settle() {
	m.operator.command(argv("status --wait --timeout 50s"))
	var err error
	m.Groups.Close()
	m.Config, err = config.LoadCluster(m.operator.Dir)
	m.must(err)
	m.Groups, err = admin.OpenGroups(m.Config)
	m.must(err)
	m.Admin = m.Groups[0]
	for r, cmd := range m.arrivals {
		m.must(r.Kill(), cmd.Process.Signal(os.Interrupt), cmd.Wait())
		r.Command = cmd.Args
		m.must(r.Start())
		m.ready()
	}
	clear(m.arrivals)
}

func TestThePrimaryMovesUnderLoadWithItsWholeLog(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, DiskBudget: 64 * config.MiB})
	l := m.startLoad(lightTraffic)
	old, backups := m.roles()
	bulk, history := m.client("bulk", 1), []string(nil)
	for m.status(backups[0]).Checkpoint == 0 || m.status(backups[1]).Checkpoint == 0 {
		history = append(history, fmt.Sprintf("%0100000d", len(history)))
		m.publish(bulk, "history", history[len(history)-1])
	}

	m.operator.command([]string{"move", old.Name, "--host", "127.0.0.2"}, "AFTERWARDS STOP IT ON")
	m.operator.command(argv("status"), old.Name+" has yet to move", "does not answer")

	// With another replica away, shutting the old machine out would stop the cluster.
	m.must(backups[0].Kill())
	m.eventually("the primary knows that", func() error { return mentions(m.operator.output(argv("status")), []string{"does not count"}) })
	m.arrive(old)
	m.operator.awaitStatus(fmt.Sprintf("replica %d must be in step first", backups[0].Index))
	l.progress()
	m.must(backups[0].Start())

	m.operator.command(argv("status --wait --timeout 50s"))
	arrived := commandJSON[admin.Overview](m.operator, "status").Replicas[old.Index]
	if arrived.Counters.Transfers+arrived.Counters.Repairs > 0 || !arrived.Whole {
		t.Errorf("the new machine had not copied the log before it took over: %+v", arrived)
	}
	m.eventually("the old machine, which still runs, serves nobody", func() error {
		unaware, err := admin.Open(m.Config) // a client that had asked another replica would know of the move
		m.must(err)
		defer unaware.Close()
		if s, err := unaware.ReplicaStatus(m.ctx(), old.Index); err == nil && s.Status == admin.Normal {
			return errors.New("it does")
		}
		return nil
	})

	// A copy of cluster.toml from before the move finds the new machine too.
	m.command(argv("status --wait --timeout 50s"))
	if found := commandJSON[admin.Overview](m.cluster, "status").Replicas[old.Index]; found.Run != arrived.Run {
		t.Errorf("the old cluster.toml led to %+v", found)
	}
	l.progress()
	m.settle()

	// The edges and a peer, whose node.toml has the old address, follow it as the primary.
	m.operator.command([]string{"handover", "--to", old.Name})
	m.must(backups[1].Kill())
	l.progress()
	m.must(backups[1].Start())
	l.finish()

	// They remember the move through a power cut.
	m.must(m.EachReplica((*local.Replica).Kill), local.Each(m.Edges, (*local.Node).Kill))
	m.must(m.EachReplica((*local.Replica).Start), local.Each(m.Edges, (*local.Node).Start))
	m.expectRecords("history", history...)
}

func TestReadsFollowAReplicaWhoseOldMachineStillRuns(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1})
	l := m.startLoad(lightTraffic)
	_, backups := m.roles()
	old := backups[0]
	pinned, ctx := m.consumer(client.ConsumerConfig{Replica: &old.Index}), t.Context()
	var through atomic.Uint64
	go func() {
		for batch, err := pinned.Next(ctx); err == nil; batch, err = pinned.Next(ctx) {
			through.Store(batch.Through)
		}
	}()
	m.operator.command([]string{"move", old.Name, "--host", "127.0.0.2"})
	m.arrive(old)
	m.operator.command(argv("status --wait --timeout 50s"))
	moved := m.status(backups[1]).Commit
	m.eventually("the new machine is read", func() error {
		if through.Load() <= moved {
			return fmt.Errorf("the reader is at commit %d of %d", through.Load(), moved)
		}
		return nil
	})
	m.settle()
	l.finish()
}

func TestAMoveIsCalledOffByMovingBack(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1})
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.operator.command(argv("status"), "has yet to move")
	m.operator.command(argv("move 2 --host 127.0.0.1"))
	m.operator.command(argv("status --wait"))
	m.operator.command(argv("handover --to 2"))
}

func TestAMoveOutlivesItsOwnCrashAndTheLossOfWhatItWasCopying(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 128 * config.MiB})
	bulk, payload := m.client("bulk", 1), strings.Repeat("x", 100_000)
	for range 400 {
		m.publish(bulk, "history", payload)
	}
	_, backups := m.roles()
	old := backups[0]
	m.operator.command([]string{"move", old.Name, "--host", "127.0.0.2", "--copy-rate", "1MiB"})
	m.arrive(old)
	m.operator.awaitStatus("copying old records")
	first := m.arrivals[old]
	_, _ = first.Process.Kill(), first.Wait()

	m.operator.command(argv("retention --max-size 4MiB"))
	for m.status(backups[1]).Log.Floor == 0 {
		m.publish(bulk, "history", payload)
	}
	m.operator.command(argv("retention --max-size 0"))
	m.publish(bulk, "latest", "kept")
	m.startArrival(old, first.Args[len(first.Args)-1])
	m.settle()
	m.operator.command([]string{"handover", "--to", old.Name})
	m.must(backups[1].Kill())
	m.publish(bulk, "latest", "after")
	m.must(backups[1].Start())
	m.expectRecords("latest", "kept", "after")
}

func TestAReplacementOnAnotherHostNeedsNoRestart(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1})
	g := m.gateway("meter").register(1)
	g.write(1, "one", wire.Applied)

	// After a power cut the others wait for this very replica, so no log could tell them of it.
	m.must(m.EachReplica((*local.Replica).Kill), m.Replicas[0].Start(), m.Replicas[1].Start())
	m.operator.command(argv("replace 2 --host 127.0.0.2"), "none needs a restart")
	m.arrive(m.Replicas[2])
	m.operator.command(argv("status --wait --timeout 50s"))

	// The old machine comes back, and its certificate was never revoked.
	m.must(m.Replicas[2].Start())
	m.eventually("its peers refuse it", func() error { return mentions(m.Replicas[0].LogTail(), []string{"this is its old machine"}) })
	m.settle()
	m.operator.command(argv("handover --to 2"))
	g.connect(0)
	g.retry(2, "two")
	m.expectRecords("meter", "one", "two")
}

func TestGroupsSpreadOverMoreMachinesOneReplicaAtATime(t *testing.T) {
	m := startRemoval(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	hosts := "127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5,127.0.0.6,127.0.0.7"
	m.operator.command(argv("spread --dry-run --replicas "+hosts), "Nothing has been changed")
	m.operator.command(argv("status --wait"))
	if moves := commandJSON[struct{ Moves []any }](m.operator, "spread", "--replicas", hosts).Moves; len(moves) != 6 {
		t.Fatalf("the moves are %v", moves)
	}
	m.operator.command(argv("status"), " 127.0.0.1 ") // where the primaries still are
	for _, r := range m.Replicas {
		m.arrive(r)
	}
	gateways := []*gateway{m.gateway(inGroup("meter", 0)).register(1), m.gateway(inGroup("meter", 1)).register(1)}
	written := uint64(0)
	m.eventually("every replica has moved", func() error {
		written++
		for _, g := range gateways {
			g.retry(written, "on the move")
		}
		out, err := m.operator.tryCommand("status")
		if err == nil && strings.Contains(out, "has yet to move") {
			time.Sleep(100 * time.Millisecond)
			return errors.New(out)
		}
		return err
	})
	m.settle()
	m.operator.command(argv("spread --replicas "+hosts), "No replica needs to move")
	for group, g := range gateways {
		g.connect(0)
		g.retry(written+1, "arrived")
		if got := m.primaryOf(group).Counters.Writes; got != written+1 {
			t.Errorf("group %d has %d writes, want %d", group, got, written+1)
		}
		m.awaitPreferred(group)
	}
}

// awaitPreferred returns once replica 0 leads a group. One that has lately been slow is rightly
// passed over, as happens on a busy machine, so its time counts from when the primary has forgotten that.
func (c *cluster) awaitPreferred(group int) {
	c.t.Helper()
	began := time.Now()
	for slow := began; ; time.Sleep(20 * time.Millisecond) {
		primary := c.primaryOf(group)
		if primary.Index == 0 {
			return
		}
		if len(primary.Standings) > 0 && primary.Standings[0].LatelySlow {
			slow = time.Now()
		}
		if time.Since(slow) > localtest.Patience || time.Since(began) > 5*localtest.Patience {
			c.t.Fatalf("replica %d leads group %d, and judges the replicas as %+v", primary.Index, group, primary.Standings)
		}
	}
}
