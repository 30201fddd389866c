package observe

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/record"
)

// The log grows by 1,000 numbers a second. Replica 1 is in step, 2 trails by 700 ms, and 3 stops answering.
func TestLagIsTimeBehindTheFront(t *testing.T) {
	const ms = time.Millisecond
	var all []sighting
	for at := 1000; at < 4000; at += 100 {
		all = append(all, sighting{0, time.Duration(at) * ms, uint64(at)}, sighting{1, time.Duration(at+30) * ms, uint64(at + 30)},
			sighting{2, time.Duration(at+60) * ms, uint64(at + 60 - 700)})
		if at < 2000 {
			all = append(all, sighting{3, time.Duration(at+90) * ms, uint64(at + 90)})
		}
	}
	got := lags(all, 4)[3]
	if got[0] != 0 || got[1] != 0 || (got[2]-700*ms).Abs() > ms || got[3] != record.NotServing {
		t.Errorf("lags in the last second: %v", got)
	}
}
