package test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
)

// waitingTime is how long a test watches a cluster that must not decide. It is
// many times what a view change takes.
const waitingTime = 2 * time.Second

// bulkyTraffic rolls segments and takes checkpoints within seconds on a small disk.
var bulkyTraffic = traffic{gateways: 12, rate: 600, padding: 4 << 10}

func TestReplicaRepairsItsDiskUnderLoad(t *testing.T) {
	t.Parallel()
	released := bulkyTraffic
	released.release = true
	for name, run := range map[string]struct {
		traffic traffic
		budget  config.Size
	}{
		"all records retained": {bulkyTraffic, 512 * config.MiB},
		"log being trimmed":    {released, 32 * config.MiB},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Faults: true, Sessions: 8, DiskBudget: run.budget})
			l := c.startLoad(run.traffic)
			l.advance(100)
			old := c.copyDisk(c.Replicas[1])
			c.eventually("there is a checkpoint to transfer", func() error {
				if s := c.status(c.Replicas[0]); s.Checkpoint == 0 || run.traffic.release && s.Log.Floor == 0 {
					return errors.New("there is none")
				}
				return nil
			})
			for i, damage := range []func(*local.Replica) error{
				func(r *local.Replica) error { return errors.Join(r.Kill(), r.EmptyDisk()) },
				func(r *local.Replica) error { return errors.Join(r.Kill(), r.RestoreDisk(old)) },
				(*local.Replica).PowerLoss, // this seed tears
				func(r *local.Replica) error { return errors.Join(r.Kill(), flip(r, 1, 40)) },
			} {
				c.must(damage(c.Replicas[i]), c.Replicas[i].Start())
				c.ready()
				l.progress()
			}
			l.finish()
		})
	}
}

func flip(r *local.Replica, seed uint64, bits int) error {
	_, err := r.FlipBits(rand.New(rand.NewPCG(seed, 0)), bits)
	return err
}

// copiesOf returns where each file on a replica's disk first has text. It is an error if none has.
func copiesOf(r *local.Replica, text string) (copies []local.Flip, err error) {
	files, err := filepath.Glob(filepath.Join(r.Data, "*"))
	for _, file := range files {
		data, failed := os.ReadFile(file)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			copies = append(copies, local.Flip{File: file, Offset: int64(at)})
		}
		// A running replica may have renamed or removed a checkpoint.
		if !errors.Is(failed, os.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if len(copies) == 0 {
		err = errors.Join(err, fmt.Errorf("%s does not hold %q", r.Name, text))
	}
	return copies, err
}

// corrupt flips a bit in every copy of text on a replica's disk.
func corrupt(r *local.Replica, text string) error {
	copies, err := copiesOf(r, text)
	for _, at := range copies {
		err = errors.Join(err, local.FlipBit(at, 0))
	}
	return err
}

func TestDamageUnderARunningReplicaIsNeverServed(t *testing.T) {
	const budget = 32 * config.MiB
	c := start(t, local.Options{DiskBudget: budget})
	g := c.gateway("meter").register(1)
	payloads := []string{"first reading", "second reading", strings.Repeat("later ", 20_000)}
	for i, payload := range payloads {
		g.write(uint64(i+1), payload, wire.Applied)
	}
	// A replica serves up to two segments of recent entries from memory, and would never read the damage.
	filler, padding := c.gateway("filler").register(1), strings.Repeat(".", 128<<10)
	for n := range 3 * store.SegmentSizeFor(int64(budget)) / int64(len(padding)) {
		filler.write(uint64(n+1), padding, wire.Applied)
	}
	c.agree()
	primary, backups := c.roles()
	c.must(corrupt(primary, payloads[0]), corrupt(backups[0], payloads[1]))
	c.expectRecords("meter", payloads...)
	for i, r := range []*local.Replica{primary, backups[0]} {
		c.eventually(r.Name+" has mended its log", func() error {
			if !strings.Contains(r.LogTail(), "repaired damage") {
				return errors.New("it has logged no repair")
			}
			_, err := copiesOf(r, payloads[i])
			return err
		})
	}
}

// A write is on three replicas only. One of them forgets it while the other two
// are cut off, and meets the two that never had it: a majority without the write.
func TestMajorityWithoutAnAcknowledgedWriteWaits(t *testing.T) {
	t.Parallel()
	const precious = "acknowledged by three"
	for name, forget := range map[string]func(*local.Replica, local.DiskCopy) error{
		"old disk":      (*local.Replica).RestoreDisk,
		"empty disk":    func(r *local.Replica, _ local.DiskCopy) error { return r.EmptyDisk() },
		"damaged entry": func(r *local.Replica, _ local.DiskCopy) error { return corrupt(r, precious) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Faults: true})
			g, other := c.gateway("valve").register(1), c.gateway("other").register(1)
			c.agree()
			primary, backups := c.roles()
			holder, forgetful, ignorant := backups[0], backups[1], backups[2:]
			old := c.copyDisk(forgetful)

			// The two stay cut off from the holders' backlog to the end.
			healIgnorant := c.cut(c.Partition, ignorant...)
			original := g.write(1, precious, wire.Applied)
			c.must(forgetful.Kill(), forget(forgetful, old))
			healHolders := c.cut(c.Partition, primary, holder)
			healIgnorant()
			c.must(forgetful.Start())
			c.status(forgetful)

			other.send(other.writes(1, "meanwhile"))
			c.throughout(waitingTime, func() error {
				for _, r := range backups[1:] {
					if s := c.status(r); s.IsPrimary || wire.Commit(s.Commit) >= original.Commit || r == forgetful && s.Status == admin.Normal {
						return fmt.Errorf("%s went ahead without the write's holders", r.Name)
					}
				}
				return nil
			})
			other.expectUndecided(100 * time.Millisecond)

			healHolders()
			g.expectSameReply(g.write(1, precious, wire.Replayed), original)
			other.connect(0)
			other.retry(1, "meanwhile")
			c.expectRecords("", precious, "meanwhile")
		})
	}
}

