package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// recheckFull is how long the edge repeats a refusal by a full cluster before it
// asks again. That bounds the wait for a reply to a copy that ran by another way.
const recheckFull = 10 * time.Second

// A setback is the primary's last word on a stream, if that was that the disk has
// no room for a session's writes from first on. Their repeats would take up the
// primary's network, which consumers need in order to free the disk.
type setback struct {
	session, first uint64
	until          time.Duration
}

// noteRefusal takes each of the primary's answers on conn.
func (c *Core) noteRefusal(now time.Duration, conn *Conn, a *wire.Answer) {
	conn.refused = setback{}
	if !c.cluster.full || conn.style != Stream {
		return
	}
	for i := range a.Replies {
		if a.Replies[i].Result == wire.RetryLater {
			conn.refused = setback{session: a.Session, first: a.First + uint64(i), until: now + recheckFull}
			return
		}
	}
}

// stillRefused reports whether the primary would only refuse s again.
func (c *Core) stillRefused(now time.Duration, conn *Conn, s *summary) bool {
	r := &conn.refused
	return c.cluster.full && now < r.until && s.writes > 0 && s.session == r.session && s.first >= r.first
}
