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

// A group is real replicas, with links that stand for edges.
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

func (g *group) await(replica int, is func(admin.Status) bool) admin.Status {
	for ; ; time.Sleep(5 * time.Millisecond) {
		if status, err := g.operator.ReplicaStatus(g.b.Context(), replica); err == nil && is(status) {
			return status
		}
	}
}

func hasCommit(commit uint64) func(admin.Status) bool {
	return func(s admin.Status) bool { return s.Commit >= commit }
}

// written returns how many writes the meters have made.
func (g *group) written() (writes uint64) {
	for _, m := range g.parts {
		writes += uint64(m.writes)
	}
	return writes
}

// A stage is one action for a share of the meters.
type stage struct {
	name    string
	share   float64
	control bool
	do      action
	// Unless done is nil, it keeps to the usual rate and ends once that is set. Otherwise it goes as fast as the primary answers.
	done *atomic.Bool
}

// run returns the longest time for which a link had no answer.
func (g *group) run(s stage) time.Duration {
	var running sync.WaitGroup
	var all [links]link
	start := time.Now()
	for i := range all {
		running.Go(func() { all[i].play(g, g.parts[i], s) })
	}
	running.Wait()
	var sum link
	for _, l := range all {
		sum.commands, sum.gap, sum.redials = sum.commands+l.commands, max(sum.gap, l.gap), max(sum.redials, l.redials)
	}
	if took := time.Since(start).Seconds(); s.name != "" {
		g.b.Logf("%-8s %7.0f commands/s for %.0f s; longest gap %.0f ms; %d changes of primary", s.name, float64(sum.commands)/took, took, sum.gap.Seconds()*1e3, sum.redials)
	}
	return sum.gap
}

// A link sends batches to the primary. Like an edge, it sends the unanswered ones again to the next.
type link struct {
	conn    net.Conn
	view    uint64
	heard   wire.Commit
	waiting []*wire.Batch
	frame   wire.Frame

	commands, redials int
	gap               time.Duration
}

func (l *link) play(g *group, m *meters, s stage) {
	l.dial(g)
	defer func() { _ = l.conn.Close() }()
	for start, count := time.Now(), m.share(s.share); ; {
		more := l.commands < count && (s.done == nil || !s.done.Load())
		var early time.Duration
		if s.done != nil {
			early = time.Duration(l.commands*links)*time.Second/time.Duration(*rate) - time.Since(start)
		}
		switch {
		case more && len(l.waiting) < unanswered && (early <= 0 || len(l.waiting) == 0):
			time.Sleep(early)
			batch := &wire.Batch{ID: uint64(l.commands + 1), Control: s.control, Commands: make([]byte, 0, 96<<10)}
			for end := min(count, l.commands+entryCommands); l.commands < end; l.commands++ {
				batch.Commands = s.do(m, batch.Commands, l.commands, l.heard)
			}
			l.waiting = append(l.waiting, batch)
			l.send(batch)
		case len(l.waiting) == 0:
			return
		default:
			l.receive(g)
		}
	}
}

func (l *link) dial(g *group) {
	primary := g.primary()
	dialer := tls.Dialer{Config: must(pki.Load(g.Config.CredentialPath("edge-0"))).ClientTLS(pki.RoleReplica)}
	l.conn = must(dialer.DialContext(g.b.Context(), "tcp", g.Config.Replicas[primary.Index].Link))
	l.view, l.heard = primary.View, max(l.heard, wire.Commit(primary.Commit))
	for _, batch := range l.waiting {
		l.send(batch)
	}
}

func (l *link) send(batch *wire.Batch) {
	batch.View = l.view
	l.frame = batch.Append(l.frame[:0])
	must(l.conn.Write(l.frame))
}

