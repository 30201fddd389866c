package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A client that restarts without its state never releases the packet ids that its session
// holds. If those leave no room, its new messages would wait for ever. Silence cannot show
// that, since the link may have died before the client could name them. A PINGREQ can: it
// comes behind all that the client had to send again.
const (
	// resendTime is how long after its CONNECT a client may still be sending earlier packets again.
	resendTime = 5 * time.Second
	// orphanPatience is how long a client that sends no pings waits, before it is told what to do.
	orphanPatience = 30 * time.Second
)

type orphans struct {
	unnamed []uint16 // held since an earlier connection, and not yet named by this one
	dropped []uint16 // being released, though the client has not asked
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
			c.drop(h.ID)
		}
	}
}

// drop releases an id that the client has forgotten. It is sure to have, if it uses the id for another message.
func (c *Conn) drop(ids ...uint16) {
	c.releases, c.dropped = append(c.releases, ids...), append(c.dropped, ids...)
}

func (c *Conn) named(id uint16) {
	c.unnamed = slices.DeleteFunc(c.unnamed, func(other uint16) bool { return other == id })
}

// dropOrphans follows a PINGREQ.
func (c *Conn) dropOrphans() {
	if len(c.unnamed) == 0 || !c.awaitsRelease() || c.now < c.began+resendTime {
		return
	}
	c.note("released packet ids that a client has forgotten", mqtt.Errorf(mqtt.Success, "they are %v", c.unnamed))
	c.drop(c.unnamed...)
	c.unnamed = nil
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
	if c.keepAlive == 0 && len(c.unnamed) == wire.MaxMQTTHeld && c.awaitsRelease() && c.wakeAt(c.heard+orphanPatience) {
		c.end(mqtt.Errorf(mqtt.OverQuota, "the session holds %d packet ids that the client does not release; set a keep-alive, or connect once with a clean start", wire.MaxMQTTHeld))
	}
}
