package groups

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnEdgeDoubtsASalvagedGroupUntilNoOtherCanKnowMore(t *testing.T) {
	count, roots := 3, &wire.Map{Roots: 3}
	d := NewDoubts(count, func() int { return count })
	d.HearPrimary(0, wire.Splits{})
	d.HearPrimary(1, wire.Splits{})
	if d.Doubt(1) == nil || d.Doubt(2) != nil {
		t.Errorf("with group 2 unheard, group 1 has %v, and group 2 %v", d.Doubt(1), d.Doubt(2))
	}
	d.HearPrimary(2, wire.Splits{})
	d.HearPrimary(0, wire.Splits{Map: roots.With(wire.GroupSplit{Parent: 1}), Planned: true})
	if !errors.Is(d.Doubt(1), config.LostPlanError(1)) || d.Doubt(2) != nil {
		t.Errorf("with a plan for group 1, that has %v, and group 2 %v", d.Doubt(1), d.Doubt(2))
	}
	if count++; d.Doubt(1) != nil {
		t.Errorf("once the edge has the child: %v", d.Doubt(1))
	}
}

func TestAChildWhoseSplitWasCalledOffIsNotTakenForALostOne(t *testing.T) {
	d := NewDoubts(2, func() int { return 2 })
	if d.CheckLost(1, 3) == nil {
		t.Error("a child is believed before its parent has been heard")
	}
	if d.HearPrimary(1, wire.Splits{Map: &wire.Map{Roots: 2}, Given: 2}); d.CheckLost(1, 2) == nil || d.CheckLost(1, 3) != nil {
		t.Errorf("lineup 2, which was given out, has %v, and lineup 3 %v", d.CheckLost(1, 2), d.CheckLost(1, 3))
	}
}
