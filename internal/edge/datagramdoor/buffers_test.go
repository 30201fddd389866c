package datagramdoor

import (
	"cmp"
	"testing"
	"time"
)

func TestABufferIsShortOnlyWhileItIsNeverEmptied(t *testing.T) {
	const perSecond = 20_000
	var b buffer
	size := socketBuffer
	period := func(emptied bool) {
		for range int(perSecond*standingAfter.Seconds()) / batchSize {
			b.note(batchSize, batchSize)
		}
		if emptied {
			b.note(0, batchSize)
		}
		size = cmp.Or(b.review(standingAfter), size)
	}
	if period(true); size != socketBuffer {
		t.Fatalf("a burst has cut it to %d bytes", size)
	}
	period(false)
	if wait := time.Duration(2*size/datagramRoom) * time.Second / perSecond; wait > shortWait || wait < shortWait/2 {
		t.Errorf("a datagram may wait in it for %v", wait)
	}
	for range 2 * time.Second / standingAfter {
		period(true)
	}
	if size != socketBuffer || b.short != 0 {
		t.Errorf("2 s later it has %d bytes", size)
	}
}
