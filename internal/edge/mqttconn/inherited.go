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

func (c *Conn) inherit(held []wire.MQTTHeld) {
	c.held = held
	for _, h := range held {
		checksum, sent := c.unstored[h.ID]
		switch {
		case slices.Contains(c.releases, h.ID):
		case !sent:
			c.unnamed = append(c.unnamed, h.ID)
		case checksum != h.Checksum:
			c.reuse(h.ID)
		}
	}
}

// reuse releases an id that the client has forgotten, as it shows by using the id for another message.
func (c *Conn) reuse(id uint16) {
	c.releases, c.reused = append(c.releases, id), append(c.reused, id)
}

func (c *Conn) named(id uint16) {
	c.unnamed = slices.DeleteFunc(c.unnamed, func(other uint16) bool { return other == id })
}

// wasReused reports, once, that a release was not the client's.
func (c *Conn) wasReused(id uint16) bool {
	i := slices.Index(c.reused, id)
	if i >= 0 {
		c.reused = slices.Delete(c.reused, i, i+1)
	}
	return i >= 0
}

// refuseAtLimit refuses the waiting messages at QoS 2 if only ids of earlier connections fill the session.
func (c *Conn) refuseAtLimit() {
	if c.ending || len(c.unnamed) < heldLimit || !c.awaitsRelease() {
		return
	}
	why := mqtt.Errorf(mqtt.OverQuota, "the session of client %q holds %d packet ids that it has never released; connect it once with a clean start", c.label, len(c.unnamed))
	for i := range c.waiting {
		if m := &c.waiting[i]; m.heldID() != 0 {
			delete(c.unstored, m.id)
			c.refuseMessage(m, m.Topic, why)
		}
	}
}
