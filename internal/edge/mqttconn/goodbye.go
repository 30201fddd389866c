package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway's clean session that ends before a PUBCOMP gets that record again. But Paho for Python sends no PUBCOMP if its program
// disconnects on getting a message, and such a program would get the same command at every poll. So a goodbye stands
// for the PUBCOMP if three things show that the client has read the PUBREL:
//
//   - It has answered the tracers, which are PUBRELs for no message, sent just before. So the PUBREL is not waiting in a proxy.
//   - It has closed its socket with nothing unread. The PUBREL has a TLS record of its own, so that reading a tracer does not take it from the socket.
//   - It has the habit of leaving at that very point. A proxy hides unread bytes, and a program that leaves by a timer may stop there by chance.

// tracers is 2, since a program that looks at its timer between packets mostly leaves after one that it has had to wait for.
const tracers = 2

// A habit is what is known of how one client leaves one filter's deliveries.
type habit uint64

const (
	noHabit    habit = iota // it is sent no tracers, at which some libraries fail
	leftOnce                // its last visit ended with a goodbye while it owed a PUBCOMP
	leftTwice               // and so did the one before, and the last had answered its tracers
	leavesHere              // it has left twice at one command, so its program ends at such commands, whatever it does otherwise
)

// wire.MQTTOutbox.Habits has a habit in each two bits: habitSlots for clients that have an identifier, and then as many for those that have none.
const (
	habitSlots = 15
	// habitsMark keeps them from being 0. Habits without it have another layout, and are ignored.
	habitsMark = 1 << 62
)

type goodbyes struct {
	habits uint64 // as the session has them
	learnt uint64 // the habits to store, or 0
	// These have a bit for each habit's slot.
	shown     uint32 // a PUBREL has been sent
	completed uint32 // and answered
	// These count the PUBRELs for no message, and their PUBCOMPs.
	emptyReleases, emptyReceipts int
}

func (sub *subscriber) habitSlot(s *subscription) uint64 {
	hash := wire.MQTTFilterHash(s.Filter)
	if sub.conn.assigned != "" {
		return habitSlots + hash%habitSlots
	}
	return (hash + sub.conn.client) % habitSlots
}

func habitIn(habits, slot uint64) habit {
	if habits&habitsMark == 0 {
		return noHabit
	}
	return habit(habits >> (2 * slot) & 3)
}

func withHabit(habits, slot uint64, h habit) uint64 {
	switch {
	case habitIn(habits, slot) == h:
		return habits
	case habits&habitsMark == 0:
		habits = habitsMark
	}
	return habits&^(3<<(2*slot)) | uint64(h)<<(2*slot)
}

func (sub *subscriber) hasHabits(o *outgoing) bool {
	return !sub.conn.persistent && sub.config.Gateway && sub.config.ReadAll != nil && o.sender != nil
}

// trace runs just before a delivery's PUBREL is sent.
func (sub *subscriber) trace(o *outgoing) {
	if !sub.hasHabits(o) {
		return
	}
	slot := sub.habitSlot(o.sender)
	sub.shown |= 1 << slot
	if habitIn(sub.habits, slot) != noHabit && !sub.isInUse(emptyID) {
		for range tracers {
			sub.releaseNothing()
		}
		o.tracer, sub.out.Break = sub.emptyReleases, len(sub.out.Write)
	}
}

// noteCompleted follows a delivery's PUBCOMP.
func (sub *subscriber) noteCompleted(o *outgoing) {
	if sub.hasHabits(o) {
		sub.completed |= 1 << sub.habitSlot(o.sender)
	}
}

// finishAtGoodbye takes the client's goodbye in place of the next PUBCOMP, if that is shown to be right. It reports whether it must wait
// for the socket's end, and be called again. Without a goodbye, it only learns from how the socket has ended.
func (sub *subscriber) finishAtGoodbye(justLeft bool) (waits bool) {
	if !justLeft && !sub.conn.hungUp {
		return false
	}
	i := slices.IndexFunc(sub.outgoing, func(o *outgoing) bool { return o.stage == released && sub.hasHabits(o) })
	if !justLeft || i < 0 {
		sub.learnHabits(sub.habitsAfterVisit())
		return false
	}
	o := sub.outgoing[i]
	answers := o.tracer != 0 && o.tracer <= sub.emptyReceipts
	if answers && !sub.conn.hungUp && !sub.wakeAt(sub.conn.endedAt+farewellPatience) {
		return true
	}
	slot := sub.habitSlot(o.sender)
	isRepeat := sub.completed&(1<<slot) == 0 && o.Commit < wire.Commit(sub.conn.session)
	next, counts := habitIn(sub.habits, slot).afterLeaving(answers && sub.conn.hungUp && sub.config.ReadAll(), isRepeat)
	if sub.learnHabits(withHabit(sub.habitsAfterVisit(), slot, next)); counts {
		o.unproven = true
		sub.finishDelivery(o, &mqtt.Packet{ID: o.ID})
		sub.noteLoss("took a goodbye for a PUBCOMP", mqtt.Errorf(mqtt.Success, "record %d is not sent again, though behind a proxy its PUBREL may not have been read", o.Commit))
	}
	return false
}

// afterLeaving returns the habit after a goodbye in place of a PUBCOMP, and whether that goodbye counts. traced says that
// the client seems to have read the PUBREL, and isRepeat that the delivery is the one at which its last visit ended.
func (h habit) afterLeaving(traced, isRepeat bool) (next habit, counts bool) {
	switch {
	case h == leavesHere:
		return h, traced
	case !traced:
		return leftOnce, false
	case h == leftOnce && isRepeat:
		return leavesHere, true
	}
	return leftTwice, h == leftTwice
}

// habitsAfterVisit returns the habits without those that this connection belies by ending otherwise.
// Any habit ends if the client's library may have failed at a tracer.
func (sub *subscriber) habitsAfterVisit() uint64 {
	habits, failed := sub.habits, !sub.conn.goodbye && sub.emptyReceipts == 0
	for slot := range uint64(2 * habitSlots) {
		if sub.shown&(1<<slot) != 0 && (failed || sub.conn.goodbye && habitIn(habits, slot) != leavesHere) {
			habits = withHabit(habits, slot, noHabit)
		}
	}
	return habits
}

// learnHabits has them stored, once for a connection.
func (sub *subscriber) learnHabits(habits uint64) {
	sub.shown = 0
	if habits != sub.habits && !sub.conn.saidLast {
		sub.learnt = habits
		sub.revision++
		sub.checks.askCheck() // a full disk may store that, and not the last word
	}
}
