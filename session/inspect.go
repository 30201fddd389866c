package session

import "time"

// Counts are totals over the whole log, so they are the same on every replica.
type Counts struct {
	Registered      uint64 // sessions opened
	Outdated        uint64 // registrations whose nonce was too old
	Deferred        uint64 // logged registrations told to retry later
	Closed          uint64 // sessions ended by their client
	TakenOver       uint64 // sessions replaced by their own credential
	Evicted         uint64 // sessions removed after their lease ran out
	EndedByOperator uint64
	Applied         uint64 // requests that ran
	Refused         uint64 // requests that the state machine declined
	Repeated        uint64 // requests answered with a stored reply
	Rejected        uint64 // conflicts, gaps, stale requests and those of ended sessions
	Forgotten       uint64 // credentials dropped with their receipts
	PeakSessions    uint64
	Yielded         uint64 // yielded sessions whose slot was taken
	Passed          uint64 // sessions that had no slot, and ended within their command
}

// fields lists the counts of a version 1 snapshot, in order.
func (c *Counts) fields() []*uint64 {
	return []*uint64{
		&c.Registered, &c.Outdated, &c.Deferred, &c.Closed, &c.TakenOver, &c.Evicted, &c.EndedByOperator,
		&c.Applied, &c.Refused, &c.Repeated, &c.Rejected, &c.Forgotten, &c.PeakSessions,
	}
}

// Stats describes a table.
type Stats struct {
	Limits       Limits
	Counts       Counts
	Room         Room
	Sessions     int // live, lapsed and yielded ones included
	Lapsed       int
	Yielded      int
	Receipts     int // credentials remembered
	Protected    int // of those, the ones whose receipt cannot be dropped yet
	Horizon      ID
	Pressure     bool
	Frozen       bool
	TableBytes   int64 // memory held for sessions, spare pages for snapshots included
	ReceiptBytes int64 // the same for receipts
}

// Stats returns the table's figures in constant time.
func (t *Table) Stats() Stats {
	return Stats{
		Limits: t.limits, Counts: t.counts, Room: t.Room(),
		Sessions: t.slots.Len(), Lapsed: t.lapse.count, Yielded: t.yielded, Receipts: t.history.Len(), Protected: t.protected,
		Horizon: t.horizon, Pressure: t.Pressure(), Frozen: t.frozen,
		TableBytes: t.slots.Bytes() + t.rings.Bytes() + t.names.Bytes(), ReceiptBytes: t.history.Bytes() + t.earlier.Bytes() + t.spilled.Bytes() + t.stranded[ranSomething].Bytes() + t.stranded[ranNothing].Bytes(),
	}
}

// Record is everything that the table knows about one credential.
type Record struct {
	Live       *Info // nil if it has no session
	Remembered bool  // if not, Horizon is the table's
	Latest     ID    // its last session to end
	Horizon    ID
	Receipts   []Receipt // newest first
	Replies    []Reply   // to the last requests of Receipts[0], oldest first
}

// Info describes a live session.
type Info struct {
	ID         ID
	Nonce      Nonce
	Window     int
	Watermark  RequestNum
	Digest     Digest
	LastCommit Commit
	Idle       time.Duration
	Lapsed     bool
	Yielded    bool
	Replies    []Held // oldest first
}

// Held is a reply that a session still holds.
type Held struct {
	Number   RequestNum
	Checksum Checksum
	Reply    Reply
}

// Inspect returns a copy of what the table knows about credential.
func (t *Table) Inspect(credential Key) Record {
	m := t.recall(&credential)
	record := Record{Remembered: m.latest != 0, Latest: m.latest, Horizon: m.horizon}
	for i := range m.kept {
		if m.kept[i].id != 0 {
			record.Receipts = append(record.Receipts, m.receipt(i))
		}
	}
	record.Replies = t.AppendReplies(nil, credential, m.kept[0].id)
	r := t.slots.Find(&credential)
	if r == 0 {
		return record
	}
	s := t.slots.At(r)
	record.Live = &Info{
		ID: s.id, Nonce: s.nonce, Window: int(s.window), Watermark: s.watermark, Digest: s.digest,
		LastCommit: s.lastCommit, Idle: t.idle(s), Lapsed: !s.yielded && t.lapsed(r), Yielded: s.yielded,
	}
	for age := s.replies(); age > 0; age-- {
		checksum, reply := t.reply(s, age-1)
		record.Live.Replies = append(record.Live.Replies, Held{s.watermark - age + 1, checksum, reply})
	}
	return record
}

// Len returns the number of live sessions, lapsed and yielded ones included.
func (t *Table) Len() int { return t.slots.Len() }
