package mqttconn

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file makes deliveries at QoS 2, and keeps the session's wire.MQTTOutbox up to date. exactly.go has the rules that need them.

type outbox struct {
	// outgoing is the deliveries at QoS 2. Those of one group that have begun are its queue, in the order in which the client's program must get them.
	outgoing outgoingList
	former   []wire.MQTTFormer
	packetIDs
	goodbyes

	// revision counts the changes, and the session has those through storedRevision.
	revision, storedRevision uint64
	formerRevision           uint64 // at which former last changed
}

type outgoingList []*outgoing

// An outgoing is one delivery at QoS 2.
type outgoing struct {
	wire.MQTTOutgoing
	stage    stage
	revision uint64 // at which it last changed
	group    int    // that reads it, and whose room it takes
	// wasUnlisted says that it was Unlisted when this connection inherited it, so its subscription is one of the new ones.
	wasUnlisted bool

	// These are set when it begins.
	sender   *subscription
	holders  []*subscription // those that would send its record again until their positions have passed it
	endsAt   time.Duration   // its PUBREL is withheld from then on
	unjudged bool            // it is a fleet command, and the log has yet to permit its PUBREL: see review.go
	sources  []*subscription // unless empty, it waits to be published again, and one of these may read its record: see review.go
	tracer   int             // unless 0, a goodbye may stand for its PUBCOMP once the client has answered so many PUBRELs for no message: see goodbye.go
	retried  bool            // the client has had no room for it before
	unproven bool            // its end does not show that the client's program has had it
}

type stage uint8

const (
	dormant   stage = iota // an earlier connection may have sent it, and this one has not come to its record
	reserved               // it has an id, and has never been sent
	published              // it has begun
	received               // its PUBREL is next
	released               // the PUBREL has been sent
	finished               // it only waits for its holders
)

func (sub *subscriber) inheritOutbox(found *wire.MQTTOutbox) {
	sub.outbox = outbox{
		packetIDs: packetIDs{drawn: found.Drawn, spareIDs: found.Spare, repeated: found.Repeated, withheld: withheldIDs{ids: found.Withheld}},
		former:    found.Former,
		revision:  found.Revision, storedRevision: found.Revision,
		goodbyes: goodbyes{habits: found.Habits},
	}
	for _, stored := range found.Outgoing {
		stored.Repeated = stored.Repeated || !stored.Received
		sub.outgoing = append(sub.outgoing, &outgoing{MQTTOutgoing: stored, group: int(stored.Group), wasUnlisted: stored.Unlisted})
	}
	slices.SortStableFunc(sub.outgoing, func(a, b *outgoing) int { return cmp.Compare(a.Commit, b.Commit) })
}

// revise notes a change that only a persistent session stores, and returns the revision that has it.
func (sub *subscriber) revise() uint64 {
	if !sub.conn.persistent {
		return 0
	}
	sub.revision++
	return sub.revision
}

// isStored reports whether any later connection of the session will know of a revision.
func (sub *subscriber) isStored(revision uint64) bool { return revision <= sub.storedRevision }

func (sub *subscriber) outboxLags() bool { return !sub.isStored(sub.revision) && !sub.conn.ousted }

// outboxToStore puts the outbox into a command or a check if it has changed, and returns the revision that it then has.
func (sub *subscriber) outboxToStore(part *wire.MQTTCommand) (revision uint64) {
	if !sub.outboxLags() {
		return 0
	}
	part.Sends, part.Revision, part.Drawn, part.Habits = true, sub.revision, sub.drawn, sub.learnt
	if !sub.conn.persistent {
		return sub.revision
	}
	for _, o := range sub.outgoing {
		part.Outgoing = append(part.Outgoing, o.MQTTOutgoing)
	}
	part.Withheld, part.Spare, part.Repeated = sub.newlyWithheld(), sub.spareIDs, sub.repeated
	if !sub.isStored(sub.formerRevision) {
		part.Former = sub.former
		for _, s := range sub.list.current() {
			part.Order = append(part.Order, wire.MQTTFilterHash(s.Filter))
		}
	}
	return sub.revision
}

func (l outgoingList) withID(id uint16) *outgoing {
	for _, o := range l {
		if o.ID == id {
			return o
		}
	}
	return nil
}

// outgoingFor returns the delivery that a record must be sent as, or nil.
func (sub *subscriber) outgoingFor(s *subscription, commit wire.Commit) *outgoing {
	for _, o := range sub.outgoing {
		if o.Commit == commit && o.stage < published && sub.groups.mayMeet(s, o) {
			return o
		}
	}
	return nil
}

// mayMeet reports whether a subscription reads a log that has a delivery's record.
func (g readGroups) mayMeet(s *subscription, o *outgoing) bool {
	return !s.isShare() && g.isInQueueOf(s.group, o) && (o.AnyCopy || s.copyMark() == o.Filter)
}

// awaitsID reports whether a subscription's next record is to be sent at QoS 2, and its id is not stored yet.
func (sub *subscriber) awaitsID(s *subscription, r *wire.Record) bool {
	o := sub.outgoingFor(s, r.Commit)
	if o == nil && !sub.anyHas(2, s, r) {
		return false
	}
	if o == nil && sub.hasRoomFor(s, r) {
		o = sub.reserveID(sub.exactSender(s, r), r)
	}
	return o == nil || !sub.isStored(o.revision)
}

