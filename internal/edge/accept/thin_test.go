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
