package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client that restarts without its state never releases the packet ids that its session holds.
// Nothing tells it from one that has yet to send those messages again: a client may do so in any
// order, and slowly. So ids that a connection has not named stay, and do not stand in its way.
//
// Only when the session can hold no more are the oldest dropped, and only on a sign that the link
// works: a PINGREQ, or any packet that comes long after the CONNECT.
const (
	// resendTime is how long after its CONNECT a client may still be sending earlier packets again.
	resendTime = 5 * time.Second
	// orphanPatience is how long a client that sends no pings waits.
	orphanPatience = 30 * time.Second
)

type orphans struct {
	unnamed []uint16 // held since an earlier connection, and not yet named by this one
	dropped []uint16 // being released, though the client has not asked
	movedOn bool     // this connection has stored a message at QoS 2
	// numbered counts the packets for which a client may have drawn an id. Some draw one at QoS 0 too.
	numbered uint64
}

func (c *Conn) inherit(held []wire.MQTTHeld) {
	c.held = held
	for _, h := range held {
		checksum, sent := c.unstored[h.ID]
		switch {
		case slices.Contains(c.releases, h.ID):
		case !sent:
			c.unnamed = append(c.unnamed, h.ID)
		case checksum != h.Checksum || slices.ContainsFunc(c.waiting, func(m message) bool { return m.heldID() == h.ID && m.fresh }):
			c.drop(h.ID)
		}
	}
}

// isFresh reports whether a PUBLISH is a new message even if an earlier connection has left an equal one under its id.
// Some clients repeat without DUP, so its lack is not enough. But they do that before they go on to new messages,
// and their ids go on from where they were, while a client that has restarted counts from 1.
func (c *Conn) isFresh(p *mqtt.Packet) bool {
	return !p.Dup && (c.movedOn || uint64(p.ID) <= c.numbered)
}

// drop releases an id that the client has forgotten. It is sure to have, if it uses the id for another message.
func (c *Conn) drop(ids ...uint16) {
	c.releases, c.dropped = append(c.releases, ids...), append(c.dropped, ids...)
}

func (c *Conn) named(id uint16) {
	c.unnamed = slices.DeleteFunc(c.unnamed, func(other uint16) bool { return other == id })
}

func (c *Conn) dropOrphans() {
	if len(c.unnamed) == 0 || len(c.held) < c.heldLimit() || !c.awaitsRelease() || c.now < c.began+resendTime {
		return
	}
	oldest := c.unnamed[:min(len(c.unnamed), wire.MaxMQTTHeld)]
	c.note("released packet ids that a client has forgotten", mqtt.Errorf(mqtt.Success, "they are %v", oldest))
	c.drop(oldest...)
	c.unnamed = c.unnamed[len(oldest):]
}

// wasDropped reports, once, that a release was not the client's.
func (c *Conn) wasDropped(id uint16) bool {
	i := slices.Index(c.dropped, id)
	if i >= 0 {
		c.dropped = slices.Delete(c.dropped, i, i+1)
	}
	return i >= 0
}

func (c *Conn) watchOrphans() {
	if c.keepAlive == 0 && len(c.unnamed) >= c.heldLimit() && c.awaitsRelease() && c.wakeAt(c.heard+orphanPatience) {
		c.end(mqtt.Errorf(mqtt.OverQuota, "the session holds %d packet ids that the client does not release; set a keep-alive, or connect once with a clean start", len(c.unnamed)))
	}
}
