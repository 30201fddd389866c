package session

import "time"

// A slot lets a client send further requests while earlier ones are in flight. A session that will have only one request
// gains little from it, so it takes only a free one. In a full table it passes, as if every slot were leased.

const (
	// After a pause of rarePause, another request is unlikely to follow within a round trip.
	rarePause = 5 * time.Second
	// A slot that is taken away within uselessStay is gone before a gateway's next request could reach it.
	uselessStay = 150 * time.Millisecond
)

// isOneOff reports whether nothing follows the one request of a registration that yields.
// A client says so with a window of 1. For any other the table guesses.
func (t *Table) isOneOff(committed Commit, r *Registration, m *memory) bool {
	if !t.lean || r.Tenure != Yield || r.First != 1 || r.Requests != 1 {
		return false
	}
	return r.Window == 1 || t.writesSingly(committed, m)
}

// writesSingly is that guess. A wrong one makes the next request wait for a round trip, and changes no outcome.
func (t *Table) writesSingly(committed Commit, m *memory) bool {
	// The pause before the last session must have been about as long as the present one. Otherwise that session
	// may have been the rest of a burst, which a wrong guess had divided.
	last, before := m.kept[0].id, m.kept[1].id
	numbers := ID(committed) - last
	if m.kept[0].watermark != 1 || last-before < numbers/2 {
		return false
	}
	pause := t.clock - m.lastUse
	if !t.isProtected(m) || pause >= rarePause {
		return true
	}
	// A visit uses two commit numbers. So this is how long a slot would have lasted, had each visit in the pause taken one.
	turnover := ID(2 * t.limits.Slots)
	return numbers >= turnover && ID(pause)*turnover/numbers < ID(uselessStay)
}
