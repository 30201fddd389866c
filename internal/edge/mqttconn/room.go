package mqttconn

import (
	"sync/atomic"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

const (
	// MaxBuffered bounds what one connection has received and not yet passed on. Only a client that
	// ignores the receive maximum at QoS 2 comes near it.
	MaxBuffered = 16 << 20
	// MaxShared bounds the same for all of an edge's connections, beyond ownBytes for each.
	MaxShared = 256 << 20
	ownBytes  = 4 << 10
)

// A Room counts the memory that connections share. The zero Room is empty, and any goroutine may use it.
type Room struct{ used atomic.Int64 }

// countBytes brings the room up to date, and says if the connection has too much.
func (c *Conn) countBytes() *mqtt.Error {
	has := len(c.partial) + c.waitingBytes
	grew := max(0, has-ownBytes) - c.counted
	if grew == 0 {
		return nil
	}
	c.counted += grew
	switch used := c.config.Room.used.Add(int64(grew)); {
	case has > MaxBuffered:
		return mqtt.Errorf(mqtt.TooManyInFlight, "%d MiB of messages wait for the client to release earlier ones; keep fewer in flight", MaxBuffered>>20)
	case used > MaxShared && grew > 0:
		return mqtt.Errorf(mqtt.Busy, "this edge has no memory for more messages now")
	}
	return nil
}
