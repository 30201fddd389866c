package largefleet

import (
	"bytes"
	"crypto/tls"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/commanding"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/shrink"
	"corvale.example/harrowgate/internal/proto/wire"
)

var (
	edgeCount  = flag.Int("edges", 30, "the edges that BenchmarkBroadcast stands in for")
	broadcasts = flag.Int("broadcasts", 2, "how many it sends, one after another")
)

const (
	senders    = 20                   // each sends its part of the list as a command of its own, and follows its status
	batchEvery = 2 * time.Millisecond // from each edge
)

// BenchmarkBroadcast sends a fleet command through a group of real replicas that has only commands. It stands in for edges whose
// gateways answer at once: each follows the feed at a backup, gets permits for its share of the recipients, confirms
// those, and keeps a barrier under way. So it shows the least time that the replicas allow. Recipients are offered at -rate.
func BenchmarkBroadcast(b *testing.B) {
	g := startGroup(b, local.Options{Binary: *executable, Replicas: *replicas, DiskBudget: 7 * config.GiB})
	g.issue()
	fleet := &listeners{meters: meters{ids: make([]uint32, *gateways)}, opened: make([]wire.Positioned, *gateways)}
	for id := range fleet.ids {
		fleet.ids[id] = uint32(id)
	}
	fleet.listen(g)
	var names []string
	for _, m := range g.parts {
		for _, meter := range m.random.Perm(m.share(*listening))[:m.share(min(*commanded, *listening))] {
			names = append(names, m.name(meter))
		}
	}
	for round := range *broadcasts {
		fleet.broadcast(g, fmt.Sprint("shed", round), names)
	}
	if *restart {
		must(0, g.EachReplica((*local.Replica).Kill))
		start := time.Now()
		must(0, g.EachReplica((*local.Replica).Start))
		g.run(aFewWrites())
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	}
	b.ReportMetric(0, "ns/op")
}

// listeners are all the meters, by their ids.
type listeners struct {
	meters
	opened []wire.Positioned
}

// call sends one batch, and returns its answers.
func (l *link) call(g *group, commands []byte) []byte {
	l.commands++
	l.waiting = []*wire.Batch{{ID: uint64(l.commands), Control: true, Commands: commands}}
	l.send(l.waiting[0])
	l.receive(g)
	var answers wire.Answers
	must(0, answers.Decode(l.frame.Body()))
	return answers.Frames
}

func (f *listeners) listen(g *group) {
	var running sync.WaitGroup
	for _, m := range g.parts {
		running.Go(func() {
			var l link
			l.dial(g)
			defer l.conn.Close()
			for from, count := 0, m.share(*listening); from < count; from += 4 * entryCommands {
				var commands []byte
				for i := from; i < min(count, from+4*entryCommands); i++ {
					commands = m.appendListen(commands, i, l.heard)
				}
				for i, a := range positioned(l.call(g, commands)) {
					f.opened[m.ids[from+i]] = a
				}
			}
		})
	}
	running.Wait()
}

