package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Only an absent session makes a client subscribe again, and so learn what it may no longer read, or regain what a restore has lost.
// But the client may then drop its unfinished messages. So one that may have any is first given a connection on which to finish them.

// repeatPatience is how long a client has to begin repeating its unfinished messages.
const repeatPatience = 3 * time.Second

// decidePresence returns what the CONNACK says. allowed says that all the stored subscriptions go on.
func (c *Conn) decidePresence(found *wire.MQTTSession, allowed bool) (present bool) {
	doubted, finishes := found.Doubted && c.config.Reads, len(found.Held) > 0 || found.Finishing || c.subscriber.mayHaveRunCommand()
	if (!allowed && len(found.Outgoing) == 0 || doubted) && !finishes {
		c.subscriber.startAfresh()
		return false
	}
	if doubted || !allowed {
		c.reopensAt = c.now + repeatPatience
	}
	return found.Present
}

// reopen closes such a connection at a moment when nothing is unfinished, so that the next can call the session absent.
func (c *Conn) reopen() {
	if c.reopensAt == 0 || c.ending || !c.wakeAt(c.reopensAt) {
		return
	}
	if c.command == nil && !c.midPacket() && c.publisher.isIdle() && c.subscriber.isIdle() {
		c.dismiss(mqtt.Errorf(mqtt.Unavailable, "a subscription may have been lost, so the client must connect again"))
		// It hangs up once this is stored, and may say its last word only after the next CONNECT.
		c.subscriber.forgetDeliveries()
		c.begin(&wire.MQTTCommand{Reopens: true}, nil)
		c.sendCommand()
	}
}
