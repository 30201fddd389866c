package gateway

import (
	"testing"
	"time"
)

func TestALateHintDoesNotPutOffARepeatForLong(t *testing.T) {
	const hintedAt = 3 * time.Second
	var c Core
	c.visit.alibi.missing, c.state.Numbered = 1, 1
	c.TurnedBack(hintedAt, 0, true)
	if wait := c.visit.retryAt - hintedAt; !c.visit.retrying || wait <= 0 || wait > 5*time.Second {
		t.Errorf("the registration is repeated after %v", wait)
	}
}
