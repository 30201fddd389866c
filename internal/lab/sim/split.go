package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A split is a cast whose machines become those of a new World at its fork. Devices stay in the first World, whose
// edges they go on using, and only their credentials pass to the new World's oracle.
type split struct {
	*cast
	from, child *World
	planned     *wire.Map
	born        func()
}

// mostSplits bounds those of one run.
const mostSplits = 3

// faultsOfReplicas are those that a group which has split from another gets. Devices and edges get theirs in the first group.
var faultsOfReplicas = []string{
	"crash", "crash of all", "crash in a write", "failed sync", "full device", "stalled disk", "slow reads", "wiped disk", "old disk", "bit flip at rest",
	"bit flip in use", "pause", "partition", "choked replica", "narrow link", "starved replica", "handover", "lagging minority", "broken link",
	"stepped clocks", "wrong wall clock", "salvage", "retention limit",
}

// allowSplits takes out of a plan what the oracle cannot follow across a split.
func (p *plan) allowSplits() {
	others := []string{"operator", "revocation", "suspended gateway", "stranded edge", "edge crash", "edge pause",
		"gateway reboot", "gateway silence", "gateway reset", "gateway clone", "old frame", "clock jump", "power cut of every node"}
	p.Faults = slices.DeleteFunc(slices.Clone(p.Faults), func(name string) bool {
		return !slices.Contains(faultsOfReplicas, name) && !slices.Contains(others, name)
	})
	p.Consumers, p.Holders = 0, 0
	if p.DiskBudget < 1<<30 {
		p.Strays = max(p.Strays, 0.02) // so that nearly every write is to a topic that the clerks read
	}
	p.FaultEvery *= 2 // a fork needs all the new replicas and the edges at once
}

// splitOften keeps splitting and resizing groups until the faults end, and calls some splits off. Operators may ask for two at once.
func (c *cluster) splitOften() {
	w := c.first()
	w.self.every(500*ms, func() {
		g := pick(w.rand, c.groups...)
		if !g.mayFork() || g.resizing() != "" || w.chance(0.2) {
			return
		}
		var made *cast
		if len(c.groups) > mostSplits || w.chance(0.15) {
			made = g.startResize(pick(w.rand, 3, 5))
		} else {
			made = g.startSplit(pick(w.rand, 3, 5)).cast
		}
		if w.chance(0.2) {
			w.self.after(w.upTo(2*w.while()), func() { made.unwanted = true })
		}
		if len(w.plan.Faults) > 0 {
			w.self.after(w.while(), func() { g.harass(made) })
		}
	})
}

// startSplit plans a child of so many replicas, and starts them. The gateway with priority stands for one that writes commands.
func (w *World) startSplit(size int) *split {
	c := w.cluster
	if c.owners == nil {
		c.owners = &wire.Map{Roots: 1, Commands: []string{"commands/"}}
		c.link()
	}
	s := &split{cast: w.newCast(size), from: w}
	s.split, s.plan.Splits = s, true
	s.parent = &cast{plan: s.parent.plan, machines: s.parent.machines} // the real one gets no heir
	stay := []wire.Key{wire.KeyOf("gw0"), wire.KeyOf("control")}
	slices.SortFunc(stay, wire.CompareKeys)
	s.planned = c.owners.With(wire.GroupSplit{Parent: w.index, All: c.emptying && w.index == 0, Stay: stay, Lineup: s.frame()})

	p := w.plan
	p.Replicas, p.Gateways, p.Consumers, p.ClockRate, p.Group = size, 0, 0, 0, wire.Group{Index: len(c.groups), Count: 1}
	p.Faults = slices.DeleteFunc(slices.Clone(p.Faults), func(name string) bool { return !slices.Contains(faultsOfReplicas, name) })
	g := newWorld(w.rand, p, w.trace)
	g.timeline, g.Paths, g.cluster, g.index = w.timeline, w.Paths, c, p.Group.Index
	g.machines, g.casts, s.child = s.machines, slices.Clone(w.casts), g
	for range w.edges {
		g.edges = append(g.edges, newChildEdge(g))
	}
	s.born = func() { g.self.after(g.while(), g.misbehave) }
	w.self.after(0, s.order)
	return s
}

func (s *split) forked() bool { return s.parent.heir != nil }

// order repeats the operator's commands until the logs have decided the split's fate. Late copies come after that.
func (s *split) order() {
	w, first := s.from, s.from.cluster.first()
	turn := first.oracle.reference.Splits().Turn
	hasTurn := turn.Version() == s.planned.Version() && turn.SplitOf(s.child.index).Parent == w.index && turn.SplitOf(s.child.index).Lineup == s.frame()
	planIn := func(g *World) { g.command(broker.AppendPlanSplit(nil, g.index, s.planned, 0)) }
	switch {
	case s.forked():
		planIn(first)
		planIn(w)
		w.command(broker.AppendCallOff(nil, s.plan.Number))
		return
	case s.calledOff && hasTurn:
		first.command(broker.AppendEndTurn(nil, w.index, s.plan.Number))
	case s.calledOff: // a copy of its plan may yet take the turn
	case s.unwanted || len(w.cluster.groups) > s.child.index: // another split was quicker
		w.command(broker.AppendCallOff(nil, s.plan.Number))
	case hasTurn:
		planIn(w)
	default:
		if turn.Version() == s.planned.Version() {
			w.count("split: waited for its turn", 1)
		}
		planIn(first)
	}
	w.self.after(w.upTo(200*ms), s.order)
}

