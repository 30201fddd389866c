package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

// MQTT 3.1.1 can refuse a message only by closing the connection. Its client then sends that message first on every
// connection, and would never have a later one stored. So a refused message that may be a repeat is only left unanswered.
//
// Later messages are stored. But acknowledgements come in order, so a program may take the last for all, as mosquitto_pub does.
// The newest message's PUBACK or PUBCOMP is therefore held back until another message follows it. The connection
// stays open meanwhile, since the client would send that message again on its next.

// refusalDelay is how long a connection waits for another message after one that it has left unanswered.
const refusalDelay = 2 * time.Second

type unanswered struct {
	published bool          // a message at QoS 1 or 2 has come
	refusesAt time.Duration // 0 unless a message has been left unanswered
	newestID  uint16        // of the client's last message at QoS 1 or 2, or 0 if that is complete or left unanswered
	heldBack  []byte        // its last acknowledgement, once that is due
}

// noteNewest follows a packet for a message that is newer than all before it.
func (c *Conn) noteNewest(id uint16) {
	c.out.Write, c.heldBack, c.newestID = append(c.out.Write, c.heldBack...), nil, id
}

// noteRelease follows a PUBREL. One for an earlier connection's message has that message's place in the order.
func (c *Conn) noteRelease(id uint16) {
	if id != c.newestID && (slices.Contains(c.unnamed, id) || !c.holds(id)) {
		c.noteNewest(id)
	}
}

func (c *Conn) leaveUnanswered(m *message) {
	if m.id == c.newestID {
		c.newestID = 0
	}
	if c.refusesAt == 0 {
		c.refusesAt = c.now + refusalDelay
		c.note("refused a message", m.refusal)
	}
}

// complete sends a PUBACK or a PUBCOMP, or holds it back.
func (c *Conn) complete(ack mqtt.Type, id uint16, refusal *mqtt.Error) {
	if id == c.newestID && c.refusesAt != 0 {
		c.heldBack = c.writer.Ack(nil, ack, id, refusal)
		return
	}
	if id == c.newestID {
		c.newestID = 0
	}
	c.out.Write = c.writer.Ack(c.out.Write, ack, id, refusal)
}

// closesToRefuse reports whether the time has come to close the connection for a message that is left unanswered.
func (c *Conn) closesToRefuse() bool {
	return c.refusesAt != 0 && c.newestID == 0 && c.wakeAt(c.refusesAt)
}
