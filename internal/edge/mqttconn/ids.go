package mqttconn

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file chooses packet ids. Mosquitto's library keeps every copy of a PUBLISH at QoS 2 that has had no PUBREL of its own, also through
// a clean start, and hands on the oldest at that id's next PUBREL. No packet makes it drop one. So deliveries at QoS 2 use the same few ids
// again and again, and give up any that was published twice or not released. See wire.MQTTOutbox.Drawn.

type packetIDs struct {
	drawn    uint64
	spareIDs []uint16 // longest unused first
	repeated bool
	withheld withheldIDs
}

// withheldIDs is wire.MQTTOutbox.Withheld.
type withheldIDs struct {
	ids      []uint16
	added    int    // how many of the last the session may lack
	revision uint64 // that has those
}

const (
	// groupStride keeps apart the packet ids of two groups that have split, and so have much the same commit numbers.
	groupStride = 12_517
	// emptyID is the packet id of no message: see refund.
	emptyID = 1 << 15
)

// newID returns the packet id for a record at QoS 1. It depends only on the record and the copy, so a message that comes again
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
	return inFlight || c.outgoingWith(id) != nil || slices.Contains(c.withheld.ids, id)
}

// takeID returns the packet id for a record at QoS 2. It must not be sent before the outbox is stored.
func (c *Conn) takeID(commit wire.Commit) uint16 {
	i := slices.IndexFunc(c.spareIDs, func(id uint16) bool { return !c.isInUse(id) }) // by a message at QoS 1
	if i < 0 {
		return c.drawID(commit)
	}
	id := c.spareIDs[i]
	c.spareIDs = slices.Delete(c.spareIDs, i, i+1)
	return id
}

// drawID returns the id that has gone unused for longest.
// A new count starts at a varying place above the ids that format 5 used, since the client may hold messages from then, or from a session that the cluster has forgotten.
func (c *Conn) drawID(start wire.Commit) uint16 {
	c.drawn = cmp.Or(c.drawn, emptyID+uint64(start%(emptyID/2)))
	c.revision++ // a clean session stores this change too
	for {
		id := uint16(1 + c.drawn%math.MaxUint16)
		c.drawn++
		if id != emptyID && !c.isInUse(id) && !slices.Contains(c.spareIDs, id) {
			return id
		}
	}
}

// drawAhead gives a consumer's clean session one id with its SUBSCRIBE, since a full disk would not store one later.
func (c *Conn) drawAhead() {
	if !c.persistent && !c.config.Gateway && c.revision == 0 {
		c.spareIDs = append(c.spareIDs, c.drawID(wire.Commit(c.session)))
	}
}

// returnID follows the end of a delivery.
func (c *Conn) returnID(o *outgoing) {
	c.repeated = c.repeated || o.Repeated
	if !o.Repeated && !o.AnyCopy && c.drawn != 0 && len(c.spareIDs) < wire.MaxMQTTOutgoing && !slices.Contains(c.withheld.ids, o.ID) {
		c.spareIDs = append(c.spareIDs, o.ID)
	}
}

func (c *Conn) withholdID(id uint16) {
	c.withheld = withheldIDs{wire.AddMQTTWithheld(c.withheld.ids, id), len(c.newlyWithheld()) + 1, c.revise()}
}

func (c *Conn) newlyWithheld() []uint16 {
	if c.isStored(c.withheld.revision) {
		return nil
	}
	return c.withheld.ids[max(0, len(c.withheld.ids)-c.withheld.added):]
}
