package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
	"corvale.example/harrowgate/internal/replica/moving"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A cast is the machines of one lineup. Those with one index share a host, and so its partitions.
// World.machines are those of the lineup that the committed log has now.
type cast struct {
	plan     lineup.Plan
	machines []*machine
	parent   *cast
	heir     *cast  // once a fork has ended it,
	forkedAt vsr.Op // at this op

	split *split // if it is to be another group

	unwanted  bool   // an operator is calling it off,
	calledOff bool   // and the log has that
	proposed  func() // if set, is called when its fork is first proposed
}

func (c *cast) frame() wire.Lineup {
	return wire.Lineup{Number: uint16(c.plan.Number), Size: uint8(len(c.machines)), Begun: true}
}

// peers returns the machines of its lineup.
func (m *machine) peers() []*machine {
	if m.cast == nil {
		return m.w.machines
	}
	return m.cast.machines
}

func (m *machine) size() int {
	if m.cast == nil {
		return m.w.plan.Replicas
	}
	return m.cast.plan.Size
}

func (m *machine) lineupNumber() vsr.Lineup {
	if m.cast == nil {
		return 0
	}
	return m.cast.plan.Number
}

// superseded reports whether the machine's log goes on where the group's does not.
func (m *machine) superseded() bool { return m.abandoned || m.cast != nil && m.cast.heir != nil }

// machinesOf returns those of a lineup.
func (w *World) machinesOf(number uint16) []*machine {
	if len(w.casts) == 0 {
		return w.machines
	}
	return w.casts[number].machines
}

// resizeOften keeps resizing the group until the faults end, and calls some resizes off.
func (w *World) resizeOften() {
	// These faults hold on to the group's disks or its size.
	w.plan.Faults = slices.DeleteFunc(slices.Clone(w.plan.Faults), func(name string) bool {
		return name == "wrong size" || name == "backup of every disk" || name == "salvage"
	})
	w.self.every(700*ms, func() {
		if !w.mayFork() || w.resizing() != "" || w.chance(0.3) {
			return
		}
		c := w.startResize(pick(w.rand, 3, 5, otherSize(w.plan.Replicas), otherSize(w.plan.Replicas)))
		if w.chance(0.25) {
			w.self.after(w.upTo(2*w.while()), func() { c.unwanted = true })
		}
		if len(w.plan.Faults) > 0 {
			w.self.after(w.while(), func() { w.harass(c) })
		}
	})
}

// mayFork reports whether an operator may ask for a resize or a split now. The commands refuse until an upgrade has reached format 5.
func (w *World) mayFork() bool {
	return !w.healed && w.now >= 300*ms && w.oracle.reference.Admission().Format >= wire.Format5
}

// startResize plans a lineup, and starts its machines.
func (w *World) startResize(size int) *cast {
	c := w.newCast(size)
	w.self.after(0, func() { w.orderResize(c) })
	w.self.after(0, func() { w.dismissParent(c) })
	return c
}

func (w *World) newCast(size int) *cast {
	if len(w.casts) == 0 {
		w.casts = []*cast{{plan: lineup.Plan{Size: len(w.machines)}, machines: w.machines}}
		for _, m := range w.machines {
			m.cast = w.casts[0]
		}
	}
	c := &cast{plan: lineup.Plan{Number: vsr.Lineup(len(w.casts)), Size: size}, parent: w.machines[0].cast}
	w.logf("lineup %d of %d replicas is planned", c.plan.Number, size)
	if w.plan.UpgradeBy > 0 {
		w.count("lineup: planned after an upgrade", 1)
	}
	w.casts = append(w.casts, c)
	for index := range size {
		c.machines = append(c.machines, w.newSuccessor(c, index))
	}
	for _, m := range c.machines {
		w.self.after(w.upTo(100*ms), m.start)
	}
	return c
}

func (w *World) newSuccessor(c *cast, index int) *machine {
	m := &machine{w: w, index: index, fs: vfs.NewMem(w.rand.Uint64()), process: &process{w: w, dead: true}, format: wire.LatestFormat, synced: map[uint64]bool{}}
	f := &following{m: m, speed: 1, sources: func() []*machine { return c.parent.machines }, reached: func() {}}
	f.goal = func(t *task) moving.Goal {
		return &moving.Fork{
			Lineup: c.plan.Number, Index: index, Size: c.plan.Size,
			DialPeer: func(_ context.Context, i int) (net.Conn, error) { return f.dial(t, c.machines[i]) },
		}
	}
	m.cast, m.following = c, f
	return m
}

// orderResize repeats the operator's command until the log has decided the lineup's fate. Late copies come after that.
func (w *World) orderResize(c *cast) {
	s := w.oracle.reference.Lineups()
	switch number := c.plan.Number; {
	case s.Given >= number && s.Next.Number != number:
		w.command(broker.AppendPlan(nil, c.plan))
		return
	case c.unwanted:
		w.command(broker.AppendCallOff(nil, number))
	case s.Given < number:
		w.command(broker.AppendPlan(nil, c.plan))
	}
	w.self.after(w.upTo(200*ms), func() { w.orderResize(c) })
}

