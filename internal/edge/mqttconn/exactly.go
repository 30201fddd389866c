package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file delivers at QoS 2. A client takes a PUBLISH for a repeat if it has had that packet id and no PUBREL since.
// Most clients hand the message to their program at the PUBREL, and answer a PUBREL even if they have lost its message.
// These rules make delivery exactly once, in order and in time, whichever connection or edge fails:
//
//   - The session stores a record's packet id before the first PUBLISH, and every repeat has that id.
//   - The session stores that the PUBREC has come before the PUBREL is sent, and no PUBLISH follows that.
//   - A group's PUBRELs leave in the order of their records, and no message at a lower QoS passes them.
//   - A command that has expired or been cancelled gets no PUBREL, and its id is not used again.
//   - The positions pass a record at its PUBCOMP. The session keeps the delivery until they have.
//   - A PUBCOMP proves a delivery only on the connection that carried the PUBLISH.

// mayEnd reports whether a record's PUBREL could have to be withheld.
func (c *Conn) mayEnd(r *wire.Record) bool {
	return c.config.Gateway && (r.Expires != 0 || r.IsFleetCommand())
}

// beginDelivery puts a delivery at the end of its group's queue. left is how long its record lasts, if that has an expiry.
func (c *Conn) beginDelivery(o *outgoing, s *subscription, r *wire.Record, left time.Duration) {
	c.wakeUnmet()
	o.holders = c.holdersOf(s, r)
	c.noteRecord(o, s, r, left)
	c.enqueue(o, published)
}

func (c *Conn) noteRecord(o *outgoing, s *subscription, r *wire.Record, left time.Duration) {
	o.group, o.sender, o.MayEnd = s.group, s, c.mayEnd(r)
	o.endsAt, o.unjudged = Never, c.config.Gateway && r.IsFleetCommand()
	if r.Binding {
		o.endsAt = c.now + left
	}
}

func (c *Conn) enqueue(o *outgoing, at stage) {
	i := slices.Index(c.outgoing, o)
	o.stage, c.outgoing = at, append(slices.Delete(c.outgoing, i, i+1), o)
	c.takeWindow(o.ID)
}

// resumeDelivery goes on with an earlier connection's delivery of a record that must not be published again, and reports whether there is one.
func (c *Conn) resumeDelivery(s *subscription, r *wire.Record, left time.Duration) bool {
	o := c.outgoingFor(s, r.Commit)
	if o == nil || o.stage != dormant || !o.Received && !r.Withheld() {
		return false
	}
	c.beginDelivery(o, s, r, left)
	o.stage, o.Received, o.unproven = received, true, true
	s.await(sent{id: o.ID, commit: r.Commit})
	c.noteSent(s, r)
	return true
}

// hasYetToMeet reports whether a subscription could still come to a delivery's record.
func (c *Conn) hasYetToMeet(s *subscription, o *outgoing) bool {
	return !s.ended && c.mayMeet(s, o) && (!s.started || s.next() <= o.Commit)
}

// isUnmet reports whether every subscription has passed a delivery that has not begun.
func (c *Conn) isUnmet(o *outgoing) bool {
	unknownGroup := o.Group > 0 && o.Group >= c.groups.Count // the edge has yet to hear of a split
	if unknownGroup || o.Unlisted && !c.subscribed {         // a client that has had no SUBACK subscribes again
		return false
	}
	return !slices.ContainsFunc(c.list, func(s *subscription) bool {
		return c.hasYetToMeet(s, o) && (!s.deferred || o.Unlisted || o.wasUnlisted)
	})
}

// owesUnlisted reports whether a subscription could still come to a delivery that an earlier connection began for one which it never stored.
func (c *Conn) owesUnlisted(s *subscription) bool {
	return slices.ContainsFunc(c.outgoing, func(o *outgoing) bool { return o.stage == dormant && o.wasUnlisted && c.hasYetToMeet(s, o) })
}

