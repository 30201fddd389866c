package mqttconn

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// MaxBuffered bounds the whole messages that one connection has not yet passed on. Only a client that
	// ignores the receive maximum at QoS 2 comes near it. It has room for a message of 1 KiB under every packet id.
	MaxBuffered = 80 << 20
	// MaxShared bounds the same for all of an edge's connections, beyond ownBytes for each.
	MaxShared = 256 << 20
	ownBytes  = 4 << 10
	// leavingBytes more may be held while those that have been told to give way do so.
	leavingBytes = 32 << 20
)

var errNoMemory = mqtt.Errorf(mqtt.Busy, "this edge has no memory for more messages now")

// A Room is the memory that connections share. When it is full, the largest holder gives way. Any goroutine may use it.
type Room struct {
	// Uploads holds the large packets that are still arriving, and must be set.
	Uploads *upload.Room

	mu      sync.Mutex
	used    int
	staying int           // of that, what holders have
	holders map[*Conn]int // without those that are ending or have been told to
}

// resize notes that a connection holds another amount. It returns the one that must give way, if any.
func (r *Room) resize(c *Conn, from, to int) (largest *Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used += to - from
	if r.forget(c) == from && to > 0 && !c.ending {
		if r.holders == nil {
			r.holders = map[*Conn]int{}
		}
		r.holders[c], r.staying = to, r.staying+to
	}
	if to <= from || r.staying <= MaxShared && r.used <= MaxShared+leavingBytes {
		return nil
	}
	largest = c
	for other, bytes := range r.holders {
		if bytes > to {
			largest, to = other, bytes
		}
	}
	r.forget(largest)
	return largest
}

func (r *Room) forget(c *Conn) (bytes int) {
	bytes = r.holders[c]
	r.staying -= bytes
	delete(r.holders, c)
	return bytes
}

func (r *Room) hasUnder(bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used < bytes
}

// countBytes brings the room up to date, and says if the connection has too much.
func (c *Conn) countBytes() *mqtt.Error {
	from, to := c.counted, max(0, c.publisher.bytesWaiting()+len(c.partial)-ownBytes)
	if from == to {
		return nil
	}
	c.counted = to
	switch largest := c.config.Room.resize(c, from, to); {
	case largest == c:
		return errNoMemory
	case largest != nil:
		largest.config.PushedOut()
	}
	if c.publisher.bytesWaiting() > MaxBuffered {
		return mqtt.Errorf(mqtt.TooManyInFlight, "%d MiB of messages wait for the client to release earlier ones; keep fewer in flight", MaxBuffered>>20)
	}
	return nil
}

// GiveWay ends the connection after Config.PushedOut. Its whole messages at QoS 0 are still stored.
func (c *Conn) GiveWay(now time.Duration) {
	c.now = now
	if !c.deaf {
		c.publisher.dropUnacknowledged()
		c.end(errNoMemory)
	}
}

// arriving is the start of a packet.
type arriving struct {
	partial []byte
	large   *upload.Upload // has it in place of partial, once it is known to be large and reading goes on
	missing int            // bytes of that
}

func (a *arriving) midPacket() bool { return len(a.partial) > 0 || a.large != nil }

func (a *arriving) dropPartial() {
	if a.large != nil {
		a.large.End()
	}
	*a = arriving{}
}

// gather takes the packets that some bytes complete, and keeps the start of the next.
func (c *Conn) gather(data []byte) *mqtt.Error {
	if c.large != nil {
		n := min(len(data), c.missing)
		if err := c.addToLarge(data[:n]); err != nil {
			return err
		}
		data = data[n:]
	}
	joined := len(c.partial) > 0
	if joined {
		c.partial = append(c.partial, data...)
		data = c.partial
	}
	rest, err := c.takePackets(data)
	if err != nil {
		return err
	}
	// A connection that is not being read takes no room for an upload, which it could lose through no fault of its client.
	waits := !c.WantsBytes() && len(rest) <= readAhead
	if size, _ := mqtt.Size(rest, MaxPacket); size > upload.Small && !waits { // takePackets has checked it
		return c.beginLarge(rest, size)
	}
	if !joined || len(rest) < len(data) {
		c.partial = append([]byte(nil), rest...)
	}
	return nil
}

func (c *Conn) beginLarge(start []byte, size int) *mqtt.Error {
	if !c.config.Room.hasUnder(MaxShared + leavingBytes) {
		return errNoMemory
	}
	large, refusal := c.config.Room.Uploads.Begin(c.config.Name, c.config.Priority, size, func(*wire.Error) { c.config.PushedOut() })
	if refusal != nil {
		return mqtt.Errorf(mqtt.Busy, "%s", refusal.Text)
	}
	c.arriving = arriving{large: large, missing: size}
	return c.addToLarge(start)
}

func (c *Conn) addToLarge(data []byte) *mqtt.Error {
	large := c.large
	if _, err := large.Write(data); err != nil {
		return errNoMemory
	}
	if c.missing -= len(data); c.missing > 0 {
		return nil
	}
	c.large = nil
	defer large.End()
	packet, err := large.Complete()
	if err != nil {
		return errNoMemory
	}
	_, refusal := c.takePackets(packet)
	return refusal
}
