package broker

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// Probe answers a batch of registrations from applied state, and changes
// nothing. One that needs no free slot (a retry, a takeover, an outdated nonce)
// gets the mark of no answer, and should be submitted at once. Any other is
// told to retry later.
func (b *Broker) Probe(dst, commands []byte) []byte {
	w := &b.walk
	for w.over(commands, 1, math.MaxUint64); w.next(); {
		if !w.wellFormed || w.submit.Session != 0 {
			dst = wire.AppendNoAnswer(dst)
			continue
		}
		a := b.newAnswer(b.commit)
		switch admission := b.table.PeekRegister(session.Commit(b.commit), w.registration()); admission.Decision {
		case session.Opened:
			retryLater(&a, spread(&a.Nonce))
			dst = a.Append(dst)
		case session.Busy, session.Full:
			admit(&a, admission)
			dst = a.Append(dst)
		default:
			dst = wire.AppendNoAnswer(dst)
		}
	}
	return dst
}

// Peek answers a batch that cannot be logged, and changes nothing. Repeats get
// their original replies and ended sessions their receipts; whatever needs the
// log is told to retry later. Its answers are right even on a deposed primary.
func (b *Broker) Peek(dst, commands []byte) []byte {
	w := &b.walk
	for w.over(commands, 1, math.MaxUint64); w.next(); {
		var c wire.Close
		var p wire.Position
		switch kind := w.command.Kind; {
		case w.wellFormed:
			dst = b.peekSubmit(dst)
		case kind == wire.KindClose && c.Decode(w.command.Body) == nil && !c.Quiet:
			a := wire.Answer{Result: wire.Closed, Session: c.Session, Commit: b.commit}
			if c.Session > b.commit || b.isLive(c.Session) {
				retryLater(&a, b.backoff())
			}
			dst = b.appendAnswer(dst, &a)
		case kind == wire.KindPosition && p.Decode(w.command.Body) == nil:
			dst = (&wire.Positioned{ID: p.ID, Result: wire.RetryLater}).Append(dst)
		default:
			dst = wire.AppendNoAnswer(dst)
		}
	}
	return dst
}

func (b *Broker) isLive(id uint64) bool {
	return b.table.Expected(b.walk.command.Key, session.ID(id)) != 0
}

func (b *Broker) backoff() time.Duration { return spread(&b.walk.command.Key) }

func (b *Broker) peekSubmit(dst []byte) []byte {
	w, applied := &b.walk, session.Commit(b.commit)
	a := b.newAnswer(b.commit)
	switch {
	case a.Session == 0:
		admission := b.table.PeekRegister(applied, w.registration())
		if admission.Decision == session.Resumed || admission.Decision == session.Outdated {
			admit(&a, admission)
		} else {
			retryLater(&a, b.backoff())
		}
	case a.Session > b.commit:
		// It may have been registered in a view that this replica has not seen.
		retryLater(&a, b.backoff())
	case !b.isLive(a.Session):
		a.Result = wire.SessionEnded
	}
	if live(a.Result) {
		for i := range w.submit.Writes {
			r := reply(b.table.Peek(applied, w.request(a.Session, i)))
			if r.Result == wire.RetryLater {
				a.RetryAfter = milliseconds(b.backoff())
			}
			a.Replies = append(a.Replies, r)
		}
	}
	return b.appendAnswer(dst, &a)
}
