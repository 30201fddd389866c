package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// recheckFull is how long the edge repeats a refusal by a full cluster before it
// asks again. That bounds the wait for a reply to a copy that ran by another way. It asks
// at least three times in a lease, which the primary renews only if it hears of the client.
const recheckFull = 10 * time.Second

// A diskRefusal is the primary's last word on a connection, if that was that the disk has
// no room for a session's writes from first on. Their repeats would take up the
// primary's network, which consumers need in order to free the disk.
type diskRefusal struct {
	session wire.SessionID
	first   wire.RequestNum
	until   time.Duration
}

// note takes each of the primary's answers on the connection.
func (r *diskRefusal) note(now, lease time.Duration, full bool, a *wire.Answer) {
	*r = diskRefusal{}
	if !full {
		return
	}
	for i := range a.Replies {
		if a.Replies[i].Result == wire.RetryLater {
			*r = diskRefusal{session: a.Session, first: a.First + wire.RequestNum(i), until: now + min(recheckFull, lease/3)}
			return
		}
	}
}

// covers reports whether the primary, if it is still full, would only refuse s again.
func (r *diskRefusal) covers(now time.Duration, s *summary) bool {
	return now < r.until && s.writes > 0 && s.session == r.session && s.first >= r.first
}
