package datagrams

import (
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
)

// Each group has an epoch of its own, which rises when it applies the revocation of an edge. A group's spare
// is locked for that epoch, so the revocation makes every older spare useless, wherever it has been kept.
//
// An edge must not lock keys for an epoch while the first group has yet to replace them. So it vouches for
// its keys only once it has heard that group without a break for vouchAfter, or after a rise for vouchAfterRise.
const (
	vouchAfter     = 2 * time.Second
	vouchAfterRise = 30 * time.Second
)

// A spare is what an edge knows of one group's copy of the keys.
type spare struct {
	source
	epoch   uint64
	since   time.Duration // when the edge heard of that
	locker  *seal.Locker  // for that; nil until a serving replica has been heard
	risen   bool          // from an earlier one that the edge knew
	doubted bool          // it has risen, and the edge's keys may be from before
	vouched bool          // they are from no earlier
}

func (k *Keyring) spare(group int) *spare {
	if k.spares[group] == nil {
		k.spares[group] = &spare{source: newSource()}
	}
	return k.spares[group]
}

func (s *spare) vouchedLocker() *seal.Locker {
	if !s.vouched {
		return nil
	}
	return s.locker
}

// takeSpare takes the epoch that a group's replicas agree on.
func (k *Keyring) takeSpare(now time.Duration, unix uint32, group int, epoch uint64) {
	s := k.spare(group)
	if known := s.locker != nil; !known || epoch > s.epoch {
		*s = spare{source: s.source, epoch: epoch, since: now, locker: k.locker.For(group, epoch), risen: known, doubted: known}
	}
	wait := vouchAfter
	if s.risen {
		wait = vouchAfterRise
	}
	switch {
	case k.firstIsDown(now):
		if s.doubted {
			k.endKeys()
		}
		k.borrow(unix, s)
	case k.heardAt-max(s.since, k.heardSince) >= wait:
		s.vouched, s.doubted = true, false
	}
}

// endKeys does what the first group would, if it were up.
func (k *Keyring) endKeys() {
	k.ring.Store(k.Ring().Emptied())
	for _, s := range k.spares {
		if s.vouched = false; !s.doubted { // that group has yet to hear of the revocation
			clear(s.locked)
		}
		s.doubted = false
	}
}

// borrow merges the copies that a group has offered, if they are locked for its epoch.
func (k *Keyring) borrow(unix uint32, s *spare) {
	for replica, body := range s.locked {
		if stored, err := s.locker.Open(body); err == nil {
			k.ring.Store(k.Ring().InEpoch(stored.Epoch).Merge(unix, stored))
			s.vouched = true
			delete(s.locked, replica)
		}
	}
}
