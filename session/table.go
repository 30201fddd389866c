package session

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

type (
	// Key identifies a credential, typically by a hash of its name.
	Key = [16]byte
	// Nonce is a client's random name for a session before it has an ID.
	Nonce = [16]byte
	// Commit is an operation's position in the log. The first is 1.
	Commit uint64
	// ID is a session number: the commit number of its registration.
	ID uint64
	// RequestNum counts a session's requests from 1.
	RequestNum uint64
	// Checksum identifies a request's contents.
	Checksum uint64
)

// Table is the client table. Make one with New or Load.
type Table struct {
	header
	slots   flat.LRU[slot]   // live sessions, by last activity; the yielded ones are set aside
	rings   flat.Pool[ring]  // earlier replies of the sessions that have any
	names   flat.Pool[name]  // of the credentials that hold leases
	history flat.LRU[memory] // credentials, by when a session last ended; those with a queued protection are set aside
	earlier flat.LRU[piece]  // the receipts' replies before the last
	spilled spill            // the vouchers that are not in history

	stranded [strandedLists]flat.LRU[strandedSessions] // by credential
	lapse    lapseCount

	yielded   int // how many are set aside in slots
	protected int // how many are set aside in history, and the sum of timed
	timed     timedCounts

	mayHaveBars bool // if not, spilled need not be searched for one

	passing  passing
	stranger memory // scratch for recall
	upcoming upcoming
	opened   flat.Ref // the slot that was last opened, whose requests usually come next
}

// header is the replicated state that is not kept by credential.
type header struct {
	limits   Limits
	commit   Commit        // of the latest operation
	logTime  time.Duration // of the latest entry
	clock    time.Duration // logTime, less the time spent frozen
	frozen   bool
	priority bool // a priority credential has asked for a session
	horizon  ID   // applies to credentials that are not in history
	digest   uint64
	counts   Counts
	vouchers int // in history and spilled

	upgraded   bool
	upgradedAt time.Duration // on the table's clock

	revised   bool          // it follows the rules of snapshot version 3
	revisedAt time.Duration // in log time

	compact bool // its snapshots are of version 4
	strands bool // it keeps stranded sessions, and its snapshots are of version 5

	lean        bool   // it follows inplace.go and oneoff.go, and its snapshots are of version 6
	firstPeriod period // the timed protections of earlier ones have ended

	exact bool // it follows unfinished.go, learns from a wrong guess in oneoff.go, and its snapshots are of version 7
}

// slot is a live session.
type slot struct {
	nonce      Nonce
	id         ID
	watermark  RequestNum
	digest     Digest
	lastCommit Commit
	lastUse    time.Duration // on the table's clock
	usedAt     time.Duration // the same in log time; 0 if before revisedAt
	latest     held          // the reply to request watermark
	ring       flat.Ref      // 0 until a second reply must be kept
	refused    uint16        // bit i: request watermark-i was refused
	window     uint8
	yielded    bool
	priority   bool          // false if it opened before revisedAt
	name       flat.Ref      // 0 until NameHolder
	memory     flat.Ref      // where its credential probably is in history, or 0; not replicated
	lastRan    time.Duration // when it opened or last ran a request; 0 if before Upgrade
}

// held is a stored reply with the checksum of its request.
type held struct {
	checksum Checksum
	commit   Commit
	value    uint64
}

// ring holds the reply to request n at n % MaxWindow. Most sessions end after
// one request, so rings are kept apart from slots and given out on demand.
type ring [MaxWindow]held

// New returns an empty table.
func New(limits Limits) (*Table, error) {
	t := new(Table)
	if err := t.SetLimits(limits); err != nil {
		return nil, err
	}
	(*hooks)(t).Upgrade()
	(*hooks)(t).Revise()
	return t, nil
}

// Commit returns the commit number of the latest operation.
func (t *Table) Commit() Commit { return t.commit }

// Digest returns a running hash of every decision made and of the state it
// left. Tables that have applied the same log have the same digest.
func (t *Table) Digest() uint64 { return t.digest }

