package accept

import (
	"testing"
	"time"
)

func TestOnlyDialsThatAreTurnedAwayThinAPort(t *testing.T) {
	if share := nextShare(1, 0, mostTurnedAway); share != 1 {
		t.Errorf("with none turned away, %v of dials are answered", share)
	}
	const fallbacks = 20_000 // a second
	share := 1.0
	for range 3 {
		share = nextShare(share, fallbacks*share, mostTurnedAway)
	}
	if got := fallbacks * share; got < mostTurnedAway/2 || got > 2*mostTurnedAway {
		t.Errorf("%.0f dials a second are turned away", got)
	}
	for range 8 * time.Second / thinSample {
		share = nextShare(share, 0, mostTurnedAway)
	}
	if share != 1 {
		t.Errorf("8 s after the last, %v of dials are answered", share)
	}
}

// The interface carries 300 dials a second. Beyond that it loses the kernel's answers and their repeats, so ever fewer dials are accepted.
func TestAHeavyLossThinsDialsHoweverFewAreAccepted(t *testing.T) {
	const offered, carried = 6000.0, 300.0
	s, overflows := allAnswered, 0
	for range 10 * time.Second / thinSample {
		accepted := offered * s.ofAll
		overflowed := accepted > 1.1*carried
		if overflowed {
			accepted, overflows = carried*carried/accepted, overflows+1
		}
		s = s.next(uint64(accepted*thinSample.Seconds()), 0, carried*0.9, overflowed)
	}
	if heavy := time.Duration(overflows) * thinSample; heavy > 1500*time.Millisecond {
		t.Errorf("the loss was heavy for %v", heavy)
	}
	if answered := offered * s.ofAll; answered < 0.8*carried || answered > carried {
		t.Errorf("in the end, %.0f dials a second are answered", answered)
	}
}
