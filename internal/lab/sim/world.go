// Package sim runs a whole cluster, with its edges, gateways and consumers, in
// one goroutine, and breaks it in ways that one seed decides. The replicas,
// storage, table, edge logic and client logic are the production code. An
// oracle checks every promise as the run goes; then the faults stop, and
// everything must finish.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/eventqueue"
)

// healLimit is how long a healed cluster may take to finish all work.
const healLimit = 120 * time.Second

// A Result describes one run.
type Result struct {
	Steps int            // events run
	Paths map[string]int // how often each notable thing happened
	Err   error          // the broken promise, if any
}

// A timeline is the present, and all that is to happen.
type timeline struct {
	now      time.Duration
	queue    eventqueue.Queue[event]
	cleanups []func() // for the end of the run, of every group
}

// A World is one simulated deployment, or one of its groups.
type World struct {
	*timeline
	plan  plan
	rand  *rand.Rand
	trace io.Writer
	self  *process // runs what no fault can stop
	Result

	strays          int // writes so far that nobody may read
	settingUp       bool
	healed          bool
	mqttClients     int // how many to start
	mqttFinished    bool
	jumped          time.Duration // the replicas' and edges' monotonic clocks, in all
	network         network
	enduring        enduring
	air             air
	machines        []*machine
	edges           []*edgeHost
	devices         []*device
	consumers       []*follower
	mqtt            []*mqttClient
	expiries        expiries
	controlRoom     *controlRoom // nil in most runs
	leadless        bool         // valves do without the short exchange
	wakeRateOfStory float64      // see wakeRate
	kafka           *kafkaGroup  // nil in most runs
	prober          *prober      // nil if there is no consumer
	crew            *crew        // nil in most runs
	cluster         *cluster     // all the groups
	index           int          // among the groups
	oracle          *oracle
	backup          []*vfs.Mem // of every disk: see restore.go
	resizes         bool       // it is resized at random
	casts           []*cast    // by lineup; none until the group is first resized
	moves           []*move
	ward            *ward // nil in most runs
}

// Run simulates one seed. If trace is not nil, the run tells its story there.
func Run(seed uint64, trace io.Writer) Result { return run(seed, trace, false) }

// RunWithMoves is Run, with one or two replicas moving to new machines during the faults.
func RunWithMoves(seed uint64, trace io.Writer) Result { return run(seed, trace, true) }

func run(seed uint64, trace io.Writer, moved bool) Result {
	with := featuresOf(seed)
	with.moved = moved
	result := runWith(seed, trace, with)
	// Resizes and splits rule out upgrades, salvages and some other faults, so such a seed is run with them and without.
	if with.split = seed%13 == 2; !with.resized && !with.split || moved || result.Err != nil {
		return result
	}
	with.resized = false
	plain := runWith(seed, trace, with)
	plain.Steps += result.Steps
	for path, count := range result.Paths {
		plain.Paths[path] += count
	}
	return plain
}

func runWith(seed uint64, trace io.Writer, with features) Result {
	r := rand.New(rand.NewPCG(seed, 0x4861_7272_6f77))
	return newWorld(r, drawPlan(r), trace).play(seed, with)
}

// troubleDisks moves disks only if every replica stays on its machine.
func (w *World) troubleDisks(seed uint64, with features) {
	settled := !with.moved && !with.healing && !w.resizes
	if seed%11 == 4 && settled {
		w.self.after(w.upTo(w.plan.Length), w.moveDisks)
	}
	if with.readErrors && w.resizes {
		w.failNewcomersReadsOften()
	} else if with.readErrors && settled {
		w.failReadsOften()
	}
}

// play runs the world's plan to its end.
func (w *World) play(seed uint64, with features) Result {
	r := w.rand
	w.plan.shortenTimes(with, r)
	w.plan.ManyTopics = int(seed % 2) // so that the primary clears old log, however few they are
	w.loseSitesOften()                // from the start, so also while the run is being set up
	if with.split {
		return w.playSplits(seed, with)
	}
	if with.orders {
		w.plan.Limits.Topics = max(w.plan.Limits.Topics, 64)
	}
	if with.mqtt {
		w.mqttClients, w.plan.Limits.Topics = 1+r.IntN(3), 64
	}
	moved, shared, grouped := with.moved, with.shared && !with.grouped, with.grouped
	if w.resizes = with.resized && !moved; moved || grouped {
		w.plan.UpgradeBy = 0
	}
	if grouped {
		w.plan.joinCluster(0, pick(r, 2, 2, 3))
	}
	if with.growth && !grouped {
		w.plan.addGrowth(r)
	}
	w.guard(func() {
		w.logf("plan %+v", w.plan)
		w.start()
		w.cluster.archive.misbehave()
		if w.plan.Memory != nil && r.IntN(2) == 0 {
			w.meddleWithLimits()
		}
		if with.expiries && !grouped {
			w.addExpiries(seed)
		}
		if with.orders {
			w.addControlRoom(seed).work()
		}
		if with.kafka && !grouped {
			w.addKafkaGroup(seed)
		}
		if moved {
			w.moveReplicas()
		}
		if with.healing {
			w.addWardUnderFaults()
		}
		if w.resizes {
			w.resizeOften()
		}
		if shared {
			w.addCrew(pick(r, 2, 3)).work()
		}
		if grouped {
			w.addOtherGroups()
			w.addCrew(pick(r, 0, 2)).work()
		}
		w.troubleDisks(seed, with)
		if seed%13 == 6 {
			w.self.after(w.upTo(w.plan.Length), w.lendCredential)
		}
		w.self.after(300*ms, w.misbehave)
		w.runFaults(seed)
		w.finish()
		w.finishGrowth()
		w.restoreAll()
	})
	return w.Result
}

