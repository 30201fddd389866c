package replica

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Readers need the reserve for steps that free nothing by themselves, and that a broken
// or restarting one may repeat without end. So each credential has an allowance for them:
// enough to start at once, and after that a trickle.
const (
	// trickleEvery an allowance grows by one byte, which is about one command in turnPause.
	trickleEvery = 50 * time.Millisecond
	// Beyond priorityShare one consumer that does not hold the log gets a turn in each turnPause,
	// and beyond positionsShare ten. In format 2 the same holds for each edge's barriers.
	turnPause = 10 * time.Second
	// A consumer that has not asked for turnPatience is passed over, and keeps its place.
	turnPatience = turnPause
	// maxAllowances bounds the credentials that are remembered. The one that has been silent longest starts afresh.
	maxAllowances = 1 << 16
)

// mostAtOnce returns the bytes of a whole allowance. A consumer may have to open hundreds of shares.
func (n *Node) mostAtOnce(gateway bool) int64 {
	most := int64(64 << 10)
	if gateway {
		most = 4 << 10
	}
	return min(most, max(reserve(n.config.DiskBudget)/32, 1<<10))
}

// An allowance is the time at which all that was spent has been made up. The zero allowance is whole.
type allowance time.Duration

// spend takes so many bytes, unless the most that may be spent at once is gone.
func (a *allowance) spend(now time.Duration, bytes, most int64) bool {
	whole := max(time.Duration(*a), now)
	if whole-now >= time.Duration(most)*trickleEvery {
		return false
	}
	*a = allowance(whole + time.Duration(bytes)*trickleEvery)
	return true
}

// allowances is a primary's account of who has used its reserve.
type allowances struct {
	credentials flat.LRU[applicant]
	renewals    allowance // of all leases together

	// Of all consumers that do not hold the log together, so that their commits use up nobody's opens. See mayAdvance.
	advances     allowance
	lastAdvances int64 // bytes spent beyond advancesShare since the cluster became full

	lastTurn  time.Duration
	next      string // who has waited longest for a turn, of those that still ask
	nextPlace uint64
	nextAsked time.Duration
	places    uint64
}

type applicant struct {
	allowance
	place    uint64 // in the order of waiting; 0 unless it waits for a turn
	turnEnds time.Duration
}

func (a *allowances) of(name string) *applicant {
	key, list := wire.KeyOf(name), &a.credentials
	if ref := list.Find(&key); ref != 0 {
		return list.Use(ref)
	}
	if list.Len() == maxAllowances {
		list.Remove(list.Oldest())
	}
	_, added := list.Add(&key)
	return added
}

func (a *allowances) spend(now time.Duration, name string, bytes, most int64) bool {
	return a.of(name).spend(now, bytes, most)
}

// inTurn reports whether a credential may use its allowance because it has lately got a turn.
func (a *allowances) inTurn(now time.Duration, name string) bool { return now < a.of(name).turnEnds }

// awaitTurn reports whether a credential's turn begins now. The longest wait goes first.
func (a *allowances) awaitTurn(now time.Duration, name string, overdraft float64) bool {
	p := a.of(name)
	if p.place == 0 {
		a.places++
		p.place = a.places
	}
	if a.next != "" && a.nextPlace < p.place && now-a.nextAsked < turnPatience {
		return false
	}
	a.next, a.nextPlace, a.nextAsked = name, p.place, now
	if !takeTurn(&a.lastTurn, now, overdraft) {
		return false
	}
	a.next, p.place, p.turnEnds = "", 0, now+turnPause
	return true
}

// takeTurn reports whether it is time for another turn, and notes it if so.
func takeTurn(last *time.Duration, now time.Duration, overdraft float64) bool {
	due := now-*last >= turnPause || overdraft < priorityShare && now-*last >= turnPause/10
	if due {
		*last = now
	}
	return due
}
