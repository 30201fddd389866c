package mqttdoor

import (
	"log/slog"
	"testing"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAMovedClientGoesByItsNewGroupsClockOnceThatIsKnown(t *testing.T) {
	const date, year = 1_900_000_000_000, 365 * 24 * 3600_000
	m, log := (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 1}), slog.New(slog.DiscardHandler)
	parent := hub.New(edge.Config{Replicas: 3}, log)
	child := parent.NewChild(edge.Config{Replicas: 3, Group: wire.Group{Index: 1, Count: 1}, Map: m}, log)
	d := New(groups.NewLive(groups.Set{{Hub: parent}}, nil), mqttconn.Leniency{})
	d.groups.Grow(groups.Group{Hub: child}, m)
	c := &client{door: d, home: &d.homes[0]}
	c.seat.Place(child, &c.identity)
	for years, h := range []*hub.Hub{parent, child} {
		state := wire.State{Format: wire.OldestFormat, View: 1, Commit: 2, Serving: true, Primary: true, Replicas: 3, Clock: date + uint64(years)*year + year/2}
		if err := h.Core.Uplink.Frame(0, 0, state.Append(nil)); err != nil {
			t.Fatal(err)
		}
		c.home.learn(h.Core, 0)
		if got := c.expiryClock(d.now()); (got-date)/year != uint64(years) {
			t.Errorf("once group %d has told its time, %d, the client goes by %d", years, state.Clock, got)
		}
	}
}

func TestAnIdleClientThatASplitHasMovedLapsesWithItsNewGroup(t *testing.T) {
	m, log := (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 1}), slog.New(slog.DiscardHandler)
	parent := hub.New(edge.Config{Replicas: 3}, log)
	child := parent.NewChild(edge.Config{Replicas: 3, Group: wire.Group{Index: 1, Count: 1}, Map: m}, log)
	d := New(groups.NewLive(groups.Set{{Hub: parent}}, nil), mqttconn.Leniency{})
	d.groups.Grow(groups.Group{Hub: child}, m)
	c := &client{door: d, identity: edge.Identity{Name: "meter", Role: edge.Gateway}}
	for wire.Owner(m, c.identity.Name) == 0 {
		c.identity.Name += "x"
	}
	if c.seat.Place(parent, &c.identity); c.isOf(parent.Core) || !c.isOf(child.Core) {
		t.Error("the end of the edge's lease in the old group would end its connection, and in the new group would not")
	}
}