// wakeUnmet queues the deliveries of earlier connections whose records no subscription will read. They were
// finished, or their records or subscriptions have gone.
func (c *Conn) wakeUnmet() {
	unmet := func(o *outgoing) bool { return o.stage == dormant && c.isUnmet(o) }
	for i := slices.IndexFunc(c.outgoing, unmet); i >= 0; i = slices.IndexFunc(c.outgoing, unmet) {
		o := c.outgoing[i]
		if c.enqueue(o, published); (!o.Received || o.MayEnd) && !o.AnyCopy {
			o.sources = c.formerSenders(o)
		}
		if !o.awaitsRecord() {
			c.releaseUnread(o)
		}
	}
}

// releaseUnread lets a delivery go on without its record. Nothing then shows that a command is still live.
func (c *Conn) releaseUnread(o *outgoing) {
	if !o.Received {
		c.noteUnsent(o)
	}
	if o.stage = received; !o.MayEnd {
		o.Received, o.endsAt = true, Never
	}
}

// noteUnsent is for a delivery that ends though its record may never have been sent. Later ones then no longer show how far their subscriptions had come.
func (c *Conn) noteUnsent(unsent *outgoing) {
	for _, o := range c.outgoing {
		if o.Commit >= unsent.Commit && c.isInQueueOf(int(o.Group), unsent) {
			o.Sender = 0
		}
	}
}

func (o *outgoing) awaitsRecord() bool { return len(o.sources) > 0 }

// followsInherited reports whether a new subscription must wait for the deliveries of earlier connections, which may fill the client's window.
func (c *Conn) followsInherited(s *subscription) bool {
	return !s.inherited && slices.ContainsFunc(c.outgoing, func(o *outgoing) bool {
		return o.stage == dormant && slices.ContainsFunc(c.list, func(old *subscription) bool {
			return old.inherited && old.group == s.group && c.hasYetToMeet(old, o) && c.awaits(old)
		})
	})
}

// lastInherited returns how far a group's other subscriptions may go ahead of one that waits so.
func (c *Conn) lastInherited(group int) (last wire.Commit) {
	for _, o := range c.outgoing {
		if o.stage == dormant && c.isInQueueOf(group, o) {
			last = max(last, o.Commit)
		}
	}
	return last
}

// mustPass returns the commit number up to which a subscription has to read at once, so that inherited deliveries can finish.
func (c *Conn) mustPass(s *subscription) (through wire.Commit) {
	for _, o := range c.outgoing {
		if o.stage == dormant && c.mayMeet(s, o) {
			through = max(through, o.Commit)
		}
	}
	return through
}

// awaitsQueue reports whether a subscription's next record must wait for deliveries that have begun.
func (c *Conn) awaitsQueue(s *subscription, r *wire.Record) bool {
	if c.outgoingFor(s, r.Commit) != nil {
		return !c.hasRoomAtQoS2() || slices.ContainsFunc(c.outgoing, func(o *outgoing) bool { return o.awaitsRecord() && c.isInQueueOf(s.group, o) })
	}
	return c.owesRelease(s.group)
}

// owesRelease reports whether a message that the client hands on at once would pass one of a group's queue.
func (c *Conn) owesRelease(group int) bool {
	return slices.ContainsFunc(c.outgoing, func(o *outgoing) bool { return o.awaitsRelease() && c.isInQueueOf(group, o) })
}

// isInQueueOf reports whether a group's log has a delivery's record. One from before a split is in the queues of both groups.
func (c *Conn) isInQueueOf(group int, o *outgoing) bool {
	return c.groups.Writer(group, o.Commit) == int(o.Group)
}

func (o *outgoing) isUnderWay() bool { return published <= o.stage && o.stage < finished }

func (o *outgoing) awaitsRelease() bool { return o.stage == published || o.stage == received }

// isFinal reports whether no connection will publish a delivery again. One that goes on without a PUBREC is a command that has ended.
func (c *Conn) isFinal(o *outgoing) bool {
	return o.stage == received && (!o.Received || c.isStored(o.revision))
}

