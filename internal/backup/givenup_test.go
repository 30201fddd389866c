package backup

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAReplayTellsOfEachGapOnceAndTakesNoIdleEntryForOne(t *testing.T) {
	var told []wire.Commit
	g := gapTeller{possible: true, give: func(b Batch) error { told = append(told, b.GivenUp); return nil }}
	for i, h := range []vsr.Header{
		{Kind: vsr.KindBatch, Last: 10}, // idle
		{Kind: vsr.KindBatch, Last: 12, Numbers: 2, Length: 50},
		StandIn(vsr.Header{Last: 20}).Header,
		StandIn(vsr.Header{Last: 20}).Header,
		{Kind: vsr.KindBatch, Last: 22, Numbers: 2, Length: 50},
		{Kind: vsr.KindBatch, Last: 24, Numbers: 2, Length: 50},
	} {
		h.Op = vsr.Op(i + 1)
		if err := g.pass(&h, h.Numbers > 0, true); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(told, []wire.Commit{20}) {
		t.Errorf("it tells of gaps through %v", told)
	}
}
