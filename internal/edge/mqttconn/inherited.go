package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client that restarts without its state never releases the packet ids that its session holds.
// The edge cannot tell it from a client that has yet to send those messages again: a client may do so in any
// order, and slowly. So an id stays until the client releases it, uses it for another message, or starts
// clean. Ids from earlier connections do not delay the present one until the session can hold no more.
type inherited struct {
	unnamed []uint16 // held since an earlier connection, and not yet named by this one
	reused  []uint16 // being released because the client has used them for other messages, so no PUBCOMP is owed
}

func (pub *publisher) inherit(found *wire.MQTTSession) {
	pub.held, pub.refusedSome = found.Held, found.Refused
	for _, h := range found.Held {
		checksum, sent := pub.unstored[h.ID]
		switch {
		case slices.Contains(pub.releases, h.ID):
		case !sent:
			pub.unnamed = append(pub.unnamed, h.ID)
		case checksum != h.Checksum:
			pub.reuse(h.ID)
		}
	}
}

// reuse releases an id that the client has forgotten, as it shows by using the id for another message.
func (pub *publisher) reuse(id uint16) {
	pub.releases, pub.reused = append(pub.releases, id), append(pub.reused, id)
}

func (pub *publisher) named(id uint16) {
	pub.unnamed = slices.DeleteFunc(pub.unnamed, func(other uint16) bool { return other == id })
}

// wasReused reports, once, that a release was not the client's.
func (pub *publisher) wasReused(id uint16) bool {
	i := slices.Index(pub.reused, id)
	if i >= 0 {
		pub.reused = slices.Delete(pub.reused, i, i+1)
	}
	return i >= 0
}

// refuseAtLimit refuses the waiting messages at QoS 2 if only ids of earlier connections fill the session.
func (pub *publisher) refuseAtLimit() {
	if pub.conn.ending || len(pub.unnamed) < heldLimit || !pub.awaitsRelease() {
		return
	}
	why := mqtt.Errorf(mqtt.OverQuota, "the session of client %q holds %d packet ids that it has never released; connect it once with a clean start", pub.conn.label, len(pub.unnamed))
	for i := range pub.waiting {
		if m := &pub.waiting[i]; m.heldID() != 0 {
			delete(pub.unstored, m.id)
			pub.refuseMessage(m, m.Topic, why)
		}
	}
}
