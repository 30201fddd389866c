package mqttsessions

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file tells an MQTT connection what has become of its session, also when the log has no room for the question.

// check answers a check, and returns the connection's session if it still has one. A session that
// would not outlast its connection is not needed for reading, so one that has only been forgotten passes.
func (r *run) check() (wire.Result, flat.Ref) {
	if ref := r.find(&r.Command.Key, r.Submit.Session); ref != 0 {
		if r.table.At(ref).cut {
			return wire.SessionEnded, 0
		}
		return wire.OK, ref
	}
	if successor, _, _, _ := r.findSeats(r.command.Client); successor != 0 || r.command.Persistent {
		return wire.SessionEnded, 0
	}
	return wire.OK, 0
}

// Peek answers a submit without the log, or returns the result 0 if it must wait. It also reports whether logging
// the submit would change nothing. It answers a CONNECT that a later one has
// overtaken, or that is one too many, since those would waste a full disk's reserve.
// On a full disk it answers a check that has no outbox, since the reading that waits for that may free space.
func (t *Table) Peek(host Host, request Request) (_ wire.Result, news []byte, settled bool) {
	r := t.begin(host, request)
	switch {
	case r.Submit.Session > wire.SessionID(r.Commit) || t.command.DecodeIn(r.Format, r.Submit) != nil:
	case r.Submit.Session == 0:
		own, _, _, _, contested := r.chooseSeat()
		if contested && r.DiskFull {
			return wire.Refused, nil, true
		}
		if own != 0 && t.table.At(own).nonce != r.Submit.Nonce && wire.SessionID(r.Submit.Since) < t.table.At(own).connection {
			return wire.Stale, nil, true
		}
	case r.DiskFull && t.command.Checks && t.command.Revision == 0:
		result, ref := r.check()
		if ref == 0 || !t.table.At(ref).shares() {
			return result, nil, true
		}
		// Only the log can move a share. But the answer that told the member of a move may have been lost.
		s := t.table.At(ref)
		keeps := func(next, now wire.MQTTSubscription) bool { return now.Deal.Held&^next.Deal.Held == 0 }
		// While a new deal waits for room, the member goes on reading the shares that it holds.
		if dealt := r.dealt(s); slices.EqualFunc(dealt, s.Subscriptions, keeps) {
			return result, s.news(), slices.Equal(dealt, s.Subscriptions)
		}
	}
	return 0, nil, false
}

// RevisesOutbox reports whether a submit is a check that stores how far deliveries have come.
func (t *Table) RevisesOutbox(format wire.Format, s *wire.Submit) bool {
	return wire.IsMQTTCheck(s.MQTT) && t.command.DecodeIn(format, s) == nil && t.command.Revision != 0
}

// refuseOusted answers the command of a connection that has lost its session. If that command
// ran before, the answer has a reply for each write.
func (r *run) refuseOusted(a *wire.Answer) wire.Result {
	for seat := range wire.MaxMQTTSeats {
		if ref := r.table.Find(seatKey(&r.Command.Key, seat)); ref != 0 && r.table.At(ref).ousted == (oustedConnection{r.Submit.Session, r.command.Number}) {
			a.Replies = slices.Repeat([]wire.Reply{{Result: wire.Replayed}}, len(r.Submit.Writes))
		}
	}
	return wire.SessionEnded
}
