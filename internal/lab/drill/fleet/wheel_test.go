package fleet

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
)

func TestWheelGivesEachGatewayAtItsTime(t *testing.T) {
	// The first three share a slot.
	times := []time.Duration{time.Second, time.Second + wheelSlots*link.Grain, time.Second + 3*wheelSlots*link.Grain, 0, 1500 * time.Microsecond}
	w, taken := newWheel(len(times)), 0
	for i, at := range times {
		w.set(uint32(i), at)
	}
	for now := time.Duration(0); now < 5*time.Minute; now += link.Grain {
		w.take(now, func(i uint32) {
			if late := now - times[i]; late < 0 || late >= link.Grain {
				t.Errorf("gateway %d was set for %v, and came at %v", i, times[i], now)
			}
			if taken++; i == 0 {
				times[0] += wheelSlots * link.Grain
				w.set(0, times[0])
			}
		})
	}
	if taken != 9 {
		t.Errorf("%d were taken", taken)
	}
}
