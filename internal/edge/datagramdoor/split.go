package datagramdoor

import (
	"slices"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A layout is a door's counters between two splits. It never changes.
type layout struct {
	counters []*counter // by group
	owners   *wire.Map
}

// SetMap says which group owns each gateway. It must come before Run if any of the door's hubs is of a split's child.
func (d *Door) SetMap(m *wire.Map) { d.layout.Store(&layout{d.counters(), m}) }

func (d *Door) counters() []*counter { return d.layout.Load().counters }

func (d *Door) newCounter(h *hub.Hub) *counter {
	c := &counter{door: d, hub: h}
	c.patience.Store(int64(wire.MaxPatience))
	return c
}

// Divide adds the child of a map's last split, given what edge.Core.Divide has returned. The parent's hub and the child's are locked.
func (d *Door) Divide(child *hub.Hub, m *wire.Map, moved []edge.Asker) {
	before, c := d.counters(), d.newCounter(child)
	parent := before[m.SplitOf(len(before)).Parent]
	c.desk, parent.generation = parent.desk.Divide(child.Core, moved, func() { child.Flush(c) }), m.Count()
	d.layout.Store(&layout{append(slices.Clip(before), c), m})
}

// serveOne gives an arrival to its group's counter.
func (d *Door) serveOne(a *datagrams.Arrival) {
	l := d.layout.Load()
	l.counters[a.Group(l.owners)].serve(len(l.counters), []*datagrams.Arrival{a})
}
