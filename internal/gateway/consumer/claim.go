package consumer

import "slices"

// Two workers of a share may open it in several groups at once. If each group kept whichever came
// last, each worker could fence the other somewhere, and both would end. So on several groups every
// open gives way to a later holder (wire.Position.Late), and the latest wins them all.
//
// A worker must still be able to replace one whose clock was ahead. So if it is refused before it has
// begun to read, it claims the share again, just after the holder that the refusal names, up to maxClaims times.
const maxClaims = 8

// contest is a track's part in that.
type contest struct {
	claiming bool   // its Merge may yet claim again, so it reads nothing
	rival    uint64 // the holder for which an open has been refused meanwhile, until that is sent again
}

// refusedShare follows an answer of fenced to an operation.
func (l *track) refusedShare(holder uint64) {
	if l.claiming && !l.opened && holder != 0 {
		l.rival = holder
	} else {
		l.unlessRestored(l.fenced)
	}
}

// watchClaim reports whether the Cores have more to do.
func (m *Merge) watchClaim() (again bool) {
	claim, outranked := &m.config.Claim, false
	for _, p := range m.parts {
		if rival := p.tracks[0].rival; rival != 0 && (!outranked || claim.Precedes(rival)) {
			claim.Outbid(rival)
			outranked = true
		}
	}
	if outranked {
		m.claims++
	}
	for _, p := range m.parts {
		l := p.tracks[0]
		if outranked {
			l.claimAs(claim.Holder)
		}
		if l.claiming && (m.open || m.claims == maxClaims) {
			l.claiming, again = false, true
		}
	}
	return again || outranked
}

// claimAs opens the share under another holder, and forgets what was asked under the last.
func (l *track) claimAs(holder uint64) {
	l.config.Claim.Holder, l.rival = holder, 0
	if op := l.sentOperation(); op != nil {
		op.id = 0
	}
	if l.opened {
		l.operations = slices.Insert(l.operations, 0, l.newOpen(l.placed))
		l.opened, l.placed = false, false
	}
}
