package kafkadoor

import (
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestADoorHandsOverAGroupOnlyWhileAnotherHasLongReachedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(nil, "")
		d.self.Store(new(wire.KafkaDoor))
		for _, step := range []struct {
			what       string
			own, other uint64
			lasts      time.Duration
			handsOver  bool
		}{
			{"it is the first to miss the primary", 0b01, 0b11, time.Second, false},
			{"the group is down", 0b01, 0b01, time.Minute, false},
			{"it is the last to hear the next primary", 0b01, 0b11, time.Second, false},
			{"it stays cut off", 0b01, 0b11, handOverAfter, true},
			{"it is back", 0b11, 0b11, time.Millisecond, false},
		} {
			for until := time.Now().Add(step.lasts); time.Now().Before(until); time.Sleep(250 * time.Millisecond) {
				m := wire.KafkaCatalog{Doors: []wire.KafkaDoor{{Reaches: step.own}, {Edge: 1, Reaches: step.other}}}
				if err := d.TakeCatalog(0, wire.Frame(m.Append(nil)).Body()); err != nil {
					t.Fatal(err)
				}
			}
			if d.hasHandedOver(0) || d.hasHandedOver(1) != step.handsOver {
				t.Errorf("when %s, the doors are %+v", step.what, d.latest.Load().doors)
			}
		}
	})
}
