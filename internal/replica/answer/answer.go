// Package answer puts what the client table decided into the frames that tell
// a client. It changes no state, and only a primary calls it.
package answer

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// An Outcome is what became of a submit.
type Outcome struct {
	Commit     wire.Commit       // a number that is committed
	Admission  session.Admission // of a registration
	Ended      bool              // the session that the submit names by number is not live
	LastTag    *wire.LastTag     // if the submit asks for it and was logged
	Requests   []session.Answer  // for its writes, as far as they were decided
	RefusedFor time.Duration     // see wire.AnswerTail
	Waited     time.Duration     // likewise
}

// A Writer appends answers. The zero Writer is ready.
type Writer struct {
	replies [wire.MaxWindow]wire.Reply
	kept    [wire.MaxWindow]session.Reply
}

// Submit appends the answer to s. The table is as s left it.
func (w *Writer) Submit(dst []byte, table *session.Table, key *wire.Key, s *wire.Submit, o *Outcome) []byte {
	var a wire.Answer // a literal would be copied
	a.Result, a.Session, a.Commit, a.Nonce, a.First, a.Replies = wire.OK, s.Session, o.Commit, s.Nonce, s.First, w.replies[:0]
	for i := range o.Requests {
		r := &o.Requests[i]
		a.Next, a.Replies = r.Expected, append(a.Replies, reply(r.Verdict, r.Reply))
		if r.Verdict == session.Undecided {
			a.RetryAfter = milliseconds(spread(key))
		}
	}
	switch admission := &o.Admission; admission.Decision {
	case 0:
		if o.Ended {
			a.Result = wire.SessionEnded
			w.attachEnding(&a, table, key, table.Receipt(o.Commit, *key, s.Session))
		} else {
			describeLive(&a, table, key, table.Yielded(*key, s.Session))
		}
	case session.Opened, session.TookOver, session.Resumed:
		a.Result, a.Session = wire.Registered, admission.Session
		describeLive(&a, table, key, admission.Yielded)
	case session.Passing:
		a.Result, a.Session, a.Next = wire.Registered, admission.Session, 0
		a.Ended, a.Roomy = true, table.Roomy()
		attach(&a, table.Receipt(o.Commit, *key, admission.Session))
	case session.NeedsFirst:
		a.Result, a.Next = wire.Gap, 1
	case session.Outdated:
		a.Result, a.RefusedFor = wire.Stale, whole(o.RefusedFor, time.Millisecond)
		w.attachEnding(&a, table, key, admission.Receipt)
	case session.Busy:
		a.Result, a.RetryAfter, a.Taken = wire.RetryLater, milliseconds(min(admission.RetryAfter, retryBusy)), true
	case session.Full:
		a.Result, a.RetryAfter = wire.RetryLater, milliseconds(min(admission.RetryAfter, spread(&s.Nonce)))
		a.Pressure = s.Tenure != wire.Lease // it may not yield, and has to wait for a lease
		a.Waited = whole(o.Waited, time.Millisecond)
	default:
		a.Result, a.RefusedFor = wire.Invalid, whole(o.RefusedFor, time.Millisecond)
	}
	a.Voucher = whole(o.Admission.Voucher, time.Second)
	if o.LastTag != nil && a.Result == wire.Registered {
		a.HasLastTag, a.LastTag = true, *o.LastTag
	}
	return a.Append(dst)
}

// Passed is Submit for the writes that session.Table.Pass has run in session id. The first has this offset.
func Passed(dst []byte, table *session.Table, id wire.SessionID, r *session.OneOff, offset uint64, digest session.Digest, voucher time.Duration) []byte {
	return wire.AppendPassed(dst, id, &r.Nonce, int(r.Requests), offset, uint64(digest), whole(voucher, time.Second), table.Roomy())
}

