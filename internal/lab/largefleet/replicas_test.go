package largefleet

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	links      = 4
	unanswered = 8 // batches on each
)

// A group is three real replicas, with links that stand for edges.
type group struct {
	*local.Cluster
	b        *testing.B
	operator *admin.Client
	parts    [links]*meters
}

func (g *group) primary() admin.Status {
	for {
		ctx, cancel := context.WithTimeout(g.b.Context(), 50*time.Millisecond)
		status, err := g.operator.Primary(ctx)
		if cancel(); err == nil {
			return status
		}
	}
}

// report also logs the figure at once, since a run takes minutes.
func (g *group) report(value float64, unit string) {
	g.b.ReportMetric(value, unit)
	g.b.Logf("%.1f %s, after %.0f s", value, unit, g.b.Elapsed().Seconds())
}

func (g *group) await(replica int, is func(admin.Status) bool) {
	for ; ; time.Sleep(5 * time.Millisecond) {
		if status, err := g.operator.ReplicaStatus(g.b.Context(), replica); err == nil && is(status) {
			return
		}
	}
}

// each commits an action for a share of the meters, as fast as the primary answers. If done is not nil, it keeps to the usual rate and stops once that is set.
// It returns the longest time for which a link had no answer.
func (g *group) each(name string, share float64, control bool, do action, done *atomic.Bool) (longest time.Duration) {
	primary, start := g.primary(), time.Now()
	dialer := tls.Dialer{Config: must(pki.Load(g.Config.CredentialPath("edge-0"))).ClientTLS(pki.RoleReplica)}
	var running sync.WaitGroup
	var gaps [links]time.Duration
	var commands atomic.Int64
	for i, m := range g.parts {
		conn, sent := must(dialer.DialContext(g.b.Context(), "tcp", g.Config.Replicas[primary.Index].Link)), make(chan struct{}, unanswered)
		var heard atomic.Uint64
		heard.Store(primary.Commit)
		running.Go(func() {
			defer close(sent)
			var frame []byte
			for from, count := 0, m.share(share); from < count && (done == nil || !done.Load()); from += entryCommands {
				frame = append(frame[:0], make([]byte, wire.BatchHeadSize)...)
				for meter := from; meter < min(count, from+entryCommands); meter++ {
					frame = do(m, frame, meter, wire.Commit(heard.Load()))
				}
				must(conn.Write((&wire.Batch{ID: uint64(from + 1), View: primary.View, Control: control}).Seal(frame)))
				commands.Add(int64(min(entryCommands, count-from)))
				sent <- struct{}{}
				if done != nil {
					time.Sleep(time.Duration(from*links)*time.Second/time.Duration(*rate) - time.Since(start))
				}
			}
		})
		running.Go(func() { gaps[i] = receive(conn, primary.View, sent, &heard) })
	}
	running.Wait()
	longest = slices.Max(gaps[:])
	if name != "" {
		g.b.Logf("%-8s %7.0f commands/s for %.0f s; longest gap %.0f ms", name, float64(commands.Load())/time.Since(start).Seconds(), time.Since(start).Seconds(), longest.Seconds()*1e3)
	}
	return longest
}

func receive(conn net.Conn, view uint64, sent <-chan struct{}, heard *atomic.Uint64) (longest time.Duration) {
	defer conn.Close()
	var frame wire.Frame
	for range sent {
		began := time.Now()
		for frame = must(wire.ReadFrame(conn, frame, wire.MaxFrame)); frame.Type() != wire.TypeAnswers; frame = must(wire.ReadFrame(conn, frame, wire.MaxFrame)) {
			var state wire.State
			if frame.Type() == wire.TypeState && state.Decode(frame.Body()) == nil && state.View != view {
				panic("the primary changed, though nothing had failed")
			}
		}
		longest = max(longest, time.Since(began))
		var answers wire.Answers
		var a wire.Answer
		must(0, answers.Decode(frame.Body()))
		if first, _, err := wire.NextAnswer(answers.Frames); err == nil && first.Type() == wire.TypeAnswer && a.Decode(first.Body()) == nil {
			heard.Store(max(heard.Load(), uint64(a.Commit)))
		}
	}
	return longest
}