// receive waits for the answers to one batch.
func (l *link) receive(g *group) {
	began := time.Now()
	for l.frame = must(wire.ReadFrame(l.conn, l.frame, wire.MaxFrame)); l.frame.Type() != wire.TypeAnswers; l.frame = must(wire.ReadFrame(l.conn, l.frame, wire.MaxFrame)) {
		var state wire.State
		if l.frame.Type() == wire.TypeState && state.Decode(l.frame.Body()) == nil && state.View != l.view {
			_ = l.conn.Close()
			l.redials++
			l.dial(g)
		}
	}
	l.gap = max(l.gap, time.Since(began))
	var answers wire.Answers
	var a wire.Answer
	must(0, answers.Decode(l.frame.Body()))
	l.waiting = slices.DeleteFunc(l.waiting, func(batch *wire.Batch) bool { return batch.ID == answers.ID })
	if first, _, err := wire.NextAnswer(answers.Frames); err == nil && first.Type() == wire.TypeAnswer && a.Decode(first.Body()) == nil {
		l.heard = max(l.heard, a.Commit)
	}
}

// aFewWrites is the stage that shows that the group serves.
func aFewWrites() stage { return stage{share: 100 / float64(*gateways), do: usualTraffic} }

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
	return g.run(stage{name: "usual", share: 1000, do: usualTraffic, done: &done})
}

// timeToWrite returns how long it takes from a fault until a few writes have been applied, and checks that none is missing.
func (g *group) timeToWrite(fault func()) time.Duration {
	start := time.Now()
	fault()
	g.run(aFewWrites())
	took, writes := time.Since(start), g.written()
	if s := g.primary(); s.Counters.Writes != writes || s.Topics < *gateways || s.Consumers < links*g.parts[links-1].share(*listening) {
		g.b.Fatalf("after %d writes: %+v", writes, s)
	}
	return took
}

// restart kills every replica, and returns the time from their start until a write has been applied.
func (g *group) restart() time.Duration {
	must(0, g.EachReplica((*local.Replica).Kill))
	return g.timeToWrite(func() { must(0, g.EachReplica((*local.Replica).Start)) })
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
	g.await(old.Index, hasCommit(commit))
	return failover, time.Since(start)
}

// threeReplicas have room for all the log of a fleet.
var threeReplicas = local.Options{Replicas: 3, DiskBudget: 400 * config.GiB}

func startGroup(b *testing.B, options local.Options) *group {
	options.Edges, options.Env = 1, []string{"GOMAXPROCS=8"}
	g := &group{b: b, Cluster: localtest.Start(b, options)}
	g.operator = must(admin.Open(g.Config))
	b.Cleanup(g.operator.Close)
	for i := range g.parts {
		g.parts[i] = newMeters(i, links)
	}
	return g
}

// install returns the longest time for which a link had no answer.
func (g *group) install() time.Duration {
	g.issue()
	return max(
		g.run(stage{name: "listen", share: *listening, control: true, do: (*meters).appendListen}),
		g.run(stage{name: "install", share: 1, do: (*meters).appendReading}),
		g.run(stage{name: "command", share: *commanded, do: (*meters).appendCommand}))
}

// BenchmarkReplicas installs the fleet in a cluster with the default limits, as fast as that goes. It then times a restart of every replica,
// the replacement of a frozen primary, and how soon an empty replica has the state. No consumer reads the log, so all of it stays.
func BenchmarkReplicas(b *testing.B) {
	g := startGroup(b, threeReplicas)
	old, start := g.Replicas[g.primary().Index], time.Now()
	must(0, old.Pause())
	g.run(aFewWrites())
	g.report(time.Since(start).Seconds()*1e3, "empty-failover-ms")
	must(0, old.Resume())
	must(0, g.WaitReady(b.Context()))

	g.report(max(g.install(), g.untilNextCheckpointIsDue()).Seconds()*1e3, "gap-ms")
	g.report(float64(g.primary().Log.Bytes>>20), "disk-MiB")
	var peak uint64
	for _, usage := range g.Usage() {
		peak = max(peak, usage.PeakMemory)
	}
	g.report(float64(peak>>20), "peak-MiB")

	before := g.primary()
	g.report(g.restart().Seconds(), "restart-s")
	g.report(float64(before.Op-before.Checkpoint), "replayed-entries")
	must(0, g.WaitReady(b.Context()))

	failover, state := g.failover()
	g.report(failover.Seconds()*1e3, "failover-ms")
	g.report(state.Seconds(), "rebuild-s")
	b.ReportMetric(0, "ns/op")
}