func (f *listeners) broadcast(g *group, id string, names []string) {
	var plans []*commanding.Plan
	for part := range slices.Chunk(names, (len(names)+senders-1)/senders) {
		plans = append(plans, must(commanding.NewPlan(fmt.Sprint(id, "-", len(plans)), "commands/{name}/shed", part, g.parts[0].noise[:48], nil)))
	}
	primary, edges := g.primary().Index, make([]standIn, *edgeCount)
	var running, profiling errgroup.Group
	var done atomic.Bool
	for i := range edges {
		e := &edges[i]
		e.index, e.fleet, e.meters.ids, e.done = i, f, f.ids, &done
		e.dial(g)
		running.Go(func() error { return e.follow(g, (primary+1+i%(*replicas-1))%*replicas) })
		running.Go(e.offer)
		running.Go(e.collect)
	}
	time.Sleep(300 * time.Millisecond) // for the feeds to connect
	if *profiles != "" {
		profiling.Go(func() error { return g.saveProfile(primary, *profiles+"."+id+".primary") })
		profiling.Go(func() error { return g.saveProfile((primary+1)%*replicas, *profiles+"."+id+".backup") })
	}
	before, start := g.spending(primary), time.Now()
	var sending sync.WaitGroup
	for _, plan := range plans {
		sending.Go(func() { send(g, plan, start) })
	}
	go func() {
		sending.Wait()
		done.Store(true)
	}()
	must(0, running.Wait())
	after := g.spending(primary)
	must(0, profiling.Wait())

	var permitted, barriers []time.Duration
	for i := range edges {
		for _, at := range edges[i].permitted {
			permitted = append(permitted, at.Sub(start))
		}
		barriers = append(barriers, edges[i].barriers...)
	}
	if len(permitted) != len(names) {
		g.b.Fatalf("%d permits for %d recipients", len(permitted), len(names))
	}
	p99 := func(list []time.Duration) time.Duration {
		slices.Sort(list)
		return list[len(list)*99/100]
	}
	each := func(seconds float64) float64 { return seconds * 1e6 / float64(len(names)) }
	g.b.Logf("%s: 99%% permitted after %.2f s; barriers' p99 %.1f ms; µs a recipient: the primary's lane %.2f, all of it %.2f, a backup's lane %.2f, all of it %.2f",
		id, p99(permitted).Seconds(), p99(barriers).Seconds()*1e3, each(after[0].applying-before[0].applying), each((after[0].CPU - before[0].CPU).Seconds()),
		each(after[1].applying-before[1].applying), each((after[1].CPU - before[1].CPU).Seconds()))
}

// send stores a command, and returns once every recipient has confirmed it.
func send(g *group, plan *commanding.Plan, start time.Time) {
	var l link
	l.dial(g)
	defer l.conn.Close()
	ask := func(m *wire.FleetRequest) (a wire.FleetAnswer) {
		if must(0, a.Decode(wire.Frame(l.call(g, appendFleetRequest(nil, m, l.heard))).Body())); a.Result != wire.OK {
			panic(fmt.Sprintf("%s was answered %+v", plan.ID, a))
		}
		return a
	}
	for _, part := range plan.Parts {
		time.Sleep(time.Until(start.Add(time.Duration(part.First) * senders * time.Second / time.Duration(*rate))))
		ask(&wire.FleetRequest{Op: wire.FleetSend, ID: plan.ID, Part: part})
	}
	for ; ; time.Sleep(250 * time.Millisecond) {
		if a := ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: plan.ID}); a.Counts[wire.FateDelivered] == a.Total {
			return
		}
	}
}

// A standIn does what an edge does for the listeners whose ids leave its index as a remainder.
type standIn struct {
	link
	index  int
	fleet  *listeners
	meters meters
	done   *atomic.Bool

	mu                      sync.Mutex
	wanted, asked, received []recipient
	barrierSent             time.Time // zero unless one is under way

	permitted []time.Time
	barriers  []time.Duration
}

type recipient struct {
	id     int
	commit wire.Commit
}

func (e *standIn) follow(g *group, replica int) error {
	dialer := tls.Dialer{Config: must(pki.Load(g.Config.CredentialPath("edge-0"))).ClientTLS(pki.RoleReplica)}
	conn := must(dialer.DialContext(g.b.Context(), "tcp", g.Config.Replicas[replica].Link))
	defer conn.Close()
	var frame wire.Frame
	must(conn.Write((&wire.Watch{Prefix: []byte("commands/")}).Append(nil)))
	for tail := (wire.Tail{After: e.heard, MaxBytes: 2 << 20, Wait: 100}); !e.done.Load(); {
		must(conn.Write(tail.Append(nil)))
		for frame = must(wire.ReadFrame(conn, frame, wire.MaxFrame)); frame.Type() != wire.TypeDelivery && frame.Type() != wire.TypeShrunk; {
			frame = must(wire.ReadFrame(conn, frame, wire.MaxFrame))
		}
		var m wire.Delivery
		if err := m.Decode(must(shrink.Expand(frame)).Body()); err != nil || m.Result != wire.OK {
			return fmt.Errorf("the feed was answered %v: %w", m.Result, err)
		}
		tail.After = max(tail.After, m.Through)
		own := e.ownOf(m.Data)
		e.mu.Lock()
		e.wanted = append(e.wanted, own...)
		e.mu.Unlock()
	}
	return nil
}