func (t *Table) fold(a, b uint64) { t.digest = flat.Mix(t.digest^a, b) }

func (t *Table) begin(at Commit) {
	if at <= t.commit {
		panic(fmt.Sprintf("session: operation %d after %d", at, t.commit))
	}
	t.commit = at
}

// beginOther is begin for any operation but a request.
func (t *Table) beginOther(at Commit) {
	t.requireNonePassing()
	t.begin(at)
}

// find returns the slot of credential's live session if that session is id.
func (t *Table) find(credential *Key, id ID) flat.Ref {
	if r := t.slots.FindLikely(credential, t.opened); r != 0 && t.slots.At(r).id == id {
		return r
	}
	return 0
}

// Live returns the number of credential's session, or 0 if it has none.
func (t *Table) Live(credential Key) ID {
	if r := t.slots.Find(&credential); r != 0 {
		return t.slots.At(r).id
	}
	return 0
}

// Expected returns the request that session id will run next, or 0 if it is not live.
func (t *Table) Expected(credential Key, id ID) RequestNum {
	if r := t.find(&credential, id); r != 0 {
		return t.slots.At(r).watermark + 1
	}
	return 0
}

// LastRan returns the commit number of live session id's latest request that ran, or else of its registration.
func (t *Table) LastRan(credential Key, id ID) Commit {
	if r := t.find(&credential, id); r != 0 {
		return max(Commit(id), t.slots.At(r).latest.commit)
	}
	return Commit(id)
}

// Yielded reports whether session id is live, and ends whenever its slot is wanted.
func (t *Table) Yielded(credential Key, id ID) bool {
	r := t.find(&credential, id)
	return r != 0 && t.slots.At(r).yielded
}

// KeepAlive renews the lease of session id and reports whether it is live.
func (t *Table) KeepAlive(at Commit, credential Key, id ID) bool {
	t.beginOther(at)
	r := t.find(&credential, id)
	if r != 0 {
		t.renew(r)
	} else {
		t.askedAfter(&credential, id)
	}
	return r != 0
}

// Close ends session id at its client's request and reports whether it was
// live. Its client wants no more replies, so its receipt keeps none. A late or
// repeated close never touches a newer session.
func (t *Table) Close(at Commit, credential Key, id ID) bool {
	t.beginOther(at)
	r := t.find(&credential, id)
	if r != 0 {
		t.end(r, finished, &t.counts.Closed)
		return true
	}
	if m := t.history.Find(&credential); m != 0 && t.history.At(m).kept[0].id == id {
		t.release(m, true)
	}
	if t.exact {
		t.noteClosed(&credential, id)
	}
	return false
}

// End is Close on an operator's behalf. The client learns of it from its next
// request, as it would of an eviction.
func (t *Table) End(at Commit, credential Key, id ID) bool {
	t.beginOther(at)
	r := t.find(&credential, id)
	if r != 0 {
		t.end(r, displaced, &t.counts.EndedByOperator)
	}
	return r != 0
}

// Disown forgets every session, receipt and voucher, so that the outcome of any earlier
// session is unknown and no earlier nonce can register. It is for a log that
// continues after losing committed entries, whose receipts could be wrong. The
// lost entries' commit numbers must be below at.
func (t *Table) Disown(at Commit) {
	t.beginOther(at)
	t.history.Latch.Close()
	*t = Table{header: t.header}
	t.horizon, t.vouchers = ID(at), 0
	t.fold(uint64(t.horizon), 0)
}

// An ending says what a session's client still needs of it.
type ending uint8

const (
	finished   ending = iota // nothing
	superseded               // perhaps its replies, but its credential has gone on without them
	displaced                // perhaps its replies
)

// end frees a slot, leaves a receipt in its place and adds one to count.
func (t *Table) end(r flat.Ref, how ending, count *uint64) {
	s := t.slots.At(r)
	t.remember(t.slots.KeyAt(r), s, how)
	if s.name != 0 {
		t.names.Free(s.name)
	}
	if s.yielded {
		t.yielded--
	} else {
		t.uncount(r)
	}
	t.slots.Remove(r)
	*count++
}
