package route

import (
	"testing"
	"time"
)

// An edge that restarts forgets what it held, and only a repeat finds that out.
func TestAWindowIsRepeatedSoonAfterALongHold(t *testing.T) {
	var d datagrams
	d.timeHold(time.Second, Held, 0)
	d.timeHold(21*time.Second, Answer, 0)
	heldAt := 22 * time.Second
	d.timeHold(heldAt, Held, heldAt)
	if wait := d.expectedUntil() - heldAt; wait <= leastHeldWait || wait > 5*time.Second {
		t.Fatalf("after a hold of 20 s the next window waits %v for its repeat", wait)
	}
}
