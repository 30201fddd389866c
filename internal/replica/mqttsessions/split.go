package mqttsessions

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// After a split both groups have every session, and each session goes on in only one of them.
// The other's copy must never expire, since that would delete positions which the client still uses.

// Split forgets the expired sessions that are now another group's, whose leftovers an edge would otherwise delete.
func (t *Table) Split(host Host) {
	t.Presence.Split()
	for ref := range t.expired {
		if host.Disowns(t.table.At(ref).term.owner, true) {
			t.forget(ref)
		}
	}
}

// Owners knows, by their keys, which credentials a split has moved.
type Owners interface {
	// IsListed reports whether a key is that of a credential whose group may not follow from its hash.
	IsListed(key *wire.Key) bool
	// HasLeft reports whether another group surely owns a gateway that was used here at a commit number.
	HasLeft(credential *wire.Key, used uint64) bool
}

// Sift is flat.Sift for the sessions that are now another group's.
func (t *Table) Sift(host Host, sieve *flat.Sieve, steps int, owners Owners) bool {
	r := t.begin(host, Request{})
	return flat.Sift(sieve, &t.table, steps, func(ref flat.Ref) bool {
		s, credential := t.table.At(ref), credentialOf(t.table.KeyAt(ref), owners)
		switch {
		case r.roleOf(&credential, s) == consumerRole:
			return host.Disowns("", false)
		case s.nonce == wire.Nonce{} && r.Format.Has(rule.SplitDropsOnlyOthers):
			return owners.HasLeft(&credential, 1) // a salvage has replaced its connection's number, so its last use may be very old
		}
		return owners.HasLeft(&credential, uint64(s.connection))
	}, t.forget)
}

// credentialOf returns the key of a seat's credential if that is listed, and otherwise the seat's own.
// The two differ only in the first byte, which a split's hash does not read.
func credentialOf(seat *wire.Key, owners Owners) wire.Key {
	for i := range wire.MaxMQTTSeats {
		if key := seatKey(seat, i); owners.IsListed(key) {
			return *key
		}
	}
	return *seat
}

func (t *Table) forget(ref flat.Ref) {
	delete(t.expired, ref)
	delete(t.forgetful, ref)
	t.table.Remove(ref)
}