// exactSender returns a subscription at QoS 2 whose next record is that of another, or else that other.
func (sub *subscriber) exactSender(s *subscription, r *wire.Record) *subscription {
	for _, other := range sub.list {
		if !s.isExact() && other.isExact() && sub.alsoFor(s, other, r) && len(other.records) > 0 && other.next() == r.Commit {
			return other
		}
	}
	return s
}

func (s *subscription) isExact() bool { return s.Options&2 != 0 }

// spareRoom returns how many deliveries the outbox has room for, beside one for each group.
func (sub *subscriber) spareRoom() int {
	return wire.MaxMQTTOutgoing - len(sub.outgoing) - int(sub.groups.Count)
}

// hasRoomFor reports whether a subscription's next record may have a delivery.
//
// A group takes no more of the outbox than it leaves free, so one that is down cannot stop the others. And a group with an
// empty queue always gets an id for its next record, since the deliveries that take up its room may all be of later records.
func (sub *subscriber) hasRoomFor(s *subscription, r *wire.Record) bool {
	own, begun := 0, false
	for _, o := range sub.outgoing {
		if o.group == s.group && o.stage != dormant {
			own, begun = own+1, begun || o.stage >= published && o.Commit <= r.Commit
		}
	}
	return len(sub.outgoing) < wire.MaxMQTTOutgoing && (!begun || own < sub.spareRoom() && sub.mayTakeID())
}

// mayTakeID reports whether a delivery should take an id, rather than wait for another's. A clean session gives up all that it draws, and a full disk may not let it draw any.
func (sub *subscriber) mayTakeID() bool {
	if sub.config.Gateway && slices.ContainsFunc(sub.outgoing, func(o *outgoing) bool { return o.stage == published }) {
		return false // the commit that stores that delivery's PUBREC can store the id too
	}
	return sub.conn.persistent || len(sub.spareIDs) > 0 || !sub.config.ReadsFull() && len(sub.outgoing) < sub.windowAtQoS2()
}

// reserveAhead makes deliveries for a group's next records, so that they need no commit each. A later connection must give up
// the id of each that has had no PUBREC, so there are no more of those than the client's window.
func (sub *subscriber) reserveAhead(group int) {
	own, ahead := 0, sub.windowAtQoS2()
	for _, o := range sub.outgoing {
		if o.group == group && o.stage != dormant {
			own++
		}
		if o.group == group && (o.stage <= published && !o.Received || !sub.conn.persistent) {
			ahead--
		}
	}
	for s, r := range sub.list.unsentAtQoS2(group) {
		if ahead <= 0 || 5*own >= 3*sub.spareRoom() || !sub.mayTakeID() { // the rest is for records that have yet to be read
			return
		}
		// A record that the client has had gets no id, since a later connection would take that for an unfinished delivery.
		if !r.Withheld() && sub.isFor(s, r) && sub.outgoingFor(s, r.Commit) == nil && !sub.hasHad(s, r) {
			sub.reserveID(s, r)
			own, ahead = own+1, ahead-1
		}
	}
}

// unsentAtQoS2 yields the records that a group's subscriptions at QoS 2 have read and not sent, in order.
func (l subscriptionList) unsentAtQoS2(group int) iter.Seq2[*subscription, *wire.Record] {
	return func(yield func(*subscription, *wire.Record) bool) {
		type head struct {
			s      *subscription
			record wire.Record
			rest   []byte
		}
		var heads []*head
		advance := func(h *head) {
			if rest, err := h.record.NextStamped(h.rest); err == nil {
				h.rest, heads = rest, append(heads, h)
			}
		}
		for _, s := range l {
			if s.group == group && s.reading && s.isExact() {
				advance(&head{s: s, rest: s.records})
			}
		}
		for len(heads) > 0 {
			first := slices.MinFunc(heads, func(a, b *head) int { return cmp.Compare(a.record.Commit, b.record.Commit) })
			if !yield(first.s, &first.record) {
				return
			}
			heads = slices.DeleteFunc(heads, func(h *head) bool { return h == first })
			advance(first)
		}
	}
}

func (sub *subscriber) reserveID(s *subscription, r *wire.Record) *outgoing {
	o := &outgoing{stage: reserved, group: s.group, MQTTOutgoing: wire.MQTTOutgoing{
		ID: sub.takeID(r.Commit), Group: uint8(sub.groups.Writer(s.group, r.Commit)), Commit: r.Commit, Filter: s.copyMark(),
		MayEnd: sub.mayEnd(r), Unlisted: s.unlisted,
	}}
	if s.isExact() && int(o.Group) == s.group && sub.outgoing.acknowledgedThrough(s) >= s.taken {
		o.Sender = wire.MQTTFilterHash(s.Filter)
	}
	sub.revise()
	o.revision, sub.outgoing = sub.revision, append(sub.outgoing, o)
	return o
}

// noteListed follows a command that has stored the list of subscriptions.
func (sub *subscriber) noteListed() {
	if !sub.subscribed || slices.ContainsFunc(sub.list, func(s *subscription) bool { return s.unlisted }) {
		return
	}
	for _, o := range sub.outgoing {
		o.Unlisted = false
	}
}
