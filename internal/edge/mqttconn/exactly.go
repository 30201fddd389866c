package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file delivers at QoS 2. A client takes a PUBLISH for a repeat if it has had that packet id and no PUBREL since.
// So two rules make delivery exactly once, whichever connection or edge fails:
//
//   - The session stores a record's packet id before the first PUBLISH, and every repeat has that id.
//   - The PUBREL waits until the positions have passed the record, so that no repeat can follow it.

// Ids are stored for up to readAheadIDs records at a time. That leaves some room for whichever record is next in order.
const readAheadIDs = wire.MaxMQTTOutgoing * 3 / 4

// idPatience is how long the cluster may put off the storing of ids. Then new records go at QoS 1, since reading them may be what frees the disk.
const idPatience = 5 * time.Second

// outbox is the deliveries at QoS 2 that have yet to get their PUBCOMP.
type outbox struct {
	outgoing []*outgoing
	// outgoingChanged says that the next command must store their ids. Those of finished ones may linger, and cost only a needless PUBREL.
	outgoingChanged bool
}

type outgoing struct {
	wire.MQTTOutgoing
	stage     stage
	inherited bool            // an earlier connection may have sent it
	holders   []*subscription // those that would send it again until their positions have passed it
}

type stage uint8

const (
	idChosen stage = iota
	idStoring
	idStored
	published
	received // the PUBREC has come
	released // the PUBREL has been sent
)

func (c *Conn) inheritOutgoing(list []wire.MQTTOutgoing) {
	for _, stored := range list {
		c.outgoing = append(c.outgoing, &outgoing{MQTTOutgoing: stored, stage: idStored, inherited: true})
	}
}

func (c *Conn) outgoingWith(id uint16) int {
	return slices.IndexFunc(c.outgoing, func(o *outgoing) bool { return o.ID == id })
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
	return !s.isShare() && c.groups.Writer(s.group, o.Commit) == int(o.Group) && s.copyMark() == o.Filter
}

// awaitsID reports whether a subscription's next record is to be sent at QoS 2, and its id is not stored yet.
func (c *Conn) awaitsID(s *subscription, r *wire.Record) bool {
	o := c.outgoingFor(s, r.Commit)
	if o == nil && !c.anyHas(2, s, r) {
		return false
	}
	if o == nil && len(c.outgoing) < wire.MaxMQTTOutgoing {
		o = c.chooseID(s, r.Commit)
		var later wire.Record
		for rest, err := s.records, error(nil); c.persistent && len(rest) > 0 && err == nil && len(c.outgoing) < readAheadIDs; {
			rest, err = later.NextStamped(rest)
			if err == nil && c.isFor(s, &later) && c.anyHas(2, s, &later) && c.outgoingFor(s, later.Commit) == nil {
				c.chooseID(s, later.Commit)
			}
		}
	}
	noRoom := c.command != nil && c.command.putOff && c.wakeAt(c.command.began+idPatience)
	return (o == nil || o.stage < idStored) && !noRoom
}

func (c *Conn) chooseID(s *subscription, commit wire.Commit) *outgoing {
	writer := c.groups.Writer(s.group, commit)
	o := &outgoing{MQTTOutgoing: wire.MQTTOutgoing{ID: c.newID(s, commit), Group: uint8(writer), Commit: commit, Filter: s.copyMark()}}
	if c.outgoing, c.outgoingChanged = append(c.outgoing, o), c.persistent; !c.persistent {
		o.stage = idStored // no later connection continues this session
	}
	return o
}

// outgoingToStore puts the ids into a command, if they have changed.
func (c *Conn) outgoingToStore(part *wire.MQTTCommand) {
	if !c.outgoingChanged || c.ending {
		return
	}
	part.Sends, c.outgoingChanged = true, false
	for _, o := range c.outgoing {
		part.Outgoing, o.stage = append(part.Outgoing, o.MQTTOutgoing), max(o.stage, idStoring)
	}
}

// outgoingStored follows each command.
func (c *Conn) outgoingStored() {
	for _, o := range c.outgoing {
		if o.stage == idStoring {
			o.stage = idStored
		}
	}
}

func (c *Conn) notePublished(o *outgoing, s *subscription, r *wire.Record) {
	o.stage = published
	for _, other := range c.list {
		if other == s || c.alsoFor(s, other, r) {
			o.holders = append(o.holders, other)
		}
	}
}

// mayComeAgain reports whether this connection or a later one could still send a delivery's record.
func (c *Conn) mayComeAgain(o *outgoing) bool {
	if o.stage < published {
		unknownGroup := o.Group > 0 && int(o.Group) >= int(c.groups.Count) // the edge has yet to hear of a split
		return unknownGroup || slices.ContainsFunc(c.list, func(s *subscription) bool {
			return !s.ended && c.mayMeet(s, o) && (!s.started || s.next() <= o.Commit)
		})
	}
	return c.persistent && slices.ContainsFunc(o.holders, func(s *subscription) bool {
		return !s.ended && slices.ContainsFunc(s.positions, func(p position) bool { return (p.opened || !s.putOff) && p.commit < o.Commit }) && slices.Contains(c.list, s)
	})
}

// mustPass returns the commit number up to which a subscription has to read at once, so that inherited deliveries can finish.
func (c *Conn) mustPass(s *subscription) (through wire.Commit) {
	for _, o := range c.outgoing {
		if o.inherited && o.stage < published && c.mayMeet(s, o) {
			through = max(through, o.Commit)
		}
	}
	return through
}

// sendReleases sends each PUBREL that is due. An id that was never used is dropped.
func (c *Conn) sendReleases() {
	c.outgoing = slices.DeleteFunc(c.outgoing, func(o *outgoing) bool {
		switch {
		case c.ending || o.stage == published || o.stage == released:
		case o.stage < published && !o.inherited:
			return !slices.ContainsFunc(c.list, func(s *subscription) bool { return len(s.records) > 0 && c.mayMeet(s, o) && s.taken < o.Commit })
		case !c.mayComeAgain(o):
			o.stage, c.out.Write = released, c.writer.Ack(c.out.Write, mqtt.PubRel, o.ID, nil)
		}
		return false
	})
}

// takeReceipt takes a PUBREC or a PUBCOMP. A PUBREC that refuses its message ends the delivery.
func (c *Conn) takeReceipt(p *mqtt.Packet) {
	i := c.outgoingWith(p.ID)
	if i < 0 {
		return // it is a repeat
	}
	o := c.outgoing[i]
	finished := p.Type == mqtt.PubComp && o.stage == released
	if p.Type == mqtt.PubRec && o.stage == published {
		c.acknowledged(p)
		o.stage, finished = received, p.Reason.Failed()
	}
	if finished {
		delete(c.inFlight, p.ID)
		c.outgoing = slices.Delete(c.outgoing, i, i+1)
		c.outgoingChanged = c.outgoingChanged || c.persistent && len(c.outgoing) == 0
	}
}
