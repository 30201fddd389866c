package sim

import (
	"slices"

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
	e.coreIn(e.w.cluster.groups[m.SplitOf(e.w.index).Parent]).core.Divide(e.proc.Now(), e.core)
	s := e.core.Stats(e.proc.Now())
	e.w.count("split: connection handed over", uint64(s.Connections))
	e.w.count("split: requests handed over", uint64(min(1, s.PendingBytes)))
}

func (e childEdge) Discard() {
	e.family.hosts = slices.DeleteFunc(slices.Clone(e.family.hosts), func(member *edgeHost) bool { return member == e.edgeHost })
	e.severAll()
	e.proc = &process{w: e.w, dead: true}
}

// askAsGuest takes a moved gateway's request about its position on commands to the first group, as a door does.
func (c *connection) askAsGuest(f wire.Frame) {
	first, now := c.edge.core, c.server.Now()
	if c.guest == nil {
		if c.guest, _ = first.Open(now, c.identity, edge.GuestTerms, c); c.guest == nil {
			c.reset()
			return
		}
		c.server.after(0, c.watchGuest)
	}
	first.Frame(now, c.guest, f, c)
}

func (c *connection) watchGuest() {
	if c.ended {
		c.edge.core.Closed(c.server.Now(), c.guest)
	} else {
		c.server.after(20*ms, c.watchGuest)
	}
}
