package mqttsessions

import (
	"cmp"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client may come back with a clean start, under another identifier or none, and still hold messages that it was sent
// at QoS 2. So a new session takes its wire.MQTTOutbox.Drawn from whichever session of its credential has come furthest.

// newOutbox returns the outbox with which a session of a credential begins.
func (t *Table) newOutbox(credential *wire.Key) (outbox wire.MQTTOutbox) {
	for _, s := range t.seatsOf(credential) {
		outbox.Drawn, outbox.Habits = max(outbox.Drawn, s.Drawn), cmp.Or(outbox.Habits, s.Habits)
	}
	return outbox
}

// revise applies the running command's outbox to its session.
func (r *run) revise(s *session) {
	outbox := &r.command.MQTTOutbox
	if outbox.Habits != 0 && outbox.Revision > s.Revision {
		for ref, other := range r.seatsOf(&r.Command.Key) {
			if other.Drawn != 0 || other.connection == s.connection { // a checkpoint has no outbox for the others
				r.table.Edit(ref).Habits = outbox.Habits
			}
		}
	}
	s.Revise(outbox)
}

// handOnDrawn gives a session's count to the other session of its credential that has come furthest. It reports false if the count would be lost with the session.
func (t *Table) handOnDrawn(from flat.Ref) bool {
	drawn := t.table.At(from).Drawn
	if drawn == 0 {
		return true
	}
	var heir flat.Ref
	for ref, s := range t.seatsOf(t.table.KeyAt(from)) { // any seat's key leads to the same seats
		if ref != from && (heir == 0 || s.Drawn > t.table.At(heir).Drawn) {
			heir = ref
		}
	}
	if heir != 0 && t.table.At(heir).Drawn < drawn {
		t.table.Edit(heir).Drawn = drawn
	}
	return heir != 0
}
