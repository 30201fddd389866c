package route

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

func TestASuspensionIsNotTakenForASlowLinkOnceAPongHasComeSooner(t *testing.T) {
	var r Router
	r.pace.sample(92 * time.Millisecond)
	r.pace.guess(901 * time.Millisecond)   // a handshake that spans the suspension
	r.pace.sample(4648 * time.Millisecond) // a reply that was read after it
	r.pace.bound(609 * time.Millisecond)   // the pong
	var shown error
	if wait := r.heldWait(); wait > 10*time.Second {
		shown = fmt.Errorf("a held write is repeated only after %v", wait)
	}
	knownbug.Expect(t, shown)
}
