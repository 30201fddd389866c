package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/session"
)

// Probe answers a batch of registrations from applied state, and changes
// nothing. One that needs no free slot (a retry, a takeover, an outdated nonce,
// one that may yield) gets the mark of no answer, and should be submitted at once. Any other is
// told to retry later. So is the report of an HTTPS read, if it needs to be logged.
func (b *Broker) Probe(dst, commands []byte) []byte {
	for b.ahead.over(commands); b.next(); {
		w := b.walk
		if w.command.Kind == wire.KindHandOver {
			dst = b.peekFleet(dst)
			continue
		}
		o := answer.Outcome{Commit: b.commit}
		if w.wellFormed && w.submit.Session == 0 && w.submit.MQTT == nil && !b.disowned() {
			o.Admission = b.table.PeekRegister(b.commit, *w.registration(new(session.Registration)))
		}
		switch decision := o.Admission.Decision; {
		case decision == session.Opened && w.submit.Tenure == wire.Lease:
			dst = answer.AwaitsLease(dst, &w.command.Key, &w.submit, b.commit, b.waited())
		case decision == session.Busy || decision == session.Full:
			if decision == session.Full {
				o.Waited = b.waited()
			}
			dst = b.answers.Submit(dst, b.table, &w.command.Key, &w.submit, &o)
		default:
			dst = wire.AppendNoAnswer(dst)
		}
	}
	return dst
}

// Peek answers a batch that cannot be logged, and changes nothing. Repeats get
// their original replies, ended sessions their receipts, and positions that need not
// move their numbers; whatever needs the log is told to retry later. Its answers are right even on a deposed primary.
func (b *Broker) Peek(dst, commands []byte) []byte { return b.peek(dst, commands, false, 0) }

// PeekAsPrimary also lets barriers pass, and says where positions are. It is for a primary that has led since the commands were sent,
// and has read the expiry clock since they came.
func (b *Broker) PeekAsPrimary(dst, commands []byte, expiryClock uint64) []byte {
	if b.format < wire.Format5 {
		expiryClock = 0 // an edge of an earlier version could not read it
	}
	return b.peek(dst, commands, true, expiryClock)
}

func (b *Broker) peek(dst, commands []byte, leads bool, expiryClock uint64) []byte {
	for b.ahead.over(commands); b.next(); {
		w := b.walk
		var c wire.Close
		var p wire.Position
		switch kind, key := w.command.Kind, &w.command.Key; {
		case b.disowned():
			dst = wire.AppendNoAnswer(dst)
		case w.wellFormed:
			dst = b.peekSubmit(dst)
		case kind == wire.KindClose && c.Decode(w.command.Body) == nil && !c.Quiet:
			if c.Session > wire.SessionID(b.commit) || b.isLive(c.Session) {
				dst = answer.Later(dst, key, &wire.Submit{Session: c.Session}, b.commit)
			} else {
				dst = answer.Closed(dst, b.table, key, c.Session, b.commit)
			}
		case kind == wire.KindFleet || kind == wire.KindHandOver:
			dst = b.peekFleet(dst)
		case kind == wire.KindKafka:
			dst = peekKafka(b, dst)
		case kind == wire.KindMQTTLease:
			dst = peekMQTTLease(b, dst)
		case kind == wire.KindMQTTRetained:
			b.listRetained(&dst)
		case kind == wire.KindMQTTPositions:
			b.listMQTTPositions(&dst)
		case kind == wire.KindBarrier && leads:
			dst = answer.Barrier(dst, b.commit, expiryClock)
		case kind == wire.KindBarrier:
			dst = answer.Later(dst, key, &wire.Submit{}, b.commit)
		case kind == wire.KindPosition && b.decodePosition(&p) == nil:
			dst = b.peekPosition(dst, &p, leads)
		default:
			dst = wire.AppendNoAnswer(dst)
		}
	}
	return dst
}

func (b *Broker) isLive(id wire.SessionID) bool {
	return b.table.Expected(b.walk.command.Key, id) != 0
}

// needsRenewal reports whether the running submit is a keep-alive that only the log can
// answer. Only a frozen lease that has been renewed since it froze has nothing to gain.
func (b *Broker) needsRenewal() bool {
	w := b.walk
	if len(w.submit.Writes) > 0 {
		return false
	}
	used, leased := b.table.LeaseUsed(w.command.Key, w.submit.Session)
	return leased && (used > 0 || !b.table.Frozen())
}

func (b *Broker) peekSubmit(dst []byte) []byte {
	w, applied := b.walk, b.commit
	if b.refuseForeign(&dst, applied) {
		return dst
	}
	if w.submit.MQTT != nil {
		return b.peekMQTT(dst)
	}
	o, id := answer.Outcome{Commit: b.commit, Requests: b.decided[:0]}, w.submit.Session
	// A session above the commit number may have been registered in a view that this replica has not seen.
	undecided := id > wire.SessionID(b.commit)
	if id == 0 {
		o.Admission, o.RefusedFor = b.table.PeekRegister(applied, *b.registration(new(session.Registration))), b.refusedFor()
		id, undecided = o.Admission.Session, o.Admission.Decision != session.Resumed && o.Admission.Decision != session.Outdated
	}
	if undecided || b.needsRenewal() {
		return answer.Later(dst, &w.command.Key, &w.submit, b.commit)
	}
	o.Ended = !b.isLive(id)
	if !o.Ended {
		for i := range w.submit.Writes {
			o.Requests = append(o.Requests, b.table.Peek(applied, *w.request(new(session.Request), id, i)))
		}
	}
	return b.answers.Submit(dst, b.table, &w.command.Key, &w.submit, &o)
}