func (g *group) issue() {
	const together = 2000
	var running sync.WaitGroup
	for _, m := range g.parts {
		running.Go(func() {
			for from, count := 0, m.share(*listening); from < count; from += together {
				piece := new(admin.Followers)
				for i := from; i < min(count, from+together); i++ {
					piece.Gateways = append(piece.Gateways, admin.Follower{Name: m.name(i), Issued: 1.8e18 + uint64(i)*1e6, Follow: []string{m.prefix(i)}})
				}
				must(g.operator.Commit(g.b.Context(), admin.Change{Followers: piece}))
			}
		})
	}
	running.Wait()
}

// untilNextCheckpointIsDue runs the usual traffic until the primary has written two checkpoints,
// and then for nineteen twentieths of the entries between them. A restart then has about the most log to replay.
func (g *group) untilNextCheckpointIsDue() time.Duration {
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		p := g.primary()
		checkpoint, finished := p.Checkpoint, [2]uint64{}
		for i := range finished {
			g.await(p.Index, func(s admin.Status) bool { p = s; return s.Checkpoint > checkpoint })
			checkpoint, finished[i] = p.Checkpoint, p.Op
		}
		g.await(p.Index, func(s admin.Status) bool { return s.Op > finished[1]+(finished[1]-finished[0])*19/20 })
	}()
	return g.each("usual", 1000, false, usualTraffic, &done)
}

// timeToWrite returns how long it takes from a fault until a few writes have been applied, and checks that none is missing.
func (g *group) timeToWrite(fault func()) time.Duration {
	start := time.Now()
	fault()
	g.each("", 100/float64(*gateways), false, usualTraffic, nil)
	took, writes := time.Since(start), 0
	for _, m := range g.parts {
		writes += m.writes
	}
	if s := g.primary(); s.Counters.Writes != uint64(writes) || s.Topics < *gateways || s.Consumers < links*g.parts[links-1].share(*listening) {
		g.b.Fatalf("after %d writes: %+v", writes, s)
	}
	return took
}

// failover freezes the primary, and returns the time until the next one has applied a write.
// It then starts the old one with an empty disk, and returns the time until that has the state.
func (g *group) failover() (failover, state time.Duration) {
	old := g.Replicas[g.primary().Index]
	failover = g.timeToWrite(func() { must(0, old.Pause()) })
	must(0, old.Kill())
	must(0, old.EmptyDisk())
	start, commit := time.Now(), g.primary().Commit
	must(0, old.Start())
	g.await(old.Index, func(s admin.Status) bool { return s.Commit >= commit })
	return failover, time.Since(start)
}

// BenchmarkReplicas installs the fleet in a cluster with the default limits, as fast as that goes. It then times a restart of every replica,
// the replacement of a frozen primary, and how soon an empty replica has the state. No consumer reads the log, so all of it stays.
func BenchmarkReplicas(b *testing.B) {
	g := &group{b: b, Cluster: localtest.Start(b, local.Options{Replicas: 3, Edges: 1, DiskBudget: 400 * config.GiB, Env: []string{"GOMAXPROCS=8"}})}
	g.operator = must(admin.Open(g.Config))
	defer g.operator.Close()
	for i := range g.parts {
		g.parts[i] = newMeters(i, links)
	}
	old, start := g.Replicas[g.primary().Index], time.Now()
	must(0, old.Pause())
	g.each("", 100/float64(*gateways), false, usualTraffic, nil)
	g.report(time.Since(start).Seconds()*1e3, "empty-failover-ms")
	must(0, old.Resume())
	must(0, g.WaitReady(b.Context()))

	g.issue()
	gap := max(
		g.each("listen", *listening, true, (*meters).appendListen, nil),
		g.each("install", 1, false, (*meters).appendReading, nil),
		g.each("command", *commanded, false, (*meters).appendCommand, nil),
		g.untilNextCheckpointIsDue())
	g.report(gap.Seconds()*1e3, "gap-ms")
	g.report(float64(g.primary().Log.Bytes>>20), "disk-MiB")
	var peak uint64
	for _, usage := range g.Usage() {
		peak = max(peak, usage.PeakMemory)
	}
	g.report(float64(peak>>20), "peak-MiB")

	before := g.primary()
	must(0, g.EachReplica((*local.Replica).Kill))
	g.report(g.timeToWrite(func() { must(0, g.EachReplica((*local.Replica).Start)) }).Seconds(), "restart-s")
	g.report(float64(before.Op-before.Checkpoint), "replayed-entries")
	must(0, g.WaitReady(b.Context()))

	failover, state := g.failover()
	g.report(failover.Seconds()*1e3, "failover-ms")
	g.report(state.Seconds(), "rebuild-s")
	b.ReportMetric(0, "ns/op")
}