// dismissParent retires each old replica that is reached by a new one which says that it may go.
func (w *World) dismissParent(c *cast) {
	left := 0
	for _, old := range c.parent.machines {
		from := pick(w.rand, c.machines...)
		if !old.dead && !old.paused && !from.dead && !from.paused && w.joined(old.index, from.index) && from.node.Succession().Established() {
			holders := 0
			for _, m := range c.machines {
				if w.resizedTo(c) && m.synced[w.oracle.log[c.parent.forkedAt].sum] {
					holders++
				}
			}
			if holders <= c.plan.Size/2 {
				w.failf("P1: an old replica retires when only %d new ones have stored an entry after the fork", holders)
			}
			w.count("resize: old replica retired", 1)
			old.retired = true
			old.crash(false)
		}
		if !old.retired {
			left++
		}
	}
	if left > 0 && slices.ContainsFunc(c.machines, func(m *machine) bool { return !m.retired }) {
		w.self.after(w.upTo(100*ms), func() { w.dismissParent(c) })
	}
}

// harass gives faults to the side of a resize that the ordinary ones miss: first the new replicas, and then the old.
func (w *World) harass(c *cast) {
	if w.healed || c != w.casts[len(w.casts)-1] {
		return
	}
	m := pick(w.rand, c.machines...)
	if w.keepCopies(m); c.parent.heir != nil {
		m = pick(w.rand, c.parent.machines...)
	}
	w.hit(m)
	w.self.after(w.upTo(6*w.plan.FaultEvery+w.while()), func() { w.harass(c) })
}

func (w *World) hit(m *machine) {
	switch w.rand.IntN(6) {
	case 0:
		w.spoil(m, w.wipe)
	case 1:
		w.spoil(m, w.rollBack)
	case 2:
		w.pause(m.process)
	case 3:
		if !m.dead {
			m.sabotaged = true
			m.fs.HaltAfter(w.rand.IntN(12))
		}
	default:
		w.bounce(m, func(*machine) {})
	}
}

// hearOffer aims faults, and the calling off, at the moment when a fork is proposed.
func (m *machine) hearOffer(index int, offer lineup.Offer) error {
	w := m.w
	err := m.node.Succession().HearOffer(index, offer)
	if c := w.casts[offer.Lineup]; err == nil && c.proposed != nil {
		w.self.after(0, c.proposed)
		c.proposed = nil
	} else if err == nil && !w.healed && len(w.plan.Faults) > 0 && w.chance(0.3) {
		w.self.after(w.upTo(4*w.plan.Peers.Delay), func() {
			c.unwanted = c.unwanted || w.chance(0.1)
			w.hit(pick(w.rand, m, pick(w.rand, m.peers()...), pick(w.rand, c.machines...), pick(w.rand, c.machines...)))
		})
	}
	return err
}

// followFork makes a new lineup the world's, if the entry that has just been committed is its fork.
func (o *oracle) followFork(e vsr.Entry) {
	w, s := o.w, o.reference.Lineups()
	if len(w.casts) == 0 {
		return
	}
	old := w.machines[0].cast
	if e.View.Lineup() != old.plan.Number {
		w.failf("P1: op %d of lineup %d was applied after the fork that began lineup %d", e.Op, e.View.Lineup(), old.plan.Number)
	}
	if c := w.casts[s.Current.Number]; c != old {
		if c.calledOff || c.parent != old {
			w.failf("lineup %d takes over at op %d, though it was called off or has had its turn", c.plan.Number, e.Op)
		}
		w.logf("lineup %d takes over after op %d", c.plan.Number, e.Op)
		w.count(fmt.Sprintf("resize: from %d to %d", old.plan.Size, c.plan.Size), 1)
		if !w.healed {
			w.count("resize: fork under faults", 1)
		}
		old.heir, old.forkedAt, w.machines, w.plan.Replicas = c, e.Op, c.machines, c.plan.Size
		w.noteWalls()
	} else if c.parent != nil && s.Fork.Op != c.parent.forkedAt {
		w.failf("P9: lineup %d begins again at op %d", c.plan.Number, s.Fork.Op)
	}
	if c := w.casts[s.Given]; s.Given > s.Current.Number && s.Next.Number == 0 && !c.calledOff && c.parent.heir != c {
		c.calledOff = true
		w.count("resize: called off", 1)
	}
}

// leaves reports whether a machine has rightly stopped because its lineup is not wanted, and if so keeps it stopped.
func (m *machine) leaves(err error) bool {
	if !errors.Is(err, moving.ErrCalledOff) || !m.cast.calledOff && m.cast.heir == nil {
		return false
	}
	m.retired = true
	m.crash(false)
	return true
}

// resizing says what the latest resize still waits for, if anything.
func (w *World) resizing() string {
	if len(w.casts) == 0 {
		return ""
	}
	c := w.casts[len(w.casts)-1]
	switch {
	case c.split != nil:
		return c.split.awaited()
	case c.calledOff || w.resizedTo(c):
		return ""
	}
	return c.describe()
}

func (c *cast) describe() string {
	var doing []string
	for _, m := range c.machines {
		if doing = append(doing, m.following.doing); !m.dead {
			doing = append(doing, m.node.Status().Reason)
		}
	}
	return fmt.Sprintf("lineup %d has yet to take over: %q", c.plan.Number, doing)
}

// resizedTo reports whether a lineup has committed an entry.
func (w *World) resizedTo(c *cast) bool {
	return c.parent.heir == c && len(w.oracle.log) > int(c.parent.forkedAt)
}

// lastingReplicas returns how many indexes every lineup of this run has. A reader that names another replica is rightly refused.
func (w *World) lastingReplicas() int {
	if w.resizes {
		return 3
	}
	return w.plan.Replicas
}
