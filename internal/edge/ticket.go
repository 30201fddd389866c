package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// One credential may have this much awaiting an answer: many times what an
	// honest client's window and retries need.
	maxCredentialCommands = 256
	maxCredentialBytes    = 2 * wire.MaxWindow * wire.MaxClientFrame
	// commandOverhead is about what an edge spends on a command beside its body.
	commandOverhead = 96
	// overloadHint is the mean retry time given when there is no room.
	overloadHint = 100 * time.Millisecond
)

// A ticket stands for a command from the moment the edge accepts it until
// finish. It says where the answer goes and what the command has taken.
type ticket struct {
	conn   *Conn
	size   int
	slots  uint32 // of the credential's flying
	credit bool   // it uses one of the edge's credits for registrations
	// lostRaces is how often the table has turned this registration away in spite
	// of a credit.
	lostRaces uint8
}

// A waiter is a command that the edge keeps back: an early arrival, or a
// registration without a credit.
type waiter struct {
	ticket
	summary
	body    []byte
	arrived time.Duration
}

// hasRoom reports whether a command fits in memory. The last eighth is kept for
// what frees resources and for priority credentials.
func (c *Core) hasRoom(conn *Conn, r *Request) bool {
	limit := c.config.MaxPendingBytes
	if r.kind == wire.KindSubmit && !conn.identity.Priority {
		limit -= limit / 8
	}
	cred := conn.credential
	return c.outbox.bytes < limit && cred.pending < maxCredentialCommands && cred.pendingBytes < maxCredentialBytes
}

func (c *Core) issueTicket(conn *Conn, r *Request) ticket {
	cred := conn.credential
	t := ticket{conn: conn, size: len(r.body) + commandOverhead, slots: cred.flying.mark(conn, r)}
	cred.pending++
	cred.pendingBytes += t.size
	return t
}

func (c *Core) finish(t ticket) {
	cred := t.conn.credential
	cred.flying.clear(t.slots)
	cred.pending--
	cred.pendingBytes -= t.size
}

// keep copies a command that has to wait. It reports false if there is no room.
// The last quarter is for registrations without writes, which are small enough
// for every connection to have one waiting.
func (c *Core) keep(now time.Duration, t ticket, s *summary, body []byte) (waiter, bool) {
	limit := c.config.MaxWaitingBytes
	if s.writes > 0 {
		limit -= limit / 4
	}
	if c.waitingBytes+t.size > limit {
		return waiter{}, false
	}
	c.waitingBytes += t.size
	return waiter{ticket: t, summary: *s, body: slices.Clone(body), arrived: now}, true
}

// keepBare keeps a registration less its writes, which its client sends again
// once it is granted.
func (c *Core) keepBare(now time.Duration, t ticket, body []byte) (waiter, bool) {
	bare, full := c.withoutWrites(body), t.size
	s := summarize(&c.submit, 0)
	t.size = len(bare) + commandOverhead
	w, kept := c.keep(now, t, &s, bare)
	if kept {
		t.conn.credential.pendingBytes -= full - t.size
	}
	return w, kept
}

// withoutWrites leaves a registration, less its writes, in the scratch space.
func (c *Core) withoutWrites(body []byte) []byte {
	m := &c.submit
	if err := m.Decode(body); err != nil {
		panic("edge: a checked registration does not decode: " + err.Error())
	}
	m.First, m.Writes = 0, m.Writes[:0]
	c.frame = m.AppendBody(c.frame[:0])
	return c.frame
}

// discard ends a command that was kept, and will not be passed on.
func (c *Core) discard(t ticket) {
	c.waitingBytes -= t.size
	c.finish(t)
}

// discardFrom drops the waiters that came on conn.
func (c *Core) discardFrom(conn *Conn, waiters []waiter) []waiter {
	return slices.DeleteFunc(waiters, func(w waiter) bool {
		if w.conn == conn {
			c.discard(w.ticket)
		}
		return w.conn == conn
	})
}
