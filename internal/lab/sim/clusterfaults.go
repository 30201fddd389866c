package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// clusterFaults are those that concern several groups at once. Each group also has faults of its own.
var clusterFaults = []struct {
	name   string
	inject func(*cluster)
}{
	{"host crash", func(c *cluster) { c.onHost(func(m *machine) { m.w.bounce(m, func(*machine) {}) }) }},
	{"host pause", func(c *cluster) { c.onHost(func(m *machine) { m.w.pause(m.process) }) }},
	{"host cut off", func(c *cluster) {
		c.onHost(func(m *machine) {
			m.w.isolate(m.index)
			m.w.self.after(m.w.while(), func() { m.w.isolate() })
		})
	}},
	{"power cut in every group", func(c *cluster) {
		for _, g := range c.groups {
			g.crashAll()
		}
	}},
	{"one group down", func(c *cluster) {
		g := pick(c.first().rand, c.groups...)
		g.stopFor(2 * g.while())
	}},
	{"edge crash in every group", (*cluster).crashEdge},
	{"gateway at the wrong group", (*cluster).misroute},
	{"limit in the directory", (*cluster).changeLimit},
	{"edges added at once", (*cluster).addEdges},
	{"edge removed", (*cluster).removeEdge},
	{"revocation in one group", (*cluster).revokeSomewhere},
}

func (c *cluster) misbehave() {
	w := c.first()
	if w.healed {
		return
	}
	f := pick(w.rand, clusterFaults...)
	w.logf("fault: %s", f.name)
	w.count("fault: "+f.name, 1)
	f.inject(c)
	w.self.after(w.upTo(3*w.plan.FaultEvery), c.misbehave)
}

// onHost does the same to each replica of one host.
func (c *cluster) onHost(harm func(*machine)) {
	host := c.first().victim().index
	for _, g := range c.groups {
		if host < len(g.machines) {
			harm(g.machines[host])
		}
	}
}

// stopFor takes the power from a whole group.
func (w *World) stopFor(d time.Duration) {
	for _, m := range w.machines {
		m.crash(true)
		w.self.after(d, m.start)
	}
}

// crashEdge ends all the cores of one edge.
func (c *cluster) crashEdge() {
	w := c.first()
	index, down := w.rand.IntN(len(w.edges)), w.while()/2
	for _, g := range c.groups {
		if e := g.edges[index]; !e.proc.dead {
			e.crash()
			g.self.after(down, e.start)
		}
	}
}

// misroute stands for a door that leads a gateway to another group's core, and for an edge that
// sends a group the registration of another's gateway. Neither may get an answer.
func (c *cluster) misroute() {
	w := c.first()
	own := pick(w.rand, c.groups...)
	wrong := pick(w.rand, slices.DeleteFunc(slices.Clone(c.groups), func(g *World) bool { return g == own })...)
	name, e := pick(w.rand, own.oracle.credentials...).name, pick(w.rand, wrong.edges...)
	e.proc.run(func() {
		id := edge.Identity{Name: name, Role: edge.Gateway, Speaks: wire.LatestFormat}
		if _, refusal := e.core.Open(e.proc.Now(), id, edge.StreamTerms, nil); refusal == nil {
			wrong.failf("an edge greeted %s, which belongs to group %d", name, own.index)
		}
		wrong.count("edge: refused another group's gateway", 1)
	})
	if w.Paths["groups: crossed edge"] > 0 {
		return // one for a run, since each is a whole edge more
	}
	w.count("groups: crossed edge", 1)
	crossed := &edgeHost{w: wrong, group: own.plan.Group}
	crossed.start()
	crossed.proc.every(200*ms, func() {
		if wrong.healed {
			crossed.crash()
			return
		}
		var conn *connection
		conn = wrong.connectTo(crossed, crossed.proc, edge.Identity{Name: name, Role: edge.Gateway, Speaks: wire.LatestFormat}, func(f wire.Frame) {
			if f.Type() == wire.TypeGreeting {
				conn.send((&wire.Submit{Nonce: wire.Nonce{1}, Since: wrong.oracle.lastRecord(), Window: 1}).Append(nil))
			}
		}, func() {})
	})
}
