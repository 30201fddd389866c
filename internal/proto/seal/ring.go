package seal

import (
	"cmp"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// Period is how long one key seals tickets, in seconds.
	Period = 24 * 60 * 60
	// keyPeriods is how long a key opens them, so a ticket lasts four to five days.
	keyPeriods = 5
	// A key is drawn one period early. One more allows for clocks that differ.
	maxEarly = 2
	// maxPerPeriod bounds the keys that primaries drew without hearing of each other's.
	maxPerPeriod = 8
	maxKeys      = (keyPeriods + maxEarly) * maxPerPeriod

	secretSize = 32
)

// A Ring has the seeds of the keys that seal and open tickets. Replicas and edges keep
// merging theirs, so a seed outlasts any restart that one of them outlasts, and a
// Locker's copy outlasts them all. A Ring never changes: its methods return another.
type Ring struct {
	Cluster [16]byte
	// Epoch rises when an edge is revoked. No key passes from one epoch to another.
	Epoch uint64
	// Use is set by replicas, and an edge keeps the highest that it has heard.
	Use    Use
	secret [32]byte     // of the edges; a replica's ring has none
	keys   []key        // by period, then id
	cache  *cipherCache // shared with the rings before it, since the last key was dropped
}

type key struct {
	period    uint32           // it seals from period*Period
	secret    [secretSize]byte // the seed
	ticketKey                  // the bare one, whose id is also the seed's
	mixed     ticketKey
}

func (k *key) end() uint32 { return (k.period + keyPeriods) * Period }

// Len returns the number of keys.
func (ring *Ring) Len() int { return len(ring.keys) }

// sealing returns the key that every ring with the same keys would choose.
func (ring *Ring) sealing(now uint32) *key {
	for i := range ring.keys {
		if ring.keys[i].period == now/Period {
			return &ring.keys[i]
		}
	}
	return nil
}

// InEpoch returns the ring, or an empty one if epoch is later than its own.
func (ring *Ring) InEpoch(epoch uint64) *Ring {
	if epoch <= ring.Epoch {
		return ring
	}
	return ring.emptied(epoch)
}

// Draw returns the ring with a key for this period and one for the next.
func (ring *Ring) Draw(now uint32, random Random) *Ring {
	var drawn []key
	for _, at := range []uint32{now, now + Period} {
		if ring.sealing(at) == nil {
			var b [keyIDSize + secretSize]byte
			random(b[:])
			drawn = append(drawn, key{period: at / Period, ticketKey: ticketKey{id: le.Uint32(b[:])}, secret: [secretSize]byte(b[keyIDSize:])})
		}
	}
	return ring.with(now, drawn)
}

// Merge returns the ring with the keys of other, if that is of the same epoch,
// and without those whose tickets have ended.
func (ring *Ring) Merge(now uint32, other *Ring) *Ring {
	more := other.keys
	if other.Epoch != ring.Epoch {
		more = nil
	}
	next := ring.with(now, more)
	next.Use = max(ring.Use, other.Use)
	return next
}

func (ring *Ring) with(now uint32, more []key) *Ring {
	keys := slices.Clone(ring.keys)
	for _, k := range more {
		if k.period <= now/Period+maxEarly && !slices.ContainsFunc(keys, func(old key) bool { return old.id == k.id }) {
			k.aead, k.mixed = newAEAD(k.secret[:]), ring.mix(k.secret[:])
			keys = append(keys, k)
		}
	}
	slices.SortFunc(keys, func(a, b key) int { return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.id, b.id)) })
	next := ring.emptied(ring.Epoch)
	for i, k := range keys {
		crowded := i >= maxPerPeriod && keys[i-maxPerPeriod].period == k.period
		if now >= k.end() || crowded || len(next.keys) == maxKeys {
			continue
		}
		next.keys = append(next.keys, k)
	}
	switch {
	case len(next.keys) == 0:
	case ring.cache != nil && next.keys[0].id == ring.keys[0].id:
		next.cache = ring.cache
	default:
		next.cache = new(cipherCache)
	}
	return next
}

// Append appends the ring as a frame for a link.
//
//	| epoch 8 | (period 4 | id 4 | secret 32)... | use 1, unless it is SealBare |
func (ring *Ring) Append(b []byte) []byte {
	out := le.AppendUint64(wire.Begin(b, wire.TypeTicketKeys), ring.Epoch)
	for _, k := range ring.keys {
		out = append(le.AppendUint32(le.AppendUint32(out, k.period), k.id), k.secret[:]...)
	}
	if ring.Use != SealBare {
		out = append(out, byte(ring.Use))
	}
	return wire.End(out, len(b))
}

// DecodeRing reads a frame's body, into a ring that is fit only for Merge.
func DecodeRing(body []byte) (*Ring, error) {
	c := wire.NewCursor(body)
	ring := &Ring{Epoch: c.U64()}
	for c.Len() > 1 {
		if len(ring.keys) == maxKeys {
			return nil, fmt.Errorf("%w: more than %d ticket keys", wire.ErrTooLarge, maxKeys)
		}
		k := key{period: c.U32(), ticketKey: ticketKey{id: c.U32()}}
		copy(k.secret[:], c.Bytes(secretSize))
		ring.keys = append(ring.keys, k)
	}
	if c.Len() == 1 {
		ring.Use = Use(c.U8())
	}
	return ring, c.Finish("ticket keys")
}
