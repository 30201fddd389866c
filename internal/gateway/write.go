package gateway

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Write is a record to append. Its topic and size must be valid, and its
// checksum set.
type Write struct {
	wire.Write
	// Due, if not 0, is the host's time after which it must not run. The core turns
	// it into a Deadline.
	Due time.Duration
	// Unsure says that its true deadline is not known, and Deadline is only the earliest that it may be.
	Unsure bool
	// Offered says that it may have been sent before, under whichever nonce. A host sets it for a write of an earlier run.
	Offered bool
	// earlyMillis is the most by which the Deadline of any of its copies may lie before Due.
	earlyMillis uint16
	// ExpiresAt, if not 0, is the host's time from which no gateway may be given its
	// payload. The core turns it into an Expiry. It may be negative.
	ExpiresAt time.Duration
	Ref       any // the host's own, comparable; returned with the outcome
}

// Status is what became of a write. Zero means that it is not known yet.
type Status uint8

// The ways in which a write ends.
const (
	Acknowledged Status = iota + 1 // it ran once, and Commit and Offset are its reply
	ReplyLost                      // a receipt shows that it ran once
	Refused                        // the broker declined it: it did not run
	Unknown                        // it ran at most once
	Unfinished                     // it may yet run; only from Abandon
	Unsent                         // it did not run; only from Abandon
)

// An Outcome is the end of a write.
type Outcome struct {
	Status  Status
	Session wire.SessionID
	Request wire.RequestNum
	Commit  wire.Commit
	Offset  uint64
	Reason  uint64 // with Refused: one of wire's reasons, RefusedOldFormat, or 0 if only a receipt told
}

// Finished is a write with its outcome.
type Finished struct {
	Write
	Outcome
}

// A request is the sending history of something that awaits an answer.
type request struct {
	sentAt  time.Duration // of the last transmission
	sends   uint32
	dropped uint32 // of those within a session, the ones that an edge dropped or that never left the host
}

func (r *request) sent(now time.Duration) { r.sentAt, r.sends = now, r.sends+1 }

type entry struct {
	Write
	request
	outcome Outcome
	retries uint8 // see retryRefused
}

// keptEntries is the most capacity that an empty queue holds on to.
const keptEntries = 2 * wire.MaxWindow

// A queue is a first-in, first-out list of writes in one slice.
type queue struct {
	entries []entry
	head    int
}

func (q *queue) len() int { return len(q.entries) - q.head }

func (q *queue) at(i int) *entry { return &q.entries[q.head+i] }

func (q *queue) push(e entry) {
	if len(q.entries) == cap(q.entries) && q.head >= q.len() {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
	q.entries = append(q.entries, e)
}

func (q *queue) pop() {
	q.entries[q.head] = entry{}
	q.head++
	if q.len() > 0 {
		return
	}
	q.entries, q.head = q.entries[:0], 0
	if cap(q.entries) > keptEntries {
		q.entries = nil
	}
}

func (q *queue) delete(i int) { q.entries = slices.Delete(q.entries, q.head+i, q.head+i+1) }