// ownOf returns those of an answer's records that are for its listeners.
func (e *standIn) ownOf(data []byte) (own []recipient) {
	var run wire.Run
	var topic []byte
	note := func(topic []byte, commit wire.Commit) {
		number := bytes.TrimSuffix(bytes.TrimPrefix(topic, []byte("commands/meter-")), []byte("/shed"))
		if id := must(strconv.Atoi(string(number))) - 10_000_000; id%*edgeCount == e.index {
			own = append(own, recipient{id, commit})
		}
	}
	for len(data) > 0 {
		if !wire.BeginsWithRun(data) {
			data = must(run.Shared.NextStamped(data))
			note(run.Shared.Topic, run.Shared.Commit)
			continue
		}
		data = must(run.Next(data))
		for i, entries := 0, run.Entries; i < run.Count; i++ {
			middle, _, rest := entries.Next()
			topic, entries = run.Topic.AppendTopic(topic[:0], middle), rest
			note(topic, run.Shared.Commit+wire.Commit(i))
		}
	}
	return own
}

// offer sends what has gathered, in one batch at a time.
func (e *standIn) offer() error {
	defer e.conn.Close()
	var frame []byte
	for batch := (wire.Batch{View: e.view, Control: true}); !e.done.Load(); time.Sleep(batchEvery) {
		if batch.Commands = e.gather(batch.Commands[:0]); len(batch.Commands) > 0 {
			batch.ID++
			frame = batch.Append(frame[:0])
			must(e.conn.Write(frame))
		}
	}
	return nil
}

func (e *standIn) gather(commands []byte) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.barrierSent.IsZero() { // in a batch of its own, so that it waits for no commit
		e.barrierSent = time.Now()
		return (&wire.Command{Kind: wire.KindBarrier}).Append(commands)
	}
	if n := min(len(e.wanted), 2048); n > 0 && len(e.asked) == 0 {
		var list wire.HandOver
		e.asked, e.wanted = e.wanted[:n], e.wanted[n:]
		for _, r := range e.asked {
			list = list.Add(wire.Handing{Commit: r.commit, Reader: wire.ReaderOf(wire.KeyOf(e.meters.name(r.id)))})
		}
		commands = (&wire.Command{Kind: wire.KindHandOver, Body: list}).Append(commands)
	}
	for _, r := range e.received {
		commands = e.meters.appendBriefConfirm(commands, r.id, &e.fleet.opened[r.id], r.commit, r.commit)
	}
	e.received = e.received[:0]
	return commands
}

func (e *standIn) collect() error {
	var frame wire.Frame
	for {
		var err error
		var answers wire.Answers
		if frame, err = wire.ReadFrame(e.conn, frame, wire.MaxFrame); e.done.Load() {
			return nil
		} else if must(0, err); frame.Type() == wire.TypeAnswers {
			must(0, answers.Decode(frame.Body()))
			e.take(answers.Frames)
		}
	}
}

func (e *standIn) take(frames []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	first, rest, err := wire.NextAnswer(frames)
	switch must(0, err); first.Type() {
	case wire.TypeAnswer:
		e.barriers, e.barrierSent, frames = append(e.barriers, time.Since(e.barrierSent)), time.Time{}, rest
	case wire.TypeFleetAnswer:
		var a wire.FleetAnswer
		if must(0, a.Decode(first.Body())); bytes.Count(a.Data, []byte{byte(wire.PermitGranted)}) != len(e.asked) {
			panic(fmt.Sprintf("%d permits were answered %+v", len(e.asked), a))
		}
		e.permitted = append(e.permitted, slices.Repeat([]time.Time{time.Now()}, len(e.asked))...)
		e.received, e.asked, frames = append(e.received, e.asked...), nil, rest
	default:
	}
	positioned(frames)
}
