package broker

import (
	"corvale.example/harrowgate/internal/proto/rule"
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
		w := b.entry.Step
		if w.Command.Kind == wire.KindHandOver {
			dst = b.peekFleet(dst)
			continue
		}
		o := answer.Outcome{Commit: b.entry.Commit}
		if w.WellFormed && w.Submit.Session == 0 && w.Submit.MQTT == nil && !b.disowned() {
			o.Admission = b.table.PeekRegister(b.entry.Commit, *w.Registration(new(session.Registration)))
		}
		switch decision := o.Admission.Decision; {
		case decision == session.Opened && w.Submit.Tenure == wire.Lease:
			dst = answer.AwaitsLease(dst, &w.Command.Key, &w.Submit, b.entry.Commit, b.waited())
		case decision == session.Busy || decision == session.Full:
			if decision == session.Full {
				o.Waited = b.waited()
			}
			dst = b.answers.Submit(dst, b.table, &w.Command.Key, &w.Submit, &o)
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
	if !b.entry.Format.Has(rule.RecordExpiry) {
		expiryClock = 0 // an edge of an earlier version could not read it
	}
	return b.peek(dst, commands, true, expiryClock)
}

func (b *Broker) peek(dst, commands []byte, leads bool, expiryClock uint64) []byte {
	for b.ahead.over(commands); b.next(); {
		w := b.entry.Step
		var c wire.Close
		var p wire.Position
		switch kind, key := w.Command.Kind, &w.Command.Key; {
		case b.disowned():
			dst = wire.AppendNoAnswer(dst)
		case w.WellFormed:
			dst = b.peekSubmit(dst)
		case kind == wire.KindClose && c.Decode(w.Command.Body) == nil && !c.Quiet:
			if c.Session > wire.SessionID(b.entry.Commit) || b.isLive(c.Session) {
				dst = answer.Later(dst, key, &wire.Submit{Session: c.Session}, b.entry.Commit)
			} else {
				dst = answer.Closed(dst, b.table, key, c.Session, b.entry.Commit)
			}
		case kind == wire.KindFleet || kind == wire.KindHandOver:
			dst = b.peekFleet(dst)
		case kind == wire.KindKafka:
			dst = b.topicLog.PeekKafka(dst)
		case kind == wire.KindMQTTLease:
			dst = peekMQTTLease(b, dst)
		case kind == wire.KindMQTTRetained:
			b.listRetained(&dst)
		case kind == wire.KindMQTTPositions:
			b.topicLog.ListMQTTPositions(&dst)
		case kind == wire.KindBarrier && leads:
			dst = answer.Barrier(dst, b.entry.Commit, b.topicLog.LastDiscard(), expiryClock)
		case kind == wire.KindBarrier:
			dst = answer.Later(dst, key, &wire.Submit{}, b.entry.Commit)
		case kind == wire.KindPosition && b.topicLog.DecodePosition(&p) == nil:
			dst = b.topicLog.PeekPosition(dst, &p, leads)
		default:
			dst = wire.AppendNoAnswer(dst)
		}
	}
	return dst
}

func (b *Broker) isLive(id wire.SessionID) bool {
	return b.table.Expected(b.entry.Command.Key, id) != 0
}

// needsRenewal reports whether the running submit is a keep-alive that only the log can
// answer. Only a frozen lease that has been renewed since it froze has nothing to gain.
func (b *Broker) needsRenewal() bool {
	w := b.entry.Step
	if len(w.Submit.Writes) > 0 {
		return false
	}
	used, leased := b.table.LeaseUsed(w.Command.Key, w.Submit.Session)
	return leased && (used > 0 || !b.table.Frozen())
}

func (b *Broker) peekSubmit(dst []byte) []byte {
	w, applied := b.entry.Step, b.entry.Commit
	if b.refuseForeign(&dst, applied) {
		return dst
	}
	if w.Submit.MQTT != nil {
		return b.peekMQTT(dst)
	}
	o, id := answer.Outcome{Commit: b.entry.Commit, Requests: b.decided[:0]}, w.Submit.Session
	// A session above the commit number may have been registered in a view that this replica has not seen.
	undecided := id > wire.SessionID(b.entry.Commit)
	if id == 0 {
		o.Admission, o.RefusedFor = b.table.PeekRegister(applied, *b.registration(new(session.Registration))), b.refusedFor()
		id, undecided = o.Admission.Session, o.Admission.Decision != session.Resumed && o.Admission.Decision != session.Outdated
	}
	if undecided || b.needsRenewal() {
		return answer.Later(dst, &w.Command.Key, &w.Submit, b.entry.Commit)
	}
	o.Ended = !b.isLive(id)
	if !o.Ended {
		for i := range w.Submit.Writes {
			o.Requests = append(o.Requests, b.table.Peek(applied, *w.Request(new(session.Request), id, i)))
		}
	}
	return b.answers.Submit(dst, b.table, &w.Command.Key, &w.Submit, &o)
}
