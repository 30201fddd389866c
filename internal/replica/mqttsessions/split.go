package mqttsessions

import (
	"corvale.example/harrowgate/internal/base/flat"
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

// Sift is flat.Sift for the sessions of credentials that are gone. A seat's key differs from its credential's only in the first byte.
func (t *Table) Sift(s *flat.Sieve, steps int, gone func(seat *wire.Key, connection uint64) bool) bool {
	return flat.Sift(s, &t.table, steps, func(r flat.Ref) bool { return gone(t.table.KeyAt(r), uint64(t.table.At(r).connection)) }, t.forget)
}

func (t *Table) forget(ref flat.Ref) {
	delete(t.expired, ref)
	delete(t.forgetful, ref)
	t.table.Remove(ref)
}