// sendReleases takes what is due from the front of each group's queue, and reports whether there was any.
func (c *Conn) sendReleases() (some bool) {
	if c.ending {
		return false
	}
	c.wakeUnmet()
	var waits [wire.MaxGroups]bool
	for _, o := range c.outgoing {
		switch {
		case o.awaitsRecord():
			c.askReview(o)
		case !c.isFinal(o) || waits[o.group]:
		case c.now >= o.endsAt:
			c.withhold(o)
			some = true
		case o.unjudged:
			c.askReview(o)
		default:
			c.trace(o)
			o.stage, c.out.Write, some = released, c.writer.Ack(c.out.Write, mqtt.PubRel, o.ID, nil), true
			c.noteExpiry(o.endsAt)
		}
		for group := 0; o.awaitsRelease() && group < max(1, int(c.groups.Count)); group++ {
			waits[group] = waits[group] || c.isInQueueOf(group, o)
		}
	}
	return some
}

// withhold ends a delivery without its PUBREL. The client keeps the message for good.
func (c *Conn) withhold(o *outgoing) {
	o.unproven = true
	c.withholdID(o.ID)
	c.finishDelivery(o, &mqtt.Packet{ID: o.ID})
	c.refund(1)
	c.closeIfWindowFills()
}

// takeReceipt takes a PUBREC or a PUBCOMP. Any that is out of turn is a repeat.
func (c *Conn) takeReceipt(p *mqtt.Packet) {
	switch o := c.outgoingWith(p.ID); {
	case o == nil && p.Type == mqtt.PubComp && p.ID == emptyID:
		c.emptyReceipts = min(c.emptyReceipts+1, c.emptyReleases)
	case o == nil:
	case p.Type == mqtt.PubComp && o.stage == released:
		o.unproven = o.unproven || p.Reason.Failed()
		c.finishDelivery(o, &mqtt.Packet{ID: p.ID})
	case p.Type == mqtt.PubComp || o.stage != published || o.awaitsRecord():
	case p.Reason == mqtt.OverQuota && !o.retried:
		o.sources, o.retried = []*subscription{o.sender}, true
		c.refund(c.sendWindow)
	case p.Reason.Failed():
		o.unproven = true
		c.finishDelivery(o, p)
	default:
		o.stage, o.Received, o.revision = received, true, c.revise()
	}
}

func (c *Conn) finishDelivery(o *outgoing, last *mqtt.Packet) {
	o.stage = finished
	delete(c.inFlight, o.ID)
	c.acknowledged(last)
}

// laggingHolder returns a subscription whose position has yet to pass a delivery's record, or nil.
// A position that is made after its subscription has started begins where the other stands.
func (c *Conn) laggingHolder(o *outgoing) *subscription {
	for _, s := range o.holders {
		lags := func(p position) bool { return (p.opened || !s.started) && p.commit < o.Commit }
		if slices.ContainsFunc(s.positions, lags) && slices.Contains(c.list, s) {
			return s
		}
	}
	return nil
}

// forgetDeliveries drops those that are over, and ids that were not needed. It reports whether there were any.
func (c *Conn) forgetDeliveries() (some bool) {
	for _, o := range c.outgoing {
		if o.stage == reserved && (c.ending || c.isUnmet(o)) {
			o.stage = finished
			c.noteUnsent(o)
		}
	}
	c.outgoing = slices.DeleteFunc(c.outgoing, func(o *outgoing) bool {
		if o.stage != finished {
			return false
		}
		if s := c.laggingHolder(o); s != nil && (c.persistent || o.unproven) {
			o.group = s.group // after a split, that may be another
			return false
		}
		c.returnID(o)
		some = true
		return true
	})
	// A full disk has little room for commits, so there this change is stored with a later delivery's, if one follows.
	if some && (!c.config.ReadsFull() || c.ending || !slices.ContainsFunc(c.outgoing, (*outgoing).isUnderWay)) {
		c.revise()
	}
	return some
}

// unhanded lists the records that an advance passes and does not prove to be delivered.
func (c *Conn) unhanded(s *subscription, from, to wire.Commit) wire.Unhanded {
	list := s.hadBefore.Above(from)
	for _, o := range c.outgoing {
		if o.unproven && o.MayEnd && from < o.Commit && o.Commit <= to {
			list = list.With(o.Commit-1, o.Commit)
		}
	}
	return list
}
