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

func (c *Conn) habitBit(s *subscription) uint64 {
	hash := wire.MQTTFilterHash(s.Filter)
	if c.assigned != "" {
		return 1 << (habitBits + hash%habitBits)
	}
	return 1 << ((hash + c.client) % habitBits)
}

// trace runs just before a delivery's PUBREL is sent.
func (c *Conn) trace(o *outgoing) {
	if c.persistent || !c.config.Gateway || c.config.ReadAll == nil || o.sender == nil {
		return
	}
	bit := c.habitBit(o.sender)
	c.shown |= bit
	if cmp.Or(c.habits, firstHabits)&bit != 0 && !c.isInUse(emptyID) {
		c.releaseNothing()
		o.tracer, c.out.Break = c.emptyReleases, len(c.out.Write)
	}
}

// finishAtGoodbye takes a goodbye in place of the next PUBCOMP, if that is shown to be right. It may have to wait for the socket's end.
func (c *Conn) finishAtGoodbye() {
	if !c.justLeft && !c.hungUp {
		return
	}
	i := slices.IndexFunc(c.outgoing, func(o *outgoing) bool { return o.stage == released })
	c.justLeft = c.justLeft && i >= 0
	c.learnHabit(c.justLeft)
	if !c.justLeft {
		return
	}
	o := c.outgoing[i]
	answers := o.tracer != 0 && o.tracer <= c.emptyReceipts
	c.justLeft = answers && !c.hungUp && !c.wakeAt(c.endedAt+farewellPatience)
	if answers && c.hungUp && c.config.ReadAll() {
		o.unproven = true
		c.finishDelivery(o, &mqtt.Packet{ID: o.ID})
		c.noteLoss("took a goodbye for a PUBCOMP", mqtt.Errorf(mqtt.Success, "record %d is not sent again, though behind a proxy its PUBREL may not have been read", o.Commit))
	}
}

// learnHabit notes, once, that the client has said goodbye while it owed a PUBCOMP, or that its library may have failed at a tracer.
func (c *Conn) learnHabit(owed bool) {
	before := cmp.Or(c.habits, firstHabits)
	after := before
	switch {
	case owed:
		after |= c.shown
	case !c.goodbye && c.emptyReceipts == 0:
		after &^= c.shown
	}
	c.shown = 0
	if after != before && !c.saidLast {
		c.learnt = after
		c.revision++
		c.askCheck() // a full disk may store that, and not the last word
	}
}
