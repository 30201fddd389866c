package datagrams

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The two desks have different locks, so the parent's must not touch a request that has moved.
func TestOnlyTheChildsDeskHoldsARequestThatASplitHasMoved(t *testing.T) {
	m := (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 1})
	name := "meter"
	for wire.Owner(m, name) != 1 {
		name += "x"
	}
	for _, age := range []time.Duration{0, heldAfter} {
		b := newRationedBench(t, 1000)
		g := b.gateway(name)
		g.arrive(g.seal(write(name, 1)))
		g.pass(age)

		child := edge.New(edge.Config{Replicas: 1, Group: wire.Group{Index: 1, Count: 1}, Map: m})
		g.core.LearnMap(m)
		heir := g.desk.Divide(child, g.core.Divide(g.now, child), func() {})
		g.pass(lateHeldAfter)
		g.expect("from the parent", "")
		heir.Tick(g.now, g.unix())
		if b.desk = heir; len(b.replies()) != 1 {
			t.Errorf("the child says nothing of a request that had waited %v", age)
		}
	}
}
