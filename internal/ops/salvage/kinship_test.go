package salvage

import (
	"math"
	"testing"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
)

func TestALogWithTheClustersOwnIDIsOldOnlyIfItLacksTheSeam(t *testing.T) {
	past := Past{
		Latest: &admin.History{ID: config.ID{1}, Parent: config.ID{2}, Shared: 20, End: 20, Began: 1000},
		Views:  []admin.ViewEnd{{}, {View: 1, Through: 20}, {View: 2, Through: math.MaxUint64}},
	}
	first := func() views.Table { return views.Table{}.Begin(1, 1, 0) }
	for name, c := range map[string]struct {
		old    views.Table
		end    wire.Commit
		shared uint64 // 0 if it is refused
	}{
		"it is behind":        {first(), 15, 15},
		"it is ahead":         {first(), 30, 20},
		"it has another seam": {first().Begin(9, 2, 30), 2000, 20},
		"it has the seam":     {first().Begin(2, 2, 20), 2000, 0},
		"it shares no view":   {views.Table{}.Begin(9, 1, 0), 30, 0},
	} {
		histories, related := historiesFrom([]Past{past}, [16]byte{1}, c.end, func() views.Table { return c.old })
		if related != (c.shared != 0) || related && histories[0].Shared != c.shared {
			t.Errorf("%s: related is %v, through %d", name, related, histories[0].Shared)
		}
	}
}

func TestAnOldLogSharesOnlyTheNumbersOfViewsThatBothHave(t *testing.T) {
	past := Past{
		Latest: &admin.History{ID: config.ID{3}, Parent: config.ID{2}, Shared: 500, End: 500, Began: 1000},
		Views:  []admin.ViewEnd{{}, {View: 1, Through: 10}, {View: 2, Through: 20}, {View: 3, Through: 500}, {View: 4, Through: math.MaxUint64}},
	}
	first := func() views.Table { return views.Table{}.Begin(1, 1, 0) }
	for name, c := range map[string]struct {
		old    views.Table
		end    wire.Commit
		shared uint64 // 0 if it is refused
	}{
		"it went on in a view":   {first().Begin(2, 2, 10), 30, 20},
		"it ends early":          {first().Begin(2, 2, 10), 15, 15},
		"its tail was replaced":  {first(), 15, 10},
		"it replaced the tail":   {first().Begin(2, 2, 10).Begin(9, 3, 17), 30, 17},
		"it is another cluster":  {views.Table{}.Begin(9, 1, 0), 30, 0},
		"it is of a later time":  {first(), 2000, 0},
		"it is older than views": {views.Table{}, 30, 0},
	} {
		histories, related := historiesFrom([]Past{past}, [16]byte{1}, c.end, func() views.Table { return c.old })
		if related != (c.shared != 0) || related && histories[0].Shared != c.shared {
			t.Errorf("%s: related is %v, through %d", name, related, histories[0].Shared)
		}
	}
}
