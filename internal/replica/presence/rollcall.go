package presence

import (
	"maps"

	"corvale.example/harrowgate/internal/proto/wire"
)

// missedCalls is how many calls another edge makes before a silent one is taken for gone.
const missedCalls = int(wire.MQTTLeaseTime/wire.MQTTRenewEvery) + 2

// A rollCall finds the edges that have gone while the disk is full, and so logs no renewals. Only the primary has one, and
// no command depends on it: an edge is told the result, and has that logged. The edges' regular calls stand in for a clock.
type rollCall struct {
	calls   uint64                         // so far
	byLease map[uint64][missedCalls]uint64 // the numbers of each edge's last calls, latest first
}

// Call notes a wire.MQTTRenewal that has Calls. It changes no replicated state.
func (t *Table) Call(lease uint64) {
	r := &t.rollCall
	if r.calls++; r.byLease == nil {
		r.byLease = map[uint64][missedCalls]uint64{}
	}
	maps.DeleteFunc(r.byLease, func(id uint64, _ [missedCalls]uint64) bool { return t.lease(id) == nil })
	for _, l := range t.leases {
		if last, known := r.byLease[l.id]; l.id == lease || !known {
			copy(last[1:], last[:])
			last[0] = r.calls
			r.byLease[l.id] = last
		}
	}
}

// Silent returns the nonce of a client's connection, if its edge has made no call during the last missedCalls of another.
func (t *Table) Silent(c Client, caller uint64) (_ wire.Nonce, silent bool) {
	if w, calls := t.find(c), t.rollCall.byLease; w != nil && w.lease != 0 {
		return w.nonce, calls[w.lease][0] < calls[caller][missedCalls-1]
	}
	return wire.Nonce{}, false
}

// Watches reports whether End would end a connection.
func (t *Table) Watches(c Client, nonce wire.Nonce) bool {
	w := t.find(c)
	return w != nil && w.lease != 0 && w.nonce == nonce
}
