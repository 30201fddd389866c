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
//     A restore can cancel any command, so one from before it gets a PUBREL only if this connection has read its record.
//   - A gateway's deliveries get new ids after a restore, since the lost history may have used theirs for other commands.
//   - The positions pass a record at its PUBCOMP. The session keeps the delivery until they have.
//   - A PUBCOMP proves a delivery only on the connection that carried the PUBLISH.

// mayEnd reports whether a record's PUBREL could have to be withheld.
func (sub *subscriber) mayEnd(r *wire.Record) bool {
	return sub.config.Gateway && (r.Expires != 0 || r.IsFleetCommand())
}

// beginDelivery puts a delivery at the end of its group's queue. left is how long its record lasts, if that has an expiry.
func (sub *subscriber) beginDelivery(o *outgoing, s *subscription, r *wire.Record, left time.Duration) {
	o.holders = sub.holdersOf(s, r)
	sub.noteRecord(o, s, r, left)
	sub.enqueue(o, published)
}

func (sub *subscriber) noteRecord(o *outgoing, s *subscription, r *wire.Record, left time.Duration) {
	o.group, o.sender, o.MayEnd = s.group, s, sub.mayEnd(r)
	o.endsAt, o.unjudged = Never, sub.config.Gateway && r.IsFleetCommand()
	if r.Binding {
		o.endsAt = sub.now + left
	}
}

func (sub *subscriber) enqueue(o *outgoing, at stage) {
	i := slices.Index(sub.outgoing, o)
	o.stage, sub.outgoing = at, append(slices.Delete(sub.outgoing, i, i+1), o)
	sub.takeWindow(o.ID)
}

// resumeDelivery goes on with an earlier connection's delivery of a record that must not be published again, and reports whether there is one.
func (sub *subscriber) resumeDelivery(s *subscription, r *wire.Record, left time.Duration) bool {
	o := sub.outgoingFor(s, r.Commit)
	if o == nil || o.stage != dormant || !o.Received && !r.Withheld() {
		return false
	}
	sub.beginDelivery(o, s, r, left)
	o.stage, o.Received, o.unproven = received, true, true
	s.await(sent{id: o.ID, commit: r.Commit})
	sub.noteSent(s, r)
	return true
}

// hasYetToMeet reports whether a subscription could still come to a delivery's record.
func (g readGroups) hasYetToMeet(s *subscription, o *outgoing) bool {
	return !s.ended && g.mayMeet(s, o) && (!s.started || s.next() <= o.Commit)
}

// isUnmet reports whether every subscription has passed a delivery that has not begun.
func (sub *subscriber) isUnmet(o *outgoing) bool {
	unknownGroup := o.Group > 0 && o.Group >= sub.groups.Count // the edge has yet to hear of a split
	if unknownGroup || o.Unlisted && !sub.subscribed {         // a client that has had no SUBACK subscribes again
		return false
	}
	return !slices.ContainsFunc(sub.list, func(s *subscription) bool {
		return sub.groups.hasYetToMeet(s, o) && (!s.deferred || o.Unlisted || o.wasUnlisted)
	})
}

// owesUnlisted reports whether a subscription could still come to a delivery that an earlier connection began for one which it never stored.
func (sub *subscriber) owesUnlisted(s *subscription) bool {
	return slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.stage == dormant && o.wasUnlisted && sub.groups.hasYetToMeet(s, o) })
}

// wakeUnmet queues the deliveries of earlier connections whose records no subscription will read. They were
// finished, or their records or subscriptions have gone.
func (sub *subscriber) wakeUnmet() {
	unmet := func(o *outgoing) bool { return o.stage == dormant && sub.isUnmet(o) }
	for i := slices.IndexFunc(sub.outgoing, unmet); i >= 0; i = slices.IndexFunc(sub.outgoing, unmet) {
		o := sub.outgoing[i]
		if sub.enqueue(o, published); (!o.Received || sub.config.Gateway) && !o.AnyCopy {
			o.sources = sub.formerSenders(o)
		}
		if !o.awaitsRecord() {
			// A gateway that has lost its right makes no read, whose answer would tell of a restore.
			o.MayEnd = o.MayEnd || sub.config.Gateway && sub.config.WentBack != nil && o.Commit <= sub.config.WentBack()
			sub.releaseUnread(o)
		}
	}
}

