package session

import "time"

// Keeping the credentials in order of use costs each session several cache misses, and scatters the order in which a
// snapshot reads them. The order serves only to choose whom to forget. So while the table is far from having to forget,
// a credential stays in its place, and its receipt's protection ends by the clock instead of through a queue.
//
// Once the table is crowded, each use moves a credential to the back again. An eighth of the limit must then be added
// before any is forgotten, and all that have been used meanwhile are forgotten after those that have not.

// crowdedShare is the part of the limit on receipts that is left when the table becomes crowded.
const crowdedShare = 8

// staysInPlace reports whether a credential that is used now keeps its place in the order.
func (t *Table) staysInPlace() bool {
	return t.lean && crowdedShare*(t.history.Len()+1) <= (crowdedShare-1)*t.limits.Receipts
}

// A period is a quarter of a second on the table's clock. The timed protections that began in one end together.
type period int64

func periodOf(clock time.Duration) period { return period(clock >> 28) }

// timedCounts has the number of timed protections by the period of their lastUse, from header.firstPeriod on.
// That is four bytes for each period of a lease. A snapshot leaves it out.
type timedCounts []int32

// isTimed reports whether m has a timed protection that has not ended.
func (h *header) isTimed(m *memory) bool {
	return m.protection == timed && periodOf(m.lastUse) >= h.firstPeriod
}

// countTimed adds to the count of m's protection, if that is timed and has not ended.
func (t *Table) countTimed(m *memory, change int32) {
	if !t.isTimed(m) {
		return
	}
	i := int(periodOf(m.lastUse) - t.firstPeriod)
	if i >= len(t.timed) {
		t.timed = append(t.timed, make(timedCounts, i+1-len(t.timed))...)
	}
	t.timed[i] += change
	t.protected += int(change)
}

// expireTimed ends the protections of each period that lies wholly a lease back. A longer lease revives none.
func (t *Table) expireTimed() {
	first := periodOf(t.clock - t.limits.Lease)
	if !t.lean || first <= t.firstPeriod {
		return
	}
	ended := min(int(first-t.firstPeriod), len(t.timed))
	for _, n := range t.timed[:ended] {
		t.protected -= int(n)
	}
	t.timed, t.firstPeriod = t.timed[ended:], first
}
