package budget

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// firstPause is the wait before an allowance that is used up is renewed, and each later
	// wait is four times as long. So a reader that restarts without end gets ten renewals in a
	// week, and one that has been mended waits at most three times as long as it was broken.
	firstPause = 2 * time.Second
	maxPauses  = 10
	// A renewal is the allowance over renewalPart, but at least leastAllowance, which is a few commands.
	renewalPart    = 8
	leastAllowance = 1 << 10
	// maxAllowances bounds the credentials that are remembered. The one that has been silent longest starts afresh.
	maxAllowances = 1 << 16
)

// An allowance is the bytes of log that may go to commands which
// free nothing by themselves. The zero allowance is unspent.
type allowance struct {
	spent   int64
	renews  time.Duration // if it is used up
	pauses  uint8
	hasTurn bool // see Ration.takesTurn
}

func (a *allowance) has(now time.Duration) bool { return now >= a.renews }

// spend takes so many bytes from an allowance of a size, unless it is used up.
func (a *allowance) spend(now time.Duration, bytes, size int64) bool {
	if !a.has(now) {
		return false
	}
	if a.pauses > 0 {
		size /= renewalPart
	}
	if a.spent += bytes; a.spent >= max(size, leastAllowance) {
		a.spent, a.renews, a.pauses = 0, now+firstPause<<(2*a.pauses), min(a.pauses+1, maxPauses)
	}
	return true
}

// allowances has one for each credential.
type allowances struct{ list flat.LRU[allowance] }

func (a *allowances) of(name string) *allowance {
	key := wire.KeyOf(name)
	if ref := a.list.Find(&key); ref != 0 {
		return a.list.Use(ref)
	}
	if a.list.Len() == maxAllowances {
		a.list.Remove(a.list.Oldest())
	}
	_, added := a.list.Add(&key)
	return added
}
