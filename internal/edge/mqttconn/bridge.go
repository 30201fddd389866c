package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Mosquitto bridge may publish a message again after its PUBREL, which by the standard makes it a new one. But a
// bridge says in its CONNECT what it is, counts its packet ids up, and sets DUP on every copy but the first.
// So its ids stay held after their PUBCOMP, until its count has left them behind.

// bridgeKeeps is how many ids are kept so. A bridge has 20 messages in flight by default.
const bridgeKeeps = 128

func (c *Conn) keepsIDs() bool { return c.bridge && c.persistent && c.config.Format() >= wire.Format4 }

// takeRelease takes a PUBREL.
func (c *Conn) takeRelease(id uint16) {
	c.named(id)
	if !c.keepsIDs() || !c.holds(id) {
		c.releases = append(c.releases, id)
		return
	}
	c.out.Write = c.writer.Ack(c.out.Write, mqtt.PubComp, id, nil)
	c.unnamed = append(c.unnamed, id)
	surplus := max(0, len(c.unnamed)-bridgeKeeps)
	c.drop(c.unnamed[:surplus]...)
	c.unnamed = c.unnamed[surplus:]
}

// bridgeBegins takes the id of a first copy, at any QoS. It releases the kept ids that are not just before that one,
// since the count will come round to them, or has been started again.
func (c *Conn) bridgeBegins(id uint16) {
	c.unnamed = slices.DeleteFunc(c.unnamed, func(kept uint16) bool {
		stale := id-kept-1 >= bridgeKeeps
		if stale {
			c.drop(kept)
		}
		return stale
	})
}
