package mqttconn

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file gives deliveries their packet ids, and keeps the session's wire.MQTTOutbox up to date. exactly.go has the rules that need them.

type outbox struct {
	// outgoing is the deliveries at QoS 2. Those of one group that have begun are its queue, in the order in which the client's program must get them.
	outgoing          []*outgoing
	withheld, doubled spentIDs
	former            []wire.MQTTFormer

	// revision counts the changes, and the session has those through storedRevision.
	revision, storedRevision uint64
	formerRevision           uint64 // at which former last changed
	revised                  bool   // the session's outbox was found in the layout of format 6
}

// An outgoing is one delivery at QoS 2.
type outgoing struct {
	wire.MQTTOutgoing
	stage     stage
	revision  uint64 // at which it last changed
	maybeSent bool   // it was within an earlier connection's window
	group     int    // that reads it, and whose room it takes
	// wasUnlisted says that it was Unlisted when this connection inherited it, so its subscription is one of the new ones.
	wasUnlisted bool

	// These are set when it begins.
	sender   *subscription
	holders  []*subscription // those that would send its record again until their positions have passed it
	endsAt   time.Duration   // its PUBREL is withheld from then on
	unjudged bool            // it is a fleet command, and the log has yet to permit its PUBREL: see review.go
	sources  []*subscription // unless empty, it waits to be published again, and one of these may read its record: see review.go
	followed bool            // another delivery's PUBCOMP has come since its PUBREL was sent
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

func (c *Conn) inheritOutbox(found *wire.MQTTOutbox) {
	c.outbox = outbox{
		withheld: spentIDs{ids: found.Withheld}, doubled: spentIDs{ids: found.Doubled}, former: found.Former,
		revision: found.Revision, storedRevision: found.Revision, revised: found.Revision != 0,
	}
	for _, stored := range found.Outgoing {
		c.outgoing = append(c.outgoing, &outgoing{MQTTOutgoing: stored, group: int(stored.Group), wasUnlisted: stored.Unlisted})
	}
	slices.SortStableFunc(c.outgoing, func(a, b *outgoing) int { return cmp.Compare(a.Commit, b.Commit) })
	var unreceived [256]int
	for _, o := range c.outgoing {
		if !o.Received {
			o.maybeSent = unreceived[o.Group] < cmp.Or(c.receiveMaximum, assumedMaximum) || o.AnyCopy
			unreceived[o.Group]++
		}
	}
}

// revisesOutbox reports whether the session stores all of its outbox. In format 5 it stores only the ids of deliveries.
func (c *Conn) revisesOutbox() bool {
	c.revised = c.revised || min(c.config.Format(), c.config.ReadFormat()) >= wire.Format6
	return c.revised
}

// revise notes a change, and returns the revision that has it.
func (c *Conn) revise() uint64 {
	c.revision++
	return c.revision
}

// isStored reports whether any later connection of the session will know of a revision.
func (c *Conn) isStored(revision uint64) bool { return revision <= c.storedRevision || !c.persistent }

// outboxToStore puts the outbox into a command or a check if it has changed, and returns the revision that it then has.
func (c *Conn) outboxToStore(part *wire.MQTTCommand) (revision uint64) {
	if c.isStored(c.revision) {
		return 0
	}
	for _, o := range c.outgoing {
		part.Outgoing = append(part.Outgoing, o.MQTTOutgoing)
	}
	if part.Sends = true; c.revisesOutbox() {
		part.Revision = c.revision
	}
	part.Withheld, part.Doubled = c.newlySpent(&c.withheld), c.newlySpent(&c.doubled)
	if !c.isStored(c.formerRevision) {
		part.Former = c.former
	}
	return c.revision
}

// spentIDs is wire.MQTTOutbox.Withheld or Doubled.
type spentIDs struct {
	ids      []uint16
	added    int    // how many of the last the session may lack
	revision uint64 // that has those
}

// spend keeps an id from being used again.
func (c *Conn) spend(list *spentIDs, id uint16) {
	*list = spentIDs{wire.AddMQTTSpent(list.ids, id), len(c.newlySpent(list)) + 1, c.revise()}
}

func (c *Conn) newlySpent(list *spentIDs) []uint16 {
	if c.isStored(list.revision) {
		return nil
	}
	return list.ids[max(0, len(list.ids)-list.added):]
}

func (c *Conn) outgoingWith(id uint16) *outgoing {
	for _, o := range c.outgoing {
		if o.ID == id {
			return o
		}
	}
	return nil
}

// outgoingFor returns the delivery that a record must be sent as, or nil.
func (c *Conn) outgoingFor(s *subscription, commit wire.Commit) *outgoing {
	for _, o := range c.outgoing {
		if o.Commit == commit && o.stage < published && c.mayMeet(s, o) {
			return o
		}
	}
	return nil
}

// mayMeet reports whether a subscription reads a log that has a delivery's record.
func (c *Conn) mayMeet(s *subscription, o *outgoing) bool {
	return !s.isShare() && c.isInQueueOf(s.group, o) && (o.AnyCopy || s.copyMark() == o.Filter)
}

// awaitsID reports whether a subscription's next record is to be sent at QoS 2, and its id is not stored yet.
func (c *Conn) awaitsID(s *subscription, r *wire.Record) bool {
	o := c.outgoingFor(s, r.Commit)
	if o == nil && !c.anyHas(2, s, r) {
		return false
	}
	if o == nil {
		o = c.reserveIDs(s, r)
	}
	return o == nil || !c.isStored(o.revision)
}

// reserveIDs makes a delivery for a subscription's next record, and for some later ones, so that one commit stores them all.
// It returns nil if the group has no room.
//
// A group takes no more of the outbox than it leaves free, so one that is down cannot stop the others. And a group with an
// empty queue always gets an id for its next record, since the deliveries that take up its room may all be of later records.
func (c *Conn) reserveIDs(s *subscription, r *wire.Record) *outgoing {
	own, begun := 0, false
	for _, o := range c.outgoing {
		if o.group == s.group && o.stage != dormant {
			own, begun = own+1, begun || o.stage >= published && o.Commit <= r.Commit
		}
	}
	free := wire.MaxMQTTOutgoing - len(c.outgoing)
	spare := free - int(c.groups.Count)
	if free == 0 || begun && own >= spare {
		return nil
	}
	first := c.reserveID(s, r)
	var later wire.Record
	// Reading ahead leaves room for the records of the group's other subscriptions.
	// A record that the client has had gets no id, since a later connection would take that for an unfinished delivery.
	for rest, err := s.records, error(nil); c.persistent && len(rest) > 0 && err == nil && 5*own < 3*spare; {
		rest, err = later.NextStamped(rest)
		if err == nil && !later.Withheld() && c.isFor(s, &later) && c.anyHas(2, s, &later) && c.outgoingFor(s, later.Commit) == nil && !c.hasHad(s, &later) {
			c.reserveID(s, &later)
			own, spare = own+1, spare-1
		}
	}
	return first
}

func (c *Conn) reserveID(s *subscription, r *wire.Record) *outgoing {
	o := &outgoing{stage: reserved, revision: c.revise(), group: s.group, MQTTOutgoing: wire.MQTTOutgoing{
		ID: c.newID(s, r.Commit), Group: uint8(c.groups.Writer(s.group, r.Commit)), Commit: r.Commit, Filter: s.copyMark(),
		MayEnd: c.mayEnd(r), Unlisted: s.unlisted,
	}}
	c.outgoing = append(c.outgoing, o)
	return o
}

// noteListed follows a command that has stored the list of subscriptions.
func (c *Conn) noteListed() {
	if !c.subscribed || slices.ContainsFunc(c.list, func(s *subscription) bool { return s.unlisted }) {
		return
	}
	for _, o := range c.outgoing {
		o.Unlisted = false
	}
}

const (
	// groupStride keeps apart the packet ids of two groups that have split, and so have much the same commit numbers.
	groupStride = 12_517
	// emptyID is the packet id of no message: see refund.
	emptyID = 1 << 15
)

// newID returns the packet id for a record. It depends only on the record and the copy, so a message that comes again
// has the id that it had, and a PUBACK from before a reconnection means the same record. If a recent message had that id,
// whose PUBACK may yet come twice, the record gets one from the upper half, which is used for nothing else.
func (c *Conn) newID(s *subscription, commit wire.Commit) uint16 {
	const half = 1 << 15
	commit += wire.Commit(c.groups.Writer(s.group, commit))*groupStride + wire.Commit(s.copyMark())
	id := uint16(1 + commit%(half-1))
	for seed := uint64(commit); id == emptyID || c.recentIDs.has(id) || c.isInUse(id); seed++ {
		id = half | uint16(xxh3.HashSeed(nil, seed))
	}
	c.recentIDs.add(id, !c.config.Gateway)
	return id
}

func (c *Conn) isInUse(id uint16) bool {
	_, inFlight := c.inFlight[id]
	return inFlight || c.outgoingWith(id) != nil || slices.Contains(c.withheld.ids, id) || slices.Contains(c.doubled.ids, id)
}
