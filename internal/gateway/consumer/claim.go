package consumer

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Two workers of a share may open it in several groups at once. If each group kept whichever came
// last, each worker could fence the other somewhere, and both would end. So on several groups every
// open gives way to a later holder (wire.Position.Late), and the latest wins them all.
//
// A worker must still be able to replace one whose clock was ahead. So if it is refused before it has
// begun to read, it claims the share again as a later holder.
const (
	holderStep = 1 << 49 // about two minutes: see wire.NewHolder
	// After maxClaims steps no holder that refused the first claim is later: see wire.Claim.Precedes.
	maxClaims = 8
)

// contest is a track's part in that.
type contest struct {
	claiming  bool // its Merge may yet claim again, so it reads nothing
	outranked bool // an open has been refused meanwhile, and waits to be sent again
}

// watchClaim reports whether the Cores have more to do.
func (m *Merge) watchClaim() (again bool) {
	outranked := slices.ContainsFunc(m.parts, func(p *part) bool { return p.tracks[0].outranked })
	if outranked {
		m.config.Claim.Holder, m.claims = m.config.Claim.Holder+holderStep, m.claims+1
	}
	for _, p := range m.parts {
		l := p.tracks[0]
		if outranked {
			l.claimAs(m.config.Claim.Holder)
		}
		if l.claiming && (m.open || m.claims == maxClaims) {
			l.claiming, again = false, true
		}
	}
	return again || outranked
}

// claimAs opens the share under another holder, and forgets what was asked under the last.
func (l *track) claimAs(holder uint64) {
	l.config.Claim.Holder, l.outranked = holder, false
	if op := l.sentOperation(); op != nil {
		op.id = 0
	}
	if l.opened {
		l.operations = slices.Insert(l.operations, 0, &Operation{Op: wire.PositionOpen, Commit: l.config.After, places: l.placed})
		l.opened, l.placed = false, false
	}
}