// followSplit starts a child's World, if the entry that the oracle has just learned is its fork.
func (o *oracle) followSplit(e vsr.Entry) {
	w, c, lineups := o.w, o.w.cluster, o.reference.Lineups()
	if lineups.Branch.Op != e.Op {
		return
	}
	s := w.casts[lineups.Next.Number].split
	g := s.child
	if s.planned.SplitOf(g.index).All {
		w.count("split: of all gateways", 1)
	}
	if s.calledOff || s.forked() || g.index != len(c.groups) {
		w.failf("group %d begins at op %d, though it was called off or there is one already", g.index, e.Op)
	}
	w.logf("group %d splits off after op %d", g.index, e.Op)
	w.count("split: fork", 1)
	w.count("archive: inherited", uint64(len(o.proved)))
	if w.index != 0 {
		w.count("split: of a child", 1)
	}
	if !w.healed {
		w.count("split: fork under faults", 1)
	}
	s.parent.heir, s.parent.forkedAt = s.cast, e.Op
	c.groups, c.owners = append(c.groups, g), o.reference.Splits().Map
	g.healed, g.oracle = w.healed, o.branch(g)
	g.mqtt, g.expiries.lives, g.controlRoom = w.mqtt, w.expiries.lives, w.controlRoom.inheritedBy(g)
	for _, m := range g.machines {
		m.w = g
	}
	g.noteWalls()
	g.startCouriers()
	s.born()
}

// awaited says what the split still waits for, if anything.
func (s *split) awaited() string {
	switch lineups := s.from.oracle.reference.Lineups(); {
	case s.calledOff:
	case !s.forked() || !s.child.resizedTo(s.cast):
		return s.describe()
	case lineups.Next.Number == s.plan.Number:
		return fmt.Sprintf("group %d has yet to hear that group %d serves", s.from.index, s.child.index)
	}
	return ""
}

// A parentHost is a machine as one of a later lineup sees it.
type parentHost struct {
	moveHost
	theirs vsr.Lineup
}

func (h parentHost) State() moving.State { return moving.StateFor(h.m.node, h.theirs) }

// sourceFor returns the source that a follower reaches at the machine.
func (m *machine) sourceFor(follower *machine) *moving.Source {
	s := m.source
	if follower.cast == nil || follower.cast.split == nil || follower.cast == m.cast {
		return s
	}
	return &moving.Source{Index: s.Index, Replica: parentHost{moveHost{m}, follower.lineupNumber()}, Disk: s.Disk, Clock: s.Clock}
}

// group returns the index that the machine's certificate would have.
func (m *machine) group() int {
	if m.cast != nil && m.cast.split != nil {
		return m.cast.split.child.index
	}
	return m.w.plan.Group.Index
}

// awaitSplits waits until no split can add a group any more.
func (c *cluster) awaitSplits() {
	for i := 0; c.owners != nil && i < len(c.groups); i++ {
		c.groups[i].await(healLimit, c.groups[i].resizing)
	}
}

// addPublishers is startMQTT without subscribers, since after a split a gateway may follow only commands.
func (w *World) addPublishers() {
	for range 3 {
		c := w.addMQTTClient()
		c.qos, c.window, c.eager, c.tags = pick[uint8](w.rand, 2, 2, 1), pick(w.rand, 1, 4, 40), w.chance(0.5), w.chance(0.5)
		w.self.every(pick(w.rand, 30*ms, 100*ms, 300*ms), c.tick)
	}
	for range 2 {
		w.self.every(100*ms, w.addWillClient().comeAndGo)
	}
}

// playSplits is play for a cluster that grows.
func (w *World) playSplits(seed uint64, with features) Result {
	w.plan.allowSplits()
	w.cluster.emptying = with.emptying
	if with.orders || with.mqtt {
		w.plan.Limits.Topics = max(w.plan.Limits.Topics, 64)
	}
	w.guard(func() {
		w.logf("plan %+v", w.plan)
		w.start()
		w.cluster.archive.misbehave()
		if with.mqtt {
			w.addPublishers()
		}
		if with.expiries { // only the valves listen
			w.expiries = expiries{dice: rand.New(rand.NewPCG(seed, 1)), lives: map[*write]*life{}}
		}
		if with.orders {
			w.addControlRoom(seed).work()
		}
		if with.kafka {
			w.cluster.addKafkaHeirs(seed)
		}
		w.cluster.splitOften()
		w.addBilling(pick(w.rand, 0, 2)).work()
		w.self.after(300*ms, w.misbehave)
		w.runFor(w.plan.Length)
		w.finish()
	})
	return w.Result
}
