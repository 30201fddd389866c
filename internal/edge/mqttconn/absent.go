package mqttconn

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Only an absent session makes a client subscribe again, and so learn what it may no longer read, or regain what a restore has lost.
// But the client may then drop its unfinished messages. So one that may have any is first given a connection on which to finish them.

// repeatPatience is how long a client has to begin repeating its unfinished messages.
const repeatPatience = 3 * time.Second

// decidePresence runs before the CONNACK. allowed says that all the stored subscriptions go on.
func (c *Conn) decidePresence(found *wire.MQTTSession, allowed bool) {
	doubted, finishes := found.Doubted && c.config.Reads, len(found.Held) > 0 || found.Finishing
	c.relist = (!allowed && len(found.Outgoing) == 0 || doubted) && !finishes
	if (doubted || !allowed) && !c.relist {
		c.reopensAt = c.now + repeatPatience
	}
	for _, o := range c.outgoing {
		if o.Received && c.relist { // a salvage may repeat a record, and must not lose it
			o.Received, o.Repeated = false, true
		}
	}
}

// reopen closes such a connection at a moment when nothing is unfinished, so that the next can call the session absent.
func (c *Conn) reopen() {
	if c.reopensAt == 0 || c.ending || !c.wakeAt(c.reopensAt) {
		return
	}
	unfinished := len(c.held) + len(c.waiting) + len(c.releases) + len(c.changes) + len(c.inFlight)
	if unfinished == 0 && c.command == nil && !c.midPacket() && !slices.ContainsFunc(c.outgoing, func(o *outgoing) bool { return o.stage != reserved }) {
		c.dismiss(mqtt.Errorf(mqtt.Unavailable, "a subscription may have been lost, so the client must connect again"))
		// It hangs up once this is stored, and may say its last word only after the next CONNECT.
		c.forgetDeliveries()
		c.begin(&wire.MQTTCommand{Reopens: true}, nil)
		c.sendCommand()
	}
}
