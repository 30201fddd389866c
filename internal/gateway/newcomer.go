package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A client without a saved commit number registers once without writes, since its greeting
// may be older than the last sessions of the client before it. That costs its first write a
// second round trip. So a client that has nothing to write yet pings once, when an edge that
// is in touch must have heard of those sessions, and its first write rides on the pong's number.
const settleTime = 1500 * time.Millisecond

type newcomer struct {
	pingAt time.Duration // 0 unless the client has been greeted, and has yet to register
	pinged bool
}

// welcome follows a greeting.
func (c *Core) welcome(now time.Duration) {
	if c.emptyDue == 1 && !c.state.active() && c.newcomer.pingAt == 0 {
		c.newcomer.pingAt = now + settleTime
	}
}

func (n *newcomer) dueAt() time.Duration {
	if n.pingAt == 0 || n.pinged {
		return Never
	}
	return n.pingAt
}

// askCommit sends the ping. It is not repeated, since its loss costs only that round trip.
func (c *Core) askCommit(now time.Duration, buf []byte) []byte {
	if now < c.newcomer.dueAt() {
		return buf
	}
	c.newcomer.pinged = true
	c.stats.FramesSent++
	return (&wire.Ping{Token: uint64(now)}).Append(buf)
}

func (c *Core) takeCommit(now time.Duration, p *wire.Pong) {
	sentAt := time.Duration(p.Token)
	if n := c.newcomer; n.pinged && sentAt >= n.pingAt && sentAt <= now && p.Commit > 0 {
		c.emptyDue, c.newcomer = 0, newcomer{}
	}
}
