package mqttconn

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Reads and positions know nothing of sessions, and may be in another group. So the connection
// asks the cluster whether it still has its session: after records have come and before it sends
// them, and after the client has acknowledged them and before it moves a position. Any command
// that is sent later answers that question. If there is none, a check is sent in its place.

// A ticket is the number of the first submit that can answer such a question. The zero ticket needs none.
type ticket uint64

// checkEvery is how often a connection that has nothing else to say shows that its session is in use.
const checkEvery = time.Hour

type checks struct {
	submits, wanted, passed ticket
	passedAt                time.Duration
	nextCheck               time.Duration // none is sent before then
	primaries               uint64        // Config.Primaries when it last sent a submit
	checkStores             uint64        // the revision of the outbox that the last check had, or 0
}

func (c *checks) askCheck() ticket {
	c.wanted = c.submits + 1
	return c.wanted
}

func (c *checks) checked(t ticket) bool { return t <= c.passed }

func (c *checks) awaitsCheck() bool { return c.wanted > c.passed }

// Summoned reports that the primary has named the connection in a wire.Summons: it has lost its session, or another client wants that.
func (c *Conn) Summoned(now time.Duration) {
	if c.now = now; c.session != 0 && !c.ending {
		c.askCheck()
	}
}

// makeUpForSummons runs after a client's ping, and checks the session in case a summons was missed. An edge
// misses those that are sent while it has no primary. Waiting for each client's ping spreads the checks out.
func (c *Conn) makeUpForSummons() {
	if c.primaries != c.config.Primaries() {
		c.Summoned(c.now)
	}
}

func (c *Conn) stayInUse() {
	if c.session != 0 && !c.ending && c.now >= c.passedAt+checkEvery {
		c.passedAt = c.now
		c.askCheck()
	}
	c.wakeAt(c.passedAt + checkEvery)
}

func (c *Conn) wantsCheck() bool { return c.awaitsCheck() && !c.ousted }

// outboxWantsCheck reports whether a check must store the outbox. A command could wait behind messages for which the disk has no room.
func (c *Conn) outboxWantsCheck() bool {
	return c.subscriber.outboxLags() && !c.ending
}

func (c *Conn) check() *wire.Submit {
	part := wire.MQTTCommand{Checks: true, Client: c.client, Persistent: c.subscriber.needsSession(), Marks: c.subscriber.raiseMarks()}
	// A full disk that has refused the outbox still answers a check without it, and a position may wait for that.
	refused := !c.subscriber.isStored(c.checkStores)
	if c.checkStores = 0; !refused || !c.wantsCheck() {
		c.checkStores = c.subscriber.outboxToStore(&part)
	}
	return &wire.Submit{Session: c.session, MQTT: part.Append(nil)}
}