// releaseUnread lets a delivery go on without its record. Nothing then shows that a command is still live.
func (sub *subscriber) releaseUnread(o *outgoing) {
	if !o.Received {
		sub.noteUnsent(o)
	}
	if o.stage = received; !o.MayEnd {
		o.Received, o.endsAt = true, Never
	}
}

// noteRestore takes a read's wire.Delivery.WentBack. Any command that an earlier connection began by then may have been cancelled.
func (sub *subscriber) noteRestore(through wire.Commit) {
	for _, o := range sub.outgoing {
		if !o.MayEnd && o.Commit <= through && (o.stage == dormant || o.awaitsRecord()) {
			o.MayEnd, o.revision = true, sub.revise()
		}
	}
}

// noteUnsent is for a delivery that ends though its record may never have been sent. Later ones then no longer show how far their subscriptions had come.
func (sub *subscriber) noteUnsent(unsent *outgoing) {
	for _, o := range sub.outgoing {
		if o.Commit >= unsent.Commit && sub.groups.isInQueueOf(int(o.Group), unsent) {
			o.Sender = 0
		}
	}
}

func (o *outgoing) awaitsRecord() bool { return len(o.sources) > 0 }

// followsInherited reports whether a new subscription must wait for the deliveries of earlier connections, which may fill the client's window.
func (sub *subscriber) followsInherited(s *subscription) bool {
	return !s.inherited && slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool {
		return o.stage == dormant && slices.ContainsFunc(sub.list, func(old *subscription) bool {
			return old.inherited && old.group == s.group && sub.groups.hasYetToMeet(old, o) && sub.awaits(old)
		})
	})
}

// lastInherited returns how far a group's other subscriptions may go ahead of one that waits so.
func (sub *subscriber) lastInherited(group int) (last wire.Commit) {
	for _, o := range sub.outgoing {
		if o.stage == dormant && sub.groups.isInQueueOf(group, o) {
			last = max(last, o.Commit)
		}
	}
	return last
}

// mustPass returns the commit number up to which a subscription has to read at once, so that inherited deliveries can finish.
func (sub *subscriber) mustPass(s *subscription) (through wire.Commit) {
	for _, o := range sub.outgoing {
		if o.stage == dormant && sub.groups.mayMeet(s, o) {
			through = max(through, o.Commit)
		}
	}
	return through
}

// awaitsQueue reports whether a subscription's next record must wait for deliveries that have begun.
func (sub *subscriber) awaitsQueue(s *subscription, r *wire.Record) bool {
	if sub.outgoingFor(s, r.Commit) != nil {
		return !sub.hasRoomAtQoS2() || slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.awaitsRecord() && sub.groups.isInQueueOf(s.group, o) })
	}
	return sub.owesRelease(s.group)
}

// owesRelease reports whether a message that the client hands on at once would pass one of a group's queue.
func (sub *subscriber) owesRelease(group int) bool {
	return slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.awaitsRelease() && sub.groups.isInQueueOf(group, o) })
}

// isInQueueOf reports whether a group's log has a delivery's record. One from before a split is in the queues of both groups.
func (g readGroups) isInQueueOf(group int, o *outgoing) bool {
	return g.Writer(group, o.Commit) == int(o.Group)
}

func (o *outgoing) isUnderWay() bool { return published <= o.stage && o.stage < finished }

func (o *outgoing) awaitsRelease() bool { return o.stage == published || o.stage == received }

// isFinal reports whether no connection will publish a delivery again. One that goes on without a PUBREC is a command that has ended.
func (sub *subscriber) isFinal(o *outgoing) bool {
	return o.stage == received && (!o.Received || sub.isStored(o.revision))
}

