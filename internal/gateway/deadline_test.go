package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestADeadlineThatOnlyTheReadingsDoubtHasEndedIsCalledLate(t *testing.T) {
	const ms = time.Millisecond
	c, w := new(Core), Write{Due: 9020 * ms}
	c.clock.read(0, ms, &wire.Pong{Clock: uint64(clusterTime.Milliseconds())}) // after 9 s, drift may have cost 3.6 ms more
	if !c.stamp(9000*ms, &w) {
		t.Fatal("the reading does not serve")
	}
	c.DoubtClock()
	c.clock.read(9005*ms, 9005*ms, &wire.Pong{Clock: uint64((clusterTime + 9005*ms).Milliseconds())})
	c.stamp(9006*ms, &w) // the refusal may be that of the first copy
	for at, want := range map[time.Duration]uint64{9017 * ms: wire.RefusedLate, 9010 * ms: wire.RefusedTimeUnknown} {
		e := entry{Write: w, outcome: Outcome{Status: Refused, Reason: c.trueReason(at, &w, wire.RefusedLate)}}
		if e.outcome.Reason != want || !e.refusedEarly(at) {
			t.Errorf("with %v left the reason is %d, and it may be retried: %t", w.Due-at, e.outcome.Reason, e.refusedEarly(at))
		}
	}
}