func (c *cluster) expectNoPrimary() {
	c.t.Helper()
	c.throughout(waitingTime, func() error {
		for _, r := range c.Admin.Status(c.t.Context()).Replicas {
			if r.IsPrimary || r.Status.Status == admin.Normal {
				return fmt.Errorf("replica %d serves", r.Index)
			}
		}
		return nil
	})
}

func TestWholeClusterCrashLosesNothing(t *testing.T) {
	c := start(t, local.Options{Faults: true, Sessions: 8})
	l := c.startLoad(lightTraffic)
	for _, crash := range []func(*local.Replica) error{(*local.Replica).Kill, (*local.Replica).PowerLoss, (*local.Replica).PowerLoss} {
		l.progress()
		c.must(c.EachReplica(crash), c.EachReplica((*local.Replica).Start))
		c.ready()
	}
	l.progress()
	l.finish()
}

func TestColdStartWaitsForAllFiveAndSurvivesTwoBadDisks(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(lightTraffic)
	l.progress()
	stale, backups := c.roles()
	empty, gone := backups[0], backups[1]
	old := c.copyDisk(stale)
	l.advance(300)

	c.must(c.EachReplica((*local.Replica).PowerLoss), stale.RestoreDisk(old), empty.EmptyDisk())
	for _, r := range c.Replicas {
		if r != gone {
			c.must(r.Start())
			c.status(r)
		}
	}
	c.must(gone.Kill())
	c.expectNoPrimary()
	if s := c.status(stale); !slices.Contains(s.WaitingFor, gone.Index) {
		t.Errorf("%s waits for %v, and should name replica %d", stale.Name, s.WaitingFor, gone.Index)
	}
	c.must(gone.Start())
	l.progress()
	l.finish()
}

func TestColdStartWithAReplacedMachine(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(1)
	original := g.write(1, "before", wire.Applied)
	gone, backups := c.roles()
	c.must(c.EachReplica((*local.Replica).Kill))
	for _, r := range backups {
		c.must(r.Start())
	}
	c.must(gone.Replace(c.ctx()))
	g.expectSameReply(g.write(1, "before", wire.Replayed), original)
	c.expectRecords("meter", "before")
}

func TestThreeEmptyDisksNeverStartACluster(t *testing.T) {
	c := start(t, local.Options{})
	c.gateway("meter").register(1).write(1, "reading", wire.Applied)
	c.must(c.EachReplica((*local.Replica).Kill))
	for _, emptied := range []int{3, 5} {
		for _, r := range c.Replicas[:emptied] {
			c.must(r.EmptyDisk())
		}
		c.must(c.EachReplica((*local.Replica).Start))
		for _, r := range c.Replicas {
			c.status(r)
		}
		c.expectNoPrimary()
		c.must(c.EachReplica((*local.Replica).Kill))
	}
}

