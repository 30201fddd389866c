package hub

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

type seated struct {
	Seat
	identity edge.Identity
	conn     *edge.Conn
}

func (*seated) Close(*wire.Error) {}

func TestASeatFollowsItsGatewayToAHubWithALockOfItsOwn(t *testing.T) {
	log, m := slog.New(slog.DiscardHandler), &wire.Map{Roots: 1}
	hubs := []*Hub{New(edge.Config{Replicas: 3}, log)}
	state := wire.State{Format: wire.OldestFormat, View: 1, Commit: 2, Serving: true, Primary: true, Replicas: 3}
	if err := hubs[0].Core.Uplink.Frame(hubs[0].now(), 0, state.Append(nil)); err != nil {
		t.Fatal(err)
	}
	clients := make([]seated, 64)
	for i := range clients {
		c := &clients[i]
		c.identity = edge.Identity{Name: fmt.Sprint("meter-", i), Role: edge.Gateway}
		if c.Place(hubs[0], &c.identity); i%2 == 0 { // the others have yet to be admitted
			if c.conn, _ = c.Open(0, edge.StreamTerms, c); c.conn == nil {
				t.Fatal("a gateway was refused")
			}
		}
	}
	for _, parent := range []int{0, 1, 0} {
		m = m.With(wire.GroupSplit{Parent: parent, At: 2})
		old := hubs[parent]
		child := old.NewChild(edge.Config{Replicas: 3, Group: wire.Group{Index: len(hubs), Count: 1}, Map: m}, log)
		old.Divide(child, func(now time.Duration) {
			old.Core.LearnMap(m)
			old.Core.Divide(now, child.Core)
		})
		hubs = append(hubs, child)
	}
	for i := range clients {
		c := &clients[i]
		h, _ := c.Lock()
		if owner := wire.Owner(m, c.identity.Name); h != hubs[owner] || !c.IsAt(h) || c.conn != nil && c.conn.Core() != h.Core {
			t.Errorf("%s is of group %d, and is served by group %d", c.identity.Name, owner, h.Core.Group().Index)
		}
		for group, other := range hubs {
			if free := other.mu.TryLock(); free == (other == h) {
				t.Fatalf("while group %d serves, the lock of group %d is free: %v", h.Core.Group().Index, group, free)
			} else if free {
				other.mu.Unlock()
			}
		}
		h.Unlock()
	}
}
