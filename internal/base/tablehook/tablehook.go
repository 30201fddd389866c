// Package tablehook gives the broker what the public package session keeps from
// its other users: prefetching, and the rules of the first stored logs.
package tablehook

import (
	"io"

	"corvale.example/harrowgate/internal/base/flat"
)

// An Intent says what an upcoming operation is.
type Intent uint8

// The intents.
const (
	WillRegister Intent = iota
	WillRequest         // or keep alive
	WillClose
)

// A Snapshot is a *session.Snapshot.
type Snapshot interface {
	io.WriterTo
	Release()
}

// Hooks are the hidden methods of one table.
type Hooks interface {
	// Expect notes an operation that is about to be applied.
	// receipt is what ScoutReceipts gave for its credential, or 0.
	Expect(intent Intent, credential *[16]byte, receipt flat.Ref)
	// Prefetch brings what the expected operations will touch into the processor's
	// cache, all at once. It changes no state. In a large table, calling it for
	// every few dozen operations makes them several times as fast.
	Prefetch()
	// SetLatch names the latch that the table closes before it remembers or forgets a credential. Disown undoes it.
	SetLatch(*flat.Latch)
	// ScoutReceipts is flat.LRU.Scout for the remembered credentials.
	ScoutReceipts(refs []flat.Ref, hashes []uint64)
	// LikelyReceipt gives what that found for the next registration, or 0.
	LikelyReceipt(flat.Ref)
	// UseFirstRules makes a new table follow the rules of cluster format 1, which has
	// no yielded sessions, no replies in receipts, and no reserve that Register keeps.
	UseFirstRules()
	// Upgrade ends the first rules for good. Every replica must call it at the same place in the log.
	Upgrade()
	// Revise gives an upgraded table the rules of cluster format 4, likewise: a priority credential's
	// takeover goes by log time, and a lapsed lease gives no ordinary credential a reserved slot.
	Revise()
	// CompactSnapshots makes a revised table write the snapshots of cluster format 5, as granting a voucher does.
	CompactSnapshots()
	// KeepStranded gives such a table the rule of cluster format 6: it keeps the receipts of sessions that their writers have not finished with.
	KeepStranded()
	// BeLean gives such a table the rules of cluster format 7: a one-off write evicts nobody, and credentials
	// are kept in order of use only while the table is crowded.
	BeLean()
	// BeExact gives such a table the rules of cluster format 8: it knows which sessions their writers have
	// finished with, keeps the replies of the others, and does not repeat a wrong guess that a write is one-off.
	BeExact()
	// SnapshotOnce returns a snapshot that may be written only once, and so costs the table fewer copies.
	SnapshotOnce() Snapshot
	// SiftReceipts is flat.Sift for what the table remembers of credentials that have gone to another table.
	// gone is also given the number of the credential's latest session. SiftVouchers does so for the vouchers that are stored apart.
	SiftReceipts(s *flat.Sieve, steps int, gone func(credential *[16]byte, latest uint64) bool) (done bool)
	SiftVouchers(s *flat.Sieve, steps int, gone func(credential *[16]byte, latest uint64) bool) (done bool)
}

// Of returns the hooks of a *session.Table. Package session sets it.
var Of func(table any) Hooks
