package edge

import (
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Wait returns what to tell a new connection that Open would refuse only because this
// edge does not hear the cluster, or else nil. The door then keeps the connection and
// asks again soon. That tells a fleet of an outage's end at once, and with no handshake.
//
// An edge that knows other edges to do better keeps nobody waiting.
func (c *Core) Wait(now time.Duration, identity *Identity) *wire.Wait {
	if identity.Role != Gateway || identity.Speaks < wire.Format3 {
		return nil
	}
	outlook, _ := c.Uplink.Outlook(now)
	if c.Uplink.Outdone(now) || outlook == uplink.AsGood && c.Uplink.Commit() != 0 {
		return nil
	}
	if err := c.Uplink.Ready(now); err != nil {
		return &wire.Wait{Reason: err.Error()}
	}
	return nil
}
