package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// streamHold is how long an early arrival waits for the writes before it.
	// Then it goes on, and its gap answer makes the client send them again.
	// A longer hold saves little more, and delays that news of a loss.
	streamHold = 50 * time.Millisecond
	// callHold is shorter because consecutive calls often go to different
	// edges, so that each looks early.
	callHold = 10 * time.Millisecond
	maxHeld  = wire.MaxWindow
)

// order is the edge's guess at the request number that a credential's session
// expects. A wrong guess costs a hold or a gap answer.
type order struct {
	nonce   wire.Nonce
	since   uint64
	session uint64 // 0 until known
	next    uint64 // 0 if unknown
	held    []waiter
}

// follows reports whether s belongs to the session being followed, after
// turning to that session if it is a newer one.
func (o *order) follows(s *summary) bool {
	switch {
	case s.kind != wire.KindSubmit:
		return false
	case s.registers() && s.nonce != o.nonce:
		if s.since < max(o.since, o.session) {
			return false
		}
		o.nonce, o.since, o.session, o.next = s.nonce, s.since, 0, 1
	case !s.registers() && s.session != o.session:
		if s.session < o.session || s.session <= o.since {
			return false
		}
		o.nonce, o.since, o.session, o.next = wire.Nonce{}, 0, s.session, 0
	}
	return s.writes > 0
}

func (o *order) early(s *summary) bool {
	followed := s.session == o.session && s.session != 0 || s.registers() && s.nonce == o.nonce
	return followed && o.next != 0 && s.first > o.next && s.first-o.next < wire.MaxWindow
}

// passed notes that s has gone on to the log.
func (o *order) passed(s *summary) {
	if o.next == 0 || s.first <= o.next {
		o.next = max(o.next, s.first+uint64(s.writes))
	}
}

// sequence passes a command on, unless it overtook an earlier write.
func (c *Core) sequence(now time.Duration, t ticket, s *summary, body []byte) {
	cred := t.conn.credential
	o := &cred.order
	if o.follows(s) {
		if o.early(s) && len(o.held) < maxHeld {
			if w, ok := c.keep(now, t, s, body); ok {
				at, _ := slices.BinarySearchFunc(o.held, s.first, func(w waiter, first uint64) int {
					return int(int64(w.first - first)) //nolint:gosec // Request numbers are below 2^63.
				})
				o.held = slices.Insert(o.held, at, w)
				c.stats.Held++
				c.wake(cred, w.holdUntil())
				return
			}
		}
		o.passed(s)
	}
	c.admit(now, t, s, body)
	c.releaseHolds(now, cred)
}

func (w *waiter) holdUntil() time.Duration {
	if w.conn.style == Calls {
		return w.arrived + callHold
	}
	return w.arrived + streamHold
}

// releaseHolds passes on, in order, what is no longer early or has waited its time.
func (c *Core) releaseHolds(now time.Duration, cred *credential) {
	o := &cred.order
	for i := 0; i < len(o.held); {
		w := o.held[i]
		if o.early(&w.summary) && now < w.holdUntil() {
			i++
			continue
		}
		o.held = slices.Delete(o.held, i, i+1)
		c.waitingBytes -= w.size
		if o.follows(&w.summary) {
			o.passed(&w.summary)
		}
		c.admit(now, w.ticket, &w.summary, w.body)
	}
	if len(o.held) == 0 {
		o.held = nil
	}
}

func (c *Core) expireHolds(now time.Duration, cred *credential) {
	c.releaseHolds(now, cred)
	for i := range cred.order.held {
		c.wake(cred, cred.order.held[i].holdUntil())
	}
}

// learnOrder corrects the guess from an answer.
func (c *Core) learnOrder(now time.Duration, cred *credential, a *wire.Answer) {
	o := &cred.order
	if a.Result == wire.Registered && a.Session > o.session && (a.Nonce == o.nonce || a.Session > o.since) {
		if a.Nonce != o.nonce {
			o.nonce, o.since, o.next = a.Nonce, 0, 0
		}
		o.session = a.Session
	}
	if a.Session != o.session || a.Next == 0 || a.Result != wire.OK && a.Result != wire.Registered {
		return
	}
	if n := len(a.Replies); a.Next > o.next || n > 0 && a.Replies[n-1].Result == wire.Gap {
		o.next = a.Next
		c.releaseHolds(now, cred)
	}
}
