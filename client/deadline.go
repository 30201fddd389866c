package client

import (
	"encoding/binary"
	"math"
	"time"

	"corvale.example/harrowgate/internal/gateway"
)

// An outbox keeps deadlines on the gateway's wall clock, which may be wrong, and
// differently so after a restart. So the saved state has the skew: what to add to
// any of them to get a time on the cluster's clock that is not too late.
const (
	noSkew      time.Duration = math.MaxInt64 // no stored write has a deadline
	unknownSkew time.Duration = math.MinInt64 // so every stored deadline has passed
)

// skews holds the two parts of the saved skew.
type skews struct {
	inherited time.Duration // of the writes that were found in the outbox
	found     uint64        // the sequence number of the last of those
	newest    uint64        // that of the last write with a deadline that this client was given
}

// steady restates a deadline on the wall clock as it stood when the client was
// made, so that one skew fits all its writes however that clock is set meanwhile.
func (c *Client) steady(deadline time.Time) time.Time {
	if deadline.IsZero() {
		return deadline
	}
	const furthest = 100 * 365 * 24 * time.Hour
	return c.born.Round(0).Add(c.now() + min(max(time.Until(deadline), -furthest), furthest))
}

// forCore returns a call's write, given the deadline that steady returned for it.
func (c *Client) forCore(k *call, deadline time.Time) gateway.Write {
	w := gateway.Write{Write: k.write, Ref: k}
	if c.privateTags {
		w.Tag = 0
	}
	switch {
	case deadline.IsZero():
	case k.seq > c.skews.found:
		w.Due = max(1, deadline.Sub(c.born.Round(0)))
	case c.skews.inherited == noSkew || c.skews.inherited == unknownSkew:
		w.Deadline = gateway.Expired
	default:
		w.Deadline = uint64(max(gateway.Expired, deadline.Add(c.skews.inherited).UnixMilli()))
	}
	return w
}

// skew returns what to save.
func (c *Client) skew() time.Duration {
	skew := noSkew
	if c.reported < c.skews.found {
		skew = c.skews.inherited
	}
	if c.reported < c.skews.newest {
		origin, known := c.core.Origin()
		if !known {
			return unknownSkew
		}
		skew = min(skew, origin-time.Duration(c.born.UnixNano()))
	}
	return skew
}

// appendDeadline appends a stored write's extra bytes.
//
//	| [deadline 8, in Unix milliseconds] |
func appendDeadline(b []byte, deadline time.Time) []byte {
	if deadline.IsZero() {
		return b
	}
	return binary.LittleEndian.AppendUint64(b, uint64(deadline.UnixMilli()))
}

func storedDeadline(extra []byte) (deadline time.Time) {
	if len(extra) >= 8 {
		deadline = time.UnixMilli(int64(binary.LittleEndian.Uint64(extra)))
	}
	return deadline
}
