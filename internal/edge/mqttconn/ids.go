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
	// keepsSpare says that spareIDs must not be empty once an id has been taken: see renumber.
	keepsSpare bool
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
	// restoreSpread keeps apart the ids of two clusters that were restored from one copy. It is left out where the seam has done that, which takes format 8.
	restoreSpread = 1 << 13
	// emptyID is the packet id of no message: see refund.
	emptyID = 1 << 15
)

// newID returns the packet id for a record at QoS 1. It depends only on the record and the copy, so a message that comes again
// has the id that it had, and a PUBACK from before a reconnection means the same record. If a recent message had that id,
// whose PUBACK may yet come twice, the record gets one from the upper half, which is used for nothing else.
func (sub *subscriber) newID(s *subscription, commit wire.Commit) uint16 {
	const half = 1 << 15
	commit += wire.Commit(sub.groups.Writer(s.group, commit))*groupStride + wire.Commit(s.copyMark())
	id := uint16(1 + commit%(half-1))
	for seed := uint64(commit); id == emptyID || sub.recentIDs.has(id) || sub.isInUse(id); seed++ {
		id = half | uint16(xxh3.HashSeed(nil, seed))
	}
	sub.recentIDs.add(id, !sub.config.Gateway)
	return id
}

func (sub *subscriber) isInUse(id uint16) bool {
	_, inFlight := sub.inFlight[id]
	return inFlight || sub.outgoing.withID(id) != nil || slices.Contains(sub.withheld.ids, id)
}

// takeID returns the packet id for a record at QoS 2. It must not be sent before the outbox is stored.
func (sub *subscriber) takeID(commit wire.Commit) (id uint16) {
	i := slices.IndexFunc(sub.spareIDs, func(id uint16) bool { return !sub.isInUse(id) })           // by a message at QoS 1
	if sub.keepsSpare && len(sub.spareIDs) == 0 && sub.drawn != 0 && !wire.MQTTIsApart(sub.drawn) { // the first id since a restore
		sub.drawn += xxh3.Hash(sub.config.Nonce[:]) % restoreSpread
	}
	if i < 0 {
		id = sub.drawID(commit)
	} else {
		id = sub.spareIDs[i]
		sub.spareIDs = slices.Delete(sub.spareIDs, i, i+1)
	}
	if sub.keepsSpare && len(sub.spareIDs) == 0 {
		sub.spareIDs = append(sub.spareIDs, sub.drawID(commit))
	}
	return id
}

// drawID returns the id that has gone unused for longest.
// A new count starts at a varying place above the ids that format 5 used, since the client may hold messages from then, or from a session that the cluster has forgotten.
func (sub *subscriber) drawID(start wire.Commit) uint16 {
	sub.drawn = cmp.Or(sub.drawn, emptyID+uint64(start%(emptyID/2)))
	sub.revision++ // a clean session stores this change too
	for {
		id := uint16(1 + sub.drawn%math.MaxUint16)
		sub.drawn++
		if id != emptyID && !sub.isInUse(id) && !slices.Contains(sub.spareIDs, id) {
			return id
		}
	}
}

// renumber has restored deliveries begin again under new ids. It is for a gateway's session that has gone back in time:
// its client may hold any command of the lost history under an old id, and that id's PUBREL would run the command.
//
// It must happen once for each restore, though the session can stay doubted for many connections. wire.MQTTOutbox.Doubt leaves no spare id,
// and marks the deliveries as Repeated. Every outbox that has a later id is stored with a spare one, and that tells the two apart.
func (sub *subscriber) renumber(stored []wire.MQTTOutgoing) {
	if sub.keepsSpare = true; len(sub.spareIDs) > 0 {
		return
	}
	for _, old := range stored {
		if o := sub.outgoing.withID(old.ID); o != nil && (old.Repeated || old.AnyCopy) {
			sub.withholdID(o.ID)
			o.ID, o.Received, o.Repeated = sub.takeID(o.Commit), false, false
			o.revision = sub.revision
		}
	}
}

// drawAhead gives a consumer's clean session one id with its SUBSCRIBE, since a full disk would not store one later.
func (sub *subscriber) drawAhead() {
	if !sub.conn.persistent && !sub.config.Gateway && sub.revision == 0 {
		sub.spareIDs = append(sub.spareIDs, sub.drawID(wire.Commit(sub.conn.session)))
	}
}

// returnID follows the end of a delivery.
func (sub *subscriber) returnID(o *outgoing) {
	sub.repeated = sub.repeated || o.Repeated
	if !o.Repeated && !o.AnyCopy && sub.drawn != 0 && len(sub.spareIDs) < wire.MaxMQTTOutgoing && !slices.Contains(sub.withheld.ids, o.ID) {
		sub.spareIDs = append(sub.spareIDs, o.ID)
	}
}

func (sub *subscriber) withholdID(id uint16) {
	sub.withheld = withheldIDs{wire.AddMQTTWithheld(sub.withheld.ids, id), len(sub.newlyWithheld()) + 1, sub.revise()}
}

func (sub *subscriber) newlyWithheld() []uint16 {
	if sub.isStored(sub.withheld.revision) {
		return nil
	}
	return sub.withheld.ids[max(0, len(sub.withheld.ids)-sub.withheld.added):]
}
