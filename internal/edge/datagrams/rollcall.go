package datagrams

import (
	"hash/crc32"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
)

const (
	// roundLength is how long, in seconds, a ticket from a certificate of the old authority can be used unchallenged.
	roundLength = 12 * 60 * 60
	// Stamps from 1 to roundStamps name rounds. The next ones name new authorities.
	roundStamps     = seal.LongestTicket / roundLength
	authorityStamps = spareStamp - roundStamps - 1
	spareStamp      = seal.MaxStamp
	// In each callSpan seconds an edge asks for at most maxCalls handshakes.
	callSpan, maxCalls = 5, 1000
)

// A Rotation has the pins of the old authority, the new, and any lost ones. It is empty if there is none.
type Rotation []pki.Pin

// Stamp returns the seal.Holder.Stamp of a ticket that is issued now, for a certificate of the old authority or of the new.
func (r Rotation) Stamp(unix uint32, isOld bool) uint8 {
	if len(r) < 2 {
		return 0
	}
	old, fresh := crc32.ChecksumIEEE([]byte(r[0])), crc32.ChecksumIEEE([]byte(r[1]))
	switch {
	case isOld:
		return uint8(1 + (fresh%roundStamps+unix/roundLength)%roundStamps)
	case len(r) > 2: // the stamp after that of the rotation whose key was lost
		return 1 + roundStamps + (slices.Concat(r[:1], r[2:]).Stamp(unix, false)-roundStamps)%authorityStamps
	case fresh%authorityStamps == old%authorityStamps: // tickets from the rotation before may have that one
		return spareStamp
	}
	return uint8(1 + roundStamps + fresh%authorityStamps)
}

// HasOwnStamp reports whether the new authority's stamp differs from that of the rotation before, whichever that was.
func (r Rotation) HasOwnStamp() bool { return r.Stamp(0, false) != spareStamp }

// A RollCall has gateways show their certificates in a rotation, which knows its clients only by their handshakes.
// It takes a ticket for dead that is from before the rotation, or from the old authority and an earlier round. It is safe for concurrent use.
type RollCall struct {
	mu      sync.Mutex
	span    uint32
	calls   int
	skipped uint32
}

// Call judges an arrival that has just been opened.
func (c *RollCall) Call(r Rotation, unix uint32, a *Arrival) {
	stamp := a.sealed.Stamp
	a.called = len(r) > 1 && unix != 0 && a.unopened == nil && stamp != r.Stamp(unix, false) && stamp != r.Stamp(unix, true) && c.mayCall(unix)
}

func (c *RollCall) mayCall(unix uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if span := unix / callSpan; span != c.span {
		c.span, c.calls = span, 0
	}
	if c.calls == maxCalls {
		c.skipped = unix
		return false
	}
	c.calls++
	return true
}

// Skipped returns the last second in which a ticket was served for lack of room, or 0.
func (c *RollCall) Skipped() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.skipped
}
