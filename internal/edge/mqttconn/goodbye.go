package mqttconn

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway's clean session that ends before a PUBCOMP gets that record again. But Paho for Python sends no PUBCOMP if its program
// disconnects on getting a message, and such a program would get the same command at every poll. So a goodbye stands
// for the PUBCOMP if two things show that the client has read the PUBREL:
//
//   - It has answered a tracer, which is a PUBREL for no message, sent just before. So the PUBREL is not waiting in a proxy.
//   - It has closed its socket with nothing unread. The tracer has a TLS record of its own, so that reading it takes no more from the socket.
//
// Some libraries fail at a tracer. So only clients that have the habit of leaving in this way are sent any: see wire.MQTTOutbox.Habits.

const (
	// A habit's bit is one of the low habitBits for a client that has an identifier, and one of the next habitBits for a client that has none.
	habitBits = 31
	// firstHabits expects the habit of a client without an identifier, as Paho's subscribe.simple is. The top bit keeps habits from being 0.
	firstHabits = 1<<63 | (1<<habitBits-1)<<habitBits
)

type goodbyes struct {
	habits uint64 // as the session has them
	shown  uint64 // the bits of the subscriptions for which PUBRELs have been sent
	learnt uint64 // the habits to store, or 0
	// These count the PUBRELs for no message, and their PUBCOMPs.
	emptyReleases, emptyReceipts int
}

func (sub *subscriber) habitBit(s *subscription) uint64 {
	hash := wire.MQTTFilterHash(s.Filter)
	if sub.conn.assigned != "" {
		return 1 << (habitBits + hash%habitBits)
	}
	return 1 << ((hash + sub.conn.client) % habitBits)
}

// trace runs just before a delivery's PUBREL is sent.
func (sub *subscriber) trace(o *outgoing) {
	if sub.conn.persistent || !sub.config.Gateway || sub.config.ReadAll == nil || o.sender == nil {
		return
	}
	bit := sub.habitBit(o.sender)
	sub.shown |= bit
	if cmp.Or(sub.habits, firstHabits)&bit != 0 && !sub.isInUse(emptyID) {
		sub.releaseNothing()
		o.tracer, sub.out.Break = sub.emptyReleases, len(sub.out.Write)
	}
}

// finishAtGoodbye takes the client's goodbye in place of the next PUBCOMP, if that is shown to be right. It reports whether it must wait
// for the socket's end, and be called again. Without a goodbye, it only learns from how the socket has ended.
func (sub *subscriber) finishAtGoodbye(justLeft bool) (waits bool) {
	if !justLeft && !sub.conn.hungUp {
		return false
	}
	i := slices.IndexFunc(sub.outgoing, func(o *outgoing) bool { return o.stage == released })
	owed := justLeft && i >= 0
	if sub.learnHabit(owed); !owed {
		return false
	}
	o := sub.outgoing[i]
	answers := o.tracer != 0 && o.tracer <= sub.emptyReceipts
	if answers && sub.conn.hungUp && sub.config.ReadAll() {
		o.unproven = true
		sub.finishDelivery(o, &mqtt.Packet{ID: o.ID})
		sub.noteLoss("took a goodbye for a PUBCOMP", mqtt.Errorf(mqtt.Success, "record %d is not sent again, though behind a proxy its PUBREL may not have been read", o.Commit))
	}
	return answers && !sub.conn.hungUp && !sub.wakeAt(sub.conn.endedAt+farewellPatience)
}

// learnHabit notes, once, that the client has said goodbye while it owed a PUBCOMP, or that its library may have failed at a tracer.
func (sub *subscriber) learnHabit(owed bool) {
	before := cmp.Or(sub.habits, firstHabits)
	after := before
	switch {
	case owed:
		after |= sub.shown
	case !sub.conn.goodbye && sub.emptyReceipts == 0:
		after &^= sub.shown
	}
	sub.shown = 0
	if after != before && !sub.conn.saidLast {
		sub.learnt = after
		sub.revision++
		sub.checks.askCheck() // a full disk may store that, and not the last word
	}
}
