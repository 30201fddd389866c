package budget

import (
	"testing"
	"time"
)

func TestAReaderThatRestartsForAMonthTakesLittleAndNeverWaitsOutOfProportion(t *testing.T) {
	const size, cost = 64 << 10, 200
	var a allowance
	var taken int64
	for now := time.Second; now < 30*24*time.Hour; now += time.Second {
		if a.spend(now, cost, size) {
			taken += cost
		} else if wait := a.renews - now; wait > 3*now {
			t.Fatalf("after %v it must wait %v", now, wait)
		}
	}
	if taken < size || taken > 3*size {
		t.Errorf("it took %d bytes, with an allowance of %d", taken, size)
	}
}
