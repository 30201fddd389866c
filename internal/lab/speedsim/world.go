// Package speedsim runs a scenario on a simulated cluster whose links, disks and
// processors have finite speeds. The replicas, edges and gateways are the production
// cores with their default settings, and everything runs in one goroutine.
//
// A run is judged against a plain model of what its machines could have done:
//
//   - Work: while writes wait, the cluster carries nearly what its best quorum could.
//   - Bystanders: traffic that has not grown, and is within its share, waits as usual.
//   - Recovery: when the cause ends, every wait is as usual within seconds.
//
// Package sim checks the promises. This one checks only speed.
package speedsim

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"corvale.example/harrowgate/internal/lab/eventqueue"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
)

const ms = time.Millisecond

// Options say how a scenario is run. The zero value of each takes its default.
type Options struct {
	// Scale multiplies the fleet, the speed of every machine and the rates in events, so
	// that a smaller run is under the same pressure. The product's settings do not change.
	// The default is 1.
	Scale    float64
	Replicas int // 5
	Edges    int // 10 at scale 1, and fewer in proportion, but at least leastEdges

	preferred    *int         // if set, the replica that should lead
	pendingBytes int          // if set, replaces each edge's edge.DefaultMaxPendingBytes
	prepare      func(*world) // if set, a test adds its own faults or checks
}

// leastEdges are enough for the primary to pace them, as it does a whole fleet's. Fewer
// would send batches that a small scale makes smaller than any real ones.
const leastEdges = 5

// bootTime is how long the cluster has to find its first primary, before the scenario begins.
const bootTime = time.Second

// wallStart is the time on every wall clock when the scenario begins.
var wallStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

var clusterID = [16]byte{'s', 'p', 'e', 'e', 'd'}

// A world is one run.
type world struct {
	scenario *scenario.Scenario
	scale    float64
	rand     *rand.Rand
	// now counts from the cluster's start, which is bootTime before the scenario's.
	now   time.Duration
	queue eventqueue.Queue[func()]

	replicas  []*replicaHost
	edges     []*edgeHost
	gateways  []*device
	consumers []*consumer
	ring      *seal.Ring
	meter     *meter

	preferred *int
	// knowTrips has the gateways that ran before remember their round trips, as a drill's warm ones do.
	knowTrips bool
	// fitful has a slowed machine lose each core by itself, for whole periods drawn at random, as on a busy host.
	// Otherwise all its cores stop together, for the same part of every period.
	fitful bool
	// onlyKernel spares the process's own cores, so that only its syncs are late.
	onlyKernel bool
	// losesLargePackets, if set, says between which replicas only control messages pass.
	losesLargePackets func(from, to *replicaHost) bool
}

// Run simulates a scenario, which is given at its full size. The scenario's seed also
// draws the machines, so the same inputs always give the same report.
func Run(s *scenario.Scenario, o Options) (report *Report, err error) {
	if o, err = o.withDefaults(s); err != nil {
		return nil, err
	}
	if s, err = s.With(scenario.Overrides{Scale: o.Scale}); err != nil {
		return nil, err
	}
	if err = checkSupported(s); err != nil {
		return nil, err
	}
	w := &world{scenario: s, scale: o.Scale, preferred: o.preferred, rand: rand.New(rand.NewPCG(s.Seed, 0x73_7065_6564))}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failure:
			err = p.error
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now-bootTime, p, debug.Stack())
		}
	}()
	w.start(o)
	if o.prepare != nil {
		o.prepare(w)
	}
	w.runUntil(at(s.Duration))
	return w.meter.report(), nil
}

func (o Options) withDefaults(s *scenario.Scenario) (Options, error) {
	if o.Scale == 0 {
		o.Scale = 1
	}
	if o.Replicas == 0 {
		o.Replicas = 5
	}
	if o.Edges == 0 {
		o.Edges = max(leastEdges, int(fullEdges*o.Scale+0.5), s.EdgesNeeded())
	}
	switch {
	case o.Replicas != 3 && o.Replicas != 5:
		return o, fmt.Errorf("a cluster has 3 or 5 replicas, not %d", o.Replicas)
	case o.Edges < max(1, s.EdgesNeeded()):
		return o, fmt.Errorf("the scenario needs %d edges, not %d", max(1, s.EdgesNeeded()), o.Edges)
	}
	return o, nil
}

func (w *world) start(o Options) {
	w.ring = (&seal.Ring{Cluster: clusterID}).Draw(w.unix(), w.fill)
	for i := range o.Replicas {
		w.replicas = append(w.replicas, newReplicaHost(w, i, o.Replicas))
	}
	for range o.Edges {
		w.edges = append(w.edges, newEdgeHost(w, o.Edges))
	}
	w.meter = newMeter(w)
	for _, r := range w.replicas {
		r.start()
	}
	for _, e := range w.edges {
		e.pendingBytes = o.pendingBytes
		e.start()
	}
	for d := range w.scenario.Devices(0, 1) {
		w.gateways = append(w.gateways, newDevice(w, d))
	}
	for i := range w.scenario.Consumers {
		w.consumers = append(w.consumers, newConsumer(w, i))
	}
	w.scheduleEvents()
}

// at converts a scenario's time to the world's.
func at(seconds float64) time.Duration { return bootTime + scenario.Seconds(min(seconds, 1e9)) }

func (w *world) at(t time.Duration, f func()) { w.queue.Push(max(t, w.now), f) }

func (w *world) after(d time.Duration, f func()) { w.queue.Push(w.now+d, f) }

func (w *world) runUntil(end time.Duration) {
	for w.queue.Due(end) {
		var f func()
		w.now, f = w.queue.Pop()
		f()
	}
	w.now = end
}

func (w *world) wall() time.Time { return wallStart.Add(w.now - bootTime) }

func (w *world) unix() uint32 { return uint32(w.wall().Unix()) }

func (w *world) fill(b []byte) {
	for i := 0; i < len(b); {
		for v, end := w.rand.Uint64(), min(i+8, len(b)); i < end; i++ {
			b[i], v = byte(v), v>>8
		}
	}
}

// A failure is something that no scenario should cause. It ends the run.
type failure struct{ error }

func (w *world) failf(format string, args ...any) {
	panic(failure{fmt.Errorf("at %v: %w", w.now-bootTime, fmt.Errorf(format, args...))})
}

// A fifo is a queue that reuses its memory.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) len() int { return len(q.items) - q.head }

func (q *fifo[T]) first() *T { return &q.items[q.head] }

func (q *fifo[T]) push(v T) {
	if len(q.items) == cap(q.items) && q.head > q.len() {
		n := copy(q.items, q.items[q.head:])
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	q.items = append(q.items, v)
}

func (q *fifo[T]) pop() T {
	var zero T
	v := q.items[q.head]
	q.items[q.head] = zero
	q.head++
	if q.len() == 0 {
		q.items, q.head = q.items[:0], 0
	}
	return v
}
