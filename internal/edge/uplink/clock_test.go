package uplink

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAReadingThatHasWaitedDoesNotSetTheClockBack(t *testing.T) {
	const beat = 50 * time.Millisecond
	start, now := time.Unix(1_800_000_000, 0), time.Minute
	var c clock
	c.read(0, start)
	for waited := now; waited >= 0; waited -= beat {
		if c.read(now, start.Add(now-waited)); start.Sub(c.origin) > 100*time.Millisecond {
			t.Fatalf("a reading that had waited %v set the clock back", waited)
		}
	}
}

func TestCountOfTheClockOutlastsALinkThatStaysSlow(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	var c clock
	for now := time.Duration(0); now < 6*time.Second; now += 50 * time.Millisecond {
		delay := min(now/2, time.Second)
		c.take(now, &wire.State{Format: wire.LatestFormat, Clock: uint64(start.Add(now - delay).UnixMilli())}, true)
	}
	if lost := start.Sub(c.origin); lost > 10*time.Millisecond {
		t.Errorf("the count has lost %v", lost)
	}
}
