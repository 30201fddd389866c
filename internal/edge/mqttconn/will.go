package mqttconn

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// watching is about a connection that is watched.
type watching struct {
	will []byte // a wire.MQTTWill, until the CONNECT is granted
	told bool   // the cluster knows that the connection has ended
}

// takeWill follows a CONNECT's other fields.
func (c *Conn) takeWill(will *mqtt.Packet) *mqtt.Error {
	if will != nil {
		var m message
		if err := c.publisher.takeContent(&m, will); err != nil {
			return mqtt.Errorf(err.Reason, "the will cannot be stored: %s", err.Text)
		}
		if size := m.size() - messageOverhead; size > wire.MaxMQTTWill {
			return mqtt.Errorf(mqtt.OverQuota, "a will of %d bytes, and the limit is %d", size, wire.MaxMQTTWill)
		}
		stored := wire.MQTTWill{Issued: c.config.Issued, Delay: will.WillDelay, Topic: m.Topic, Payload: m.Payload, Headers: m.Headers}
		if c.expiry == 0 { // the end of the session ends the delay too. The cluster sees to any other expiry, which a DISCONNECT can raise.
			stored.Delay = 0
		}
		stored.Anonymous, stored.Precedents = c.assigned != "", c.config.Precedents
		for f := range will.List.All() {
			if f.ID == mqtt.MessageExpiry {
				stored.Lasts = max(1, uint64(f.Number)*1000)
			}
		}
		c.will = stored.Append(nil)
	}
	// A consumer may join a shared subscription, whose other members must learn when it has gone.
	if c.watched = will != nil || c.config.Lease != 0 && (c.expiry%math.MaxUint32 != 0 || !c.config.Gateway); c.watched {
		c.out.Watched++
	}
	return nil
}

// Lapsed reports that the cluster has ended this edge's watched connections below a number.
func (c *Conn) Lapsed(now time.Duration, below wire.SessionID) {
	if c.now = now; c.watched && c.session != 0 && c.session < below {
		c.dismiss(mqtt.Errorf(mqtt.Unavailable, "the cluster lost touch with this edge, and has taken its clients for gone"))
	}
}

// Unreported returns the end of a watched connection that is done, unless the cluster knows of it. The host must pass that to
// its mqttlease.Keeper at Effects.Done, and again after any later answer, which may be to a CONNECT that was logged after the first report.
func (c *Conn) Unreported() *wire.MQTTEnded {
	if !c.done || !c.watched || c.told || c.submits == 0 {
		return nil
	}
	return &wire.MQTTEnded{Name: c.config.Name, Gateway: c.config.Gateway, Client: c.client, Nonce: c.config.Nonce, Goodbye: c.goodbye, Expiry: c.expiry}
}
