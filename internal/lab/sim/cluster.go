package sim

import (
	"fmt"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A cluster is all the groups of one run. Each group is a World, with its own replicas, gateways,
// faults and oracle. They share the timeline, the random numbers and the machines:
// the edgeHosts with one index are the cores of one edge, and the replicas with one index are on one host.
// A split adds a World: see split.go.
type cluster struct {
	groups   []*World
	couriers couriers
	billing  *billing    // nil unless groups are split
	kafka    *kafkaHeirs // likewise, and only in focused runs
	archive  *archive    // nil in most runs
	orders   orders
	emptying bool      // see features
	owners   *wire.Map // with every fork that is committed; nil until a split is planned
}

// link makes the groups that have been added carry the directory to each other.
func (c *cluster) link() {
	c.couriers, c.orders = couriers{}, orders{edges: map[string]string{}, retired: map[string]bool{}, revoked: map[string]uint64{}}
	for _, g := range c.groups {
		g.startCouriers()
	}
}

func (c *cluster) first() *World { return c.groups[0] }

// several reports whether the groups know of each other. A story may also run unrelated groups side by side.
func (c *cluster) several() bool { return len(c.groups) > 1 && c.first().plan.Group.Several() }

// home returns the group to which an edge's door leads a gateway.
func (c *cluster) home(id *edge.Identity) *World {
	return c.groups[make(groups.Set, len(c.groups)).Home(id)]
}

// addGroup starts another group.
func (w *World) addGroup(p plan) *World {
	g := newWorld(w.rand, p, w.trace)
	g.timeline, g.Paths, g.cluster, g.index = w.timeline, w.Paths, w.cluster, len(w.cluster.groups)
	w.cluster.groups = append(w.cluster.groups, g)
	g.start()
	return g
}

// joinCluster makes a plan that of one of several groups.
func (p *plan) joinCluster(index, count int) { p.Group = wire.Group{Index: index, Count: count} }

// addOtherGroups draws and starts the rest of the first group's cluster, and the faults of each and of all.
func (w *World) addOtherGroups() {
	for index := 1; index < w.plan.Group.Count; index++ {
		p := drawPlan(w.rand)
		p.UpgradeBy, p.Length, p.Edges, p.VSR.FenceAfter = 0, w.plan.Length, w.plan.Edges, w.plan.VSR.FenceAfter
		p.joinCluster(index, w.plan.Group.Count)
		w.logf("plan of group %d %+v", index, p)
		g := w.addGroup(p)
		g.self.after(300*ms, g.misbehave)
		g.loseSitesOften()
	}
	w.cluster.link()
	w.self.after(300*ms, w.cluster.misbehave)
}

// gatewayName returns a name that belongs to this group.
func (w *World) gatewayName(base string) string {
	g, name := w.plan.Group, base
	for try := 0; wire.GroupOf(name, g.Count) != g.Index; try++ {
		name = fmt.Sprint(base, "-", try)
	}
	return name
}

// door returns the core of the same edge that greets a client. A consumer names the group that it reads, which is e's.
func (e *edgeHost) door(id *edge.Identity) *edgeHost {
	c := e.w.cluster
	if !c.several() || id.Role != edge.Gateway {
		return e
	}
	return e.coreIn(c.home(id))
}

// coreIn returns the same edge's core for another group.
func (e *edgeHost) coreIn(g *World) *edgeHost {
	for i, own := range e.w.edges {
		if own == e {
			return g.edges[i]
		}
	}
	return e // a story's edge, which has one core
}

// finish heals everything, and requires that every write, consumer and replica of every group finishes.
func (c *cluster) finish() {
	for _, g := range c.groups {
		g.heal()
	}
	c.awaitSplits()
	c.awaitShared() // a revocation that arrives makes more work
	for _, g := range c.groups {
		g.finishGroup()
	}
	if crew := c.first().crew; crew != nil {
		crew.finish()
	}
	if c.kafka != nil {
		c.kafka.finish()
	}
	if c.billing != nil {
		c.billing.finish()
	}
	if c.several() {
		c.auditOwners()
	}
	if c.couriers != nil {
		c.awaitShared()
		c.auditDirectory()
	}
}

func (c *cluster) awaitShared() {
	if c.couriers != nil {
		c.first().await(healLimit, c.unshared)
	}
}

// auditOwners requires that only the group which owns a gateway has ever given it a session.
func (c *cluster) auditOwners() {
	for _, g := range c.groups {
		for _, cred := range g.oracle.credentials {
			owner := c.home(&edge.Identity{Name: cred.name, Role: edge.Gateway})
			for _, other := range c.groups {
				known := other.oracle.reference.Inspect(cred.name)
				if other != owner && (known.Live != nil || len(known.Receipts) > 0) {
					other.failf("%s belongs to group %d, and has had a session here", cred.name, owner.index)
				}
			}
		}
	}
	c.first().count("groups: audited together", 1)
}
