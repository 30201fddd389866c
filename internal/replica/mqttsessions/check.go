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

// Peek answers a submit without the log, or reports false if it must wait. It answers a CONNECT that a later one has
// overtaken, or that is one too many, since those would waste a full disk's reserve.
// On a full disk it answers a check, since the reading that waits for that may free space.
func (t *Table) Peek(host Host, request Request) (wire.Result, bool) {
	r := t.begin(host, request)
	switch {
	case r.Submit.Session > wire.SessionID(r.Commit) || t.command.DecodeIn(r.Format, r.Submit) != nil:
	case r.Submit.Session == 0:
		own, _, _, _, contested := r.chooseSeat()
		if contested && r.DiskFull {
			return wire.Refused, true
		}
		return wire.Stale, own != 0 && t.table.At(own).nonce != r.Submit.Nonce && wire.SessionID(r.Submit.Since) < t.table.At(own).connection
	case r.DiskFull && t.command.Checks:
		result, ref := r.check()
		return result, ref == 0 || slices.Equal(r.dealt(t.table.At(ref)), t.table.At(ref).Subscriptions) // only the log can move a share
	}
	return 0, false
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
