package mqttdoor

import (
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/mqttlease"
	"corvale.example/harrowgate/internal/proto/wire"
)

// resignPatience is how long an edge that stops waits for the cluster to take back its lease. Otherwise that runs out by itself.
const resignPatience = time.Second

func newLease() uint64 { return rand.Uint64() | 1 }

func (h *home) newKeeper() *mqttlease.Keeper {
	return mqttlease.New(mqttlease.Config{
		Lease: h.door.lease,
		Lapsed: func(group *edge.Core, below wire.SessionID) {
			h.hub.Workers.Go(func() { h.door.lapsed(group, below) })
		},
		Refused: func(name string) {
			h.hub.Sparse.WarnAbout(name, "MQTT: a will was not stored, since it would pass a limit", "credential", name)
		},
	})
}

func (d *Door) lapsed(group *edge.Core, below wire.SessionID) {
	for _, c := range d.allClients() {
		if c.watched.Load() && c.isOf(group) {
			c.post(func(now time.Duration) { c.logic.Lapsed(now, below) })
		}
	}
}

// isOf reports whether the client's session is in a core's group. An idle client that a split has moved is still at the parent's core.
func (c *client) isOf(core *edge.Core) bool {
	if c.identity.Role != edge.Gateway {
		return c.core() == core
	}
	return c.door.groups.Now().Home(&c.identity) == core.Group().Index
}

// keepLease looks at the home's group and at those that have split from it, and runs the keeper there. It reports whether the keeper is busy.
func (h *home) keepLease() (busy bool) {
	layout := h.door.groups.Now()
	for origin, g := range layout.Set {
		for origin >= len(h.door.homes) {
			origin = layout.Map.SplitOf(origin).Parent
		}
		if &h.door.homes[origin] == h {
			now := g.Hub.Lock()
			h.learn(g.Hub.Core, now)
			busy = h.keeper.Tick(now, g.Hub.Core) || busy
			g.Hub.Unlock()
		}
	}
	return busy
}

func (d *Door) stopKeepers() {
	for i := range d.homes {
		d.homes[i].keeper.Stop()
	}
}

// Resign tells the cluster that all this edge's connections are ending. The edge's links must run until it returns.
func (d *Door) Resign() {
	d.stopKeepers()
	deadline := time.Now().Add(resignPatience)
	for i := range d.homes {
		for d.homes[i].keepLease() && time.Now().Before(deadline) {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// reportEnd is called with the hub and c locked.
func (c *client) reportEnd() {
	if ended := c.logic.Unreported(); ended != nil {
		c.home.keeper.Report(c.core(), ended, c.logic.Session() != 0)
	}
}