// sendReleases takes what is due from the front of each group's queue, and reports whether there was any.
func (sub *subscriber) sendReleases() (some bool) {
	if sub.conn.ending {
		return false
	}
	sub.wakeUnmet()
	var waits [wire.MaxGroups]bool
	for i, o := range sub.outgoing {
		switch {
		case o.awaitsRecord():
			if !sub.config.Gateway || sub.isStored(o.revision) && !slices.ContainsFunc(sub.outgoing[:i], (*outgoing).isUnderWay) { // see windowAtQoS2
				sub.askReview(o)
			}
		case !sub.isFinal(o) || waits[o.group]:
		case sub.now >= o.endsAt:
			sub.withhold(o)
			some = true
		case o.unjudged:
			sub.askReview(o)
		default:
			sub.trace(o)
			o.stage, sub.out.Write, some = released, sub.writer.Ack(sub.out.Write, mqtt.PubRel, o.ID, nil), true
			sub.noteExpiry(o.endsAt)
		}
		for group := 0; o.awaitsRelease() && group < max(1, int(sub.groups.Count)); group++ {
			waits[group] = waits[group] || sub.groups.isInQueueOf(group, o)
		}
	}
	return some
}

// withhold ends a delivery without its PUBREL. The client keeps the message for good.
func (sub *subscriber) withhold(o *outgoing) {
	o.unproven = true
	sub.withholdID(o.ID)
	sub.finishDelivery(o, &mqtt.Packet{ID: o.ID})
	sub.refund(1)
	sub.closeIfWindowFills()
}

// takeReceipt takes a PUBREC or a PUBCOMP. Any that is out of turn is a repeat.
func (sub *subscriber) takeReceipt(p *mqtt.Packet) {
	switch o := sub.outgoing.withID(p.ID); {
	case o == nil && p.Type == mqtt.PubComp && p.ID == emptyID:
		sub.emptyReceipts = min(sub.emptyReceipts+1, sub.emptyReleases)
	case o == nil:
	case p.Type == mqtt.PubComp && o.stage == released:
		o.unproven = o.unproven || p.Reason.Failed()
		sub.noteCompleted(o)
		sub.finishDelivery(o, &mqtt.Packet{ID: p.ID})
	case p.Type == mqtt.PubComp || o.stage != published || o.awaitsRecord():
	case p.Reason == mqtt.OverQuota && !o.retried:
		o.sources, o.retried = []*subscription{o.sender}, true
		sub.refund(sub.sendWindow)
	case p.Reason.Failed():
		o.unproven = true
		sub.finishDelivery(o, p)
	default:
		o.stage, o.Received, o.revision = received, true, sub.revise()
	}
}

func (sub *subscriber) finishDelivery(o *outgoing, last *mqtt.Packet) {
	o.stage = finished
	delete(sub.inFlight, o.ID)
	sub.acknowledged(last)
}

// laggingHolder returns a subscription whose position has yet to pass a delivery's record, or nil.
// A position that is made after its subscription has started begins where the other stands.
func (l subscriptionList) laggingHolder(o *outgoing) *subscription {
	for _, s := range o.holders {
		lags := func(p position) bool { return (p.opened || !s.started) && p.commit < o.Commit }
		if slices.ContainsFunc(s.positions, lags) && slices.Contains(l, s) {
			return s
		}
	}
	return nil
}

// forgetDeliveries drops those that are over, and ids that were not needed. It reports whether there were any.
func (sub *subscriber) forgetDeliveries() (some bool) {
	for _, o := range sub.outgoing {
		if o.stage == reserved && (sub.conn.ending || sub.isUnmet(o)) {
			o.stage = finished
			sub.noteUnsent(o)
		}
	}
	sub.outgoing = slices.DeleteFunc(sub.outgoing, func(o *outgoing) bool {
		if o.stage != finished {
			return false
		}
		if s := sub.list.laggingHolder(o); s != nil && (sub.conn.persistent || o.unproven) {
			o.group = s.group // after a split, that may be another
			return false
		}
		sub.returnID(o)
		some = true
		return true
	})
	// A full disk has little room for commits, so there this change is stored with a later delivery's, if one follows.
	if some && (!sub.config.ReadsFull() || sub.conn.ending || !slices.ContainsFunc(sub.outgoing, (*outgoing).isUnderWay)) {
		sub.revise()
	}
	return some
}

// unhanded lists the records that an advance passes and does not prove to be delivered.
func (l outgoingList) unhanded(s *subscription, from, to wire.Commit) wire.Unhanded {
	list := s.hadBefore.Above(from)
	for _, o := range l {
		if o.unproven && o.MayEnd && from < o.Commit && o.Commit <= to {
			list = list.With(o.Commit-1, o.Commit)
		}
	}
	return list
}