// shortenTimes brings within a run what takes too long by default.
func (p *plan) shortenTimes(with features, r *rand.Rand) {
	if with.postponing {
		p.postponeCheckpoints()
	}
	if with.fences {
		p.hastenFences(r)
	}
}

func newWorld(r *rand.Rand, p plan, trace io.Writer) *World {
	w := &World{timeline: new(timeline), plan: p, rand: r, trace: trace, Result: Result{Paths: map[string]int{}}}
	w.self, w.cluster = &process{w: w}, &cluster{groups: []*World{w}}
	w.oracle = newOracle(w)
	return w
}

func (w *World) start() {
	if w.plan.Archived || w.cluster.archive != nil {
		w.addArchive()
	}
	for i := range w.plan.Replicas {
		w.machines = append(w.machines, newMachine(w, i))
	}
	for _, m := range w.machines {
		m.start()
	}
	w.startAir()
	for range w.plan.Edges {
		w.edges = append(w.edges, newEdge(w))
	}
	for i := range w.plan.Gateways {
		w.addDevice(w.oracle.addCredential(i))
	}
	for i := range w.plan.Holders {
		w.addHolder(w.oracle.addCredential(w.plan.Gateways + i))
	}
	for i := range w.plan.Consumers {
		w.consumers = append(w.consumers, newFollower(w, i))
	}
	w.startMQTT()
	if w.plan.Consumers > 0 {
		w.prober = newProber(w)
	}
}

type violation struct{ error }

// failf ends the run with a broken promise.
func (w *World) failf(format string, args ...any) {
	panic(violation{fmt.Errorf("at %v: "+w.label()+format, append([]any{w.now}, args...)...)})
}

// guard turns a violation, or a failed assertion in the product, into Err.
func (w *World) guard(f func()) {
	defer func() {
		for _, cleanup := range w.cleanups {
			cleanup()
		}
	}()
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			w.Err = p.error
		default:
			w.Err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	f()
}

func (w *World) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.4f %s%s\n", w.now.Seconds(), w.label(), fmt.Sprintf(format, args...))
	}
}

// label names any group but the first.
func (w *World) label() string {
	if w.index == 0 {
		return ""
	}
	return fmt.Sprintf("group %d: ", w.index)
}

func (w *World) count(path string, n uint64) {
	if n > 0 {
		w.Paths[path] += int(n)
	}
}

func (w *World) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *World) runFor(d time.Duration) {
	end := w.now + d
	for w.queue.Due(end) {
		var e event
		w.now, e = w.queue.Pop()
		w.Steps++
		e.in.run(e.f)
	}
	w.now = end
}

// await runs until nothing is lacking, and fails with what is if that takes too long.
func (w *World) await(limit time.Duration, lacking func() string) {
	for end := w.now + limit; ; w.runFor(50 * ms) {
		what := lacking()
		if what == "" {
			return
		}
		if w.now >= end {
			w.logf("state: %+v", w.oracle.reference.Stats())
			for _, c := range w.oracle.reference.Consumers()() {
				w.logf("position: %+v", c)
			}
			for i, e := range w.edges {
				w.logf("edge %d: %+v", i, e.core.Stats(e.proc.Now()))
			}
			w.failf("no progress in %v: %s", limit, what)
		}
	}
}

// finish heals everything, and requires that every write, consumer and replica finishes.
func (w *World) finish() { w.cluster.finish() }

func (w *World) finishGroup() {
	checkComebacks := w.watchComebacks()
	w.await(healLimit, func() string {
		checkComebacks()
		if what := cmp.Or(w.resizing(), w.ward.lacking()); what != "" {
			return what
		}
		for _, v := range w.moves {
			if what := v.lacking(); what != "" {
				return what
			}
		}
		for _, m := range w.machines {
			if what := m.lacking(); what != "" {
				return what
			}
		}
		for _, d := range w.devices {
			if what := d.lacking(); what != "" {
				return what
			}
		}
		for _, c := range w.mqtt {
			if what := c.lacking(); what != "" {
				return what
			}
		}
		if w.prober != nil && w.prober.lacking() != "" {
			return w.prober.lacking()
		}
		return ""
	})
	if w.ward != nil {
		w.ward.closed = true
	}
	w.finishMQTT()
	w.finishReading()
	w.finishListening()
	w.controlRoom.finish()
	w.closeMQTT(func(c *mqttClient) bool { return c.latest != nil })
	w.kafka.finish()
	for _, m := range w.machines {
		w.auditReplica(m)
		m.tally()
	}
	for _, e := range w.edges {
		e.tally()
	}
	w.oracle.finish()
}
