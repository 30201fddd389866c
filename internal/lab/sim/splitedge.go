package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A family is one run of an edge that began with one group. It remembers no split, and so must learn each again from its parent.
type family struct {
	groups.Growth
	hosts []*edgeHost // the first has the doors
}

func (e *edgeHost) startFamily() {
	f := &family{hosts: []*edgeHost{e}}
	f.Growth = groups.Growth{Map: &wire.Map{Roots: 1}, Open: func(m *wire.Map) (groups.Child, error) {
		made := m.SplitOf(m.Count() - 1)
		child := e.coreIn(e.w.cluster.groups[made.Parent].casts[made.Lineup.Number].split.child)
		child.family, child.saved, f.hosts = f, uplink.Lineups{Current: made.Lineup}, append(f.hosts, child)
		child.startIn(e.proc)
		return childEdge{child}, nil
	}}
	e.family = f
}

// newChildEdge returns the core that an edge will have for a planned group. It runs only once that edge has heard of the plan.
func newChildEdge(g *World) *edgeHost {
	e := &edgeHost{w: g, group: g.plan.Group, family: new(family)}
	e.startIn(&process{w: g, dead: true})
	return e
}

func (e *edgeHost) learnSplits(f wire.Frame) {
	var m wire.Splits
	err := m.Decode(f.Body())
	if err == nil {
		err = e.family.Learn(e.w.index, m)
	}
	if err != nil {
		e.w.failf("an edge cannot follow a split: %v", err)
	}
}

// A childEdge implements groups.Child.
type childEdge struct{ *edgeHost }

func (e childEdge) Serve(m *wire.Map) {
	for _, member := range e.family.hosts {
		member.core.LearnMap(m)
	}
	parent := m.SplitOf(e.w.index).Parent
	moved := e.coreIn(e.w.cluster.groups[parent]).core.Divide(e.proc.Now(), e.core)
	if d := &e.family.hosts[0].desk; d.Desk != nil {
		d.byGroup = append(d.byGroup, d.byGroup[parent].Divide(e.core, moved, func() {}))
	}
	s := e.core.Stats(e.proc.Now())
	e.w.count("split: connection handed over", uint64(s.Connections))
	e.w.count("split: requests handed over", uint64(min(1, s.PendingBytes)))
}

func (e childEdge) Discard() {
	e.family.hosts = slices.DeleteFunc(slices.Clone(e.family.hosts), func(member *edgeHost) bool { return member == e.edgeHost })
	e.severAll()
	e.proc = &process{w: e.w, dead: true}
}

// homeOf returns the core that serves a client which comes to the edge now.
func (e *edgeHost) homeOf(id *edge.Identity) *edge.Core {
	core := e.core
	for heir := core.Heir(id); heir != nil; heir = core.Heir(id) {
		core = heir
	}
	return core
}

// follow hands a connection to the core that is to take its next request, as hub.Seat does, and returns that.
func follow(now time.Duration, conn *edge.Conn) *edge.Core {
	for heir := conn.Heir(); heir != nil; heir = conn.Heir() {
		conn.MoveTo(now, heir)
	}
	return conn.Core()
}

// hostRead returns the edge's core for the group that the connection reads. A gateway reads the first, whichever it writes to.
func (c *connection) hostRead() *edgeHost {
	if len(c.identity.Follow) > 0 {
		return c.edge.coreIn(c.w.cluster.first())
	}
	return c.edge
}

// askAsGuest takes another group's gateway's request about its position on commands to the first group, as a door does.
func (c *connection) askAsGuest(f wire.Frame) {
	first, now := c.hostRead().core, c.hostRead().proc.Now()
	if c.guest == nil {
		if c.guest, _ = first.Open(now, c.identity, edge.GuestTerms, c); c.guest == nil {
			c.reset()
			return
		}
		c.watchGuest(c.hostRead().proc)
	}
	first.Frame(now, c.guest, f, c)
	c.hostRead().flush()
}

func (c *connection) watchGuest(run *process) {
	if c.ended {
		c.guest.Core().Closed(run.Now(), c.guest)
	} else {
		run.after(20*ms, func() { c.watchGuest(run) })
	}
}