func describeLive(a *wire.Answer, table *session.Table, key *wire.Key, yielded bool) {
	a.Yielded, a.Roomy = yielded, table.Roomy()
	if yielded {
		a.Stay = milliseconds(table.Stay())
	} else {
		a.Pressure = table.Pressure()
	}
	if a.Next == 0 {
		a.Next = table.Expected(*key, a.Session)
	}
}

// attachEnding adds a receipt, and any replies that it keeps. They are those of
// the session's last requests, whichever the submit carried.
func (w *Writer) attachEnding(a *wire.Answer, table *session.Table, key *wire.Key, r session.Receipt) {
	attach(a, r)
	if r.Watermark == 0 {
		return
	}
	kept := table.AppendReplies(w.kept[:0], *key, r.Session)
	for _, original := range kept {
		a.First, a.Replies = r.Watermark-wire.RequestNum(len(kept))+1, append(a.Replies, reply(session.AlreadyApplied, original))
	}
}

func attach(a *wire.Answer, r session.Receipt) {
	a.Known = r.Known
	a.Receipt = wire.Receipt{Session: r.Session, Through: r.Watermark, Refused: r.Refused, Digest: uint64(r.Digest)}
}

// Closed appends the answer to the close of a session that is no longer live.
func Closed(dst []byte, table *session.Table, key *wire.Key, id wire.SessionID, commit wire.Commit) []byte {
	a := wire.Answer{Result: wire.Closed, Session: id, Commit: commit}
	attach(&a, table.Receipt(commit, *key, id))
	return a.Append(dst)
}

// Barrier appends the answer to a barrier that has this commit number. The expiry clock is 0 before format 5.
func Barrier(dst []byte, commit, lastDiscard wire.Commit, expiryClock uint64) []byte {
	return (&wire.Answer{Result: wire.OK, Commit: commit, Next: wire.RequestNum(max(lastDiscard, 1)), AnswerTail: wire.AnswerTail{ExpiryClock: expiryClock}}).Append(dst)
}

// Later appends retry_later for a command that was not decided. For a close, s
// has only its Session, and for a barrier nothing.
func Later(dst []byte, key *wire.Key, s *wire.Submit, commit wire.Commit) []byte {
	return AwaitsLease(dst, key, s, commit, 0)
}

// AwaitsLease is Later for the probe of a registration that has waited so long for a lease.
func AwaitsLease(dst []byte, key *wire.Key, s *wire.Submit, commit wire.Commit, waited time.Duration) []byte {
	return (&wire.Answer{
		Result: wire.RetryLater, RetryAfter: milliseconds(spread(key)), Session: s.Session, Commit: commit, Nonce: s.Nonce, First: s.First,
		AnswerTail: wire.AnswerTail{Waited: whole(waited, time.Millisecond)},
	}).Append(dst)
}

// Slots mostly come free because their holders close, long before any lease
// ends, so a client is told to come back within these times at the latest.
const (
	retryBusy   = time.Second
	retryLeast  = 100 * time.Millisecond
	retrySpread = 400 * time.Millisecond // by nonce or credential, so that a herd does not return together
)

func spread(id *[16]byte) time.Duration {
	return retryLeast + time.Duration(flat.Hash(id)%uint64(retrySpread))
}

func milliseconds(d time.Duration) uint32 {
	return uint32((d + time.Millisecond - 1) / time.Millisecond)
}

// whole rounds down, to at most what 32 bits hold.
func whole(d, unit time.Duration) uint32 { return uint32(min(d/unit, math.MaxUint32)) }

var results = [...]wire.Result{
	session.Applied: wire.Applied, session.Replayed: wire.Replayed, session.AlreadyApplied: wire.AlreadyApplied,
	session.Conflict: wire.Conflict, session.Stale: wire.Stale, session.Gap: wire.Gap, session.Undecided: wire.RetryLater,
}

func reply(verdict session.Verdict, r session.Reply) wire.Reply {
	if r.Refused {
		return wire.Reply{Result: wire.Refused, Commit: r.Commit, Offset: r.Value}
	}
	return wire.Reply{Result: results[verdict], Commit: r.Commit, Offset: r.Value}
}
