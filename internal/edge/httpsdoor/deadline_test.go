package httpsdoor

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestACallerThatASplitHasMovedGoesByItsNewGroupsClock(t *testing.T) {
	const date, jump = 1_900_000_000_000, 1 << 40
	m, log := (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 1}), slog.New(slog.DiscardHandler)
	parent := hub.New(edge.Config{Replicas: 3}, log)
	child := parent.NewChild(edge.Config{Replicas: 3, Group: wire.Group{Index: 1, Count: 1}, Map: m}, log)
	c := &call{caller: &caller{hub: parent, identity: edge.Identity{Role: edge.Gateway}}}
	for i := 0; c.identity.Name == "" || wire.Owner(m, c.identity.Name) == 0; i++ {
		c.identity.Name = fmt.Sprint("meter-", i)
	}
	parent.Core.LearnMap(m)
	c.seat.Place(parent, &c.identity)
	parent.Divide(child, func(now time.Duration) { parent.Core.Divide(now, child.Core) })
	for h, jumped := range map[*hub.Hub]uint64{parent: jump, child: 0} {
		state := wire.State{Format: wire.OldestFormat, View: 1, Commit: 2, Serving: true, Primary: true, Replicas: 3, Clock: date + jumped, Lead: int64(jumped), Skipped: jumped}
		if err := h.Core.Uplink.Frame(0, 0, state.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	if now, lead, _ := c.clusterTime(); lead != 0 || now.UnixMilli() < date {
		t.Errorf("at %v its deadlines are set %d ms ahead", now, lead)
	}
}