func TestReplacementShutsOutThePredecessor(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	_, backups := c.roles()
	r, predecessor := backups[0], filepath.Join(t.TempDir(), "predecessor")
	c.must(r.Kill(), os.CopyFS(predecessor, os.DirFS(r.Dir)), r.Replace(c.ctx()))
	c.ready()
	c.agree()

	// The old machine comes back at its old address, with its disk and certificate.
	c.must(r.Kill())
	ghost := exec.CommandContext(t.Context(), r.Command[0], "replica", "--dir", predecessor)
	c.must(ghost.Start())
	after := g.write(2, "after", wire.Applied)
	c.throughout(waitingTime, func() error {
		if s, err := c.Admin.ReplicaStatus(t.Context(), r.Index); err == nil && (s.Status == admin.Normal || wire.Commit(s.Commit) >= after.Commit) {
			return errors.New("the predecessor was let in")
		}
		return nil
	})
	c.eventually("a replica logs that it refused the predecessor", func() error {
		for _, peer := range c.Replicas {
			if peer != r && strings.Contains(peer.LogTail(), "revoked") {
				return nil
			}
		}
		return errors.New("none has")
	})
	_, _ = ghost.Process.Kill(), ghost.Wait()
	c.must(r.Start())
	c.expectRecords("meter", "before", "after")
}

func TestFailedSyncStopsTheReplica(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(lightTraffic)
	for _, pick := range []int{0, 1} {
		l.progress()
		primary, backups := c.roles()
		r := []*local.Replica{primary, backups[0]}[pick]
		c.must(r.FailSync())
		code, err := r.Wait(c.ctx())
		c.must(err)
		if log := r.LogTail(); code <= 0 || !strings.Contains(log, "input/output error") || !strings.Contains(log, "move data/ aside") {
			t.Fatalf("%s exited with %d, and should fail naming the cause:\n%s", r.Name, code, log)
		}
		l.progress()
		c.must(r.Start())
		c.ready()
	}
	l.finish()
}

func TestExhaustedBudgetRefusesWritesAndLosesNothing(t *testing.T) {
	c := start(t, local.Options{DiskBudget: config.MinDiskBudget})
	name := client.ConsumerConfig{Name: "billing", Prefix: "meter"}
	consumer := c.consumer(name)
	_, err := consumer.Next(c.ctx())
	c.must(err)

	g := c.gateway("meter").register(1)
	payload := func(n uint64) string { return fmt.Sprint(n, strings.Repeat(".", 64<<10)) }
	var stored []string
	var last wire.Reply
	n := wire.RequestNum(1)
	for ; ; n++ {
		a := g.ask(g.writes(n, payload(uint64(n))))
		if postponed(a) {
			break
		}
		last, stored = g.expectReplies(a, wire.Applied)[0], append(stored, payload(uint64(n)))
		if len(stored)*len(payload(uint64(n))) > int(config.MinDiskBudget) {
			t.Fatalf("%d writes were taken, which is more than the budget", n)
		}
	}
	if log := c.agree().Log; log.PinnedByConsumer != name.Name {
		t.Errorf("status is %+v, and should name the consumer that pins the log", log)
	}

	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.expectRecords("meter", stored...)
	g.connect(0)
	g.expectSameReply(g.write(uint64(n-1), payload(uint64(n-1)), wire.Replayed), last)
	g.send(g.writes(n, payload(uint64(n))))
	g.expectUndecided(waitingTime)

	c.must(consumer.Commit(c.ctx(), uint64(last.Commit)))
	g.connect(0)
	g.retry(uint64(n), payload(uint64(n)))
}

func TestDiskThatFillsBehindTheReplicasBacksLosesNothing(t *testing.T) {
	c := start(t, local.Options{Faults: true, DiskBudget: 256 * config.MiB})
	l := c.startLoad(bulkyTraffic)
	l.progress()
	c.must(c.EachReplica(func(r *local.Replica) error { return r.FillDisk(true) }))
	c.eventually("writes are refused", func() error {
		before := l.acked.Load()
		if time.Sleep(time.Second); l.acked.Load() > before {
			return errors.New("they are still acknowledged")
		}
		return nil
	})
	c.must(c.EachReplica(func(r *local.Replica) error { return r.FillDisk(false) }))
	l.progress()
	l.finish()
}

func TestPrimaryThatCannotTakeWritesGivesWay(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(lightTraffic)
	for _, disable := range []func(*local.Replica, bool) error{(*local.Replica).FillDisk, (*local.Replica).MuteEdges, (*local.Replica).CutEdges} {
		primary, _ := c.roles()
		c.must(disable(primary, true))
		c.awaitSuccessor(primary)
		l.progress()
		c.must(disable(primary, false))
		c.ready()
	}
	l.finish()
}

func TestRollingRestartLosesNothing(t *testing.T) {
	c := start(t, local.Options{Sessions: 8})
	l := c.startLoad(lightTraffic)
	primary, backups := c.roles()
	for _, n := range []*local.Node{primary.Node, backups[0].Node, backups[1].Node, backups[2].Node, backups[3].Node, c.Edges[0], c.Edges[1]} {
		l.progress()
		c.must(n.Stop(), n.Start())
		c.ready()
	}
	l.progress()
	l.finish()
}
