package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

const (
	// standingLife is how long after an answer no other program can have taken the
	// credential over, less a second for the next write's way there.
	standingLife = session.TakeoverIdle - time.Second
	// A session that has run nothing holds no other program off, so its word serves only at once.
	unusedStandingLife = time.Nanosecond
)

// A standing is the cluster's word that this client has its credential's latest session.
//
// A client with nothing in flight numbers writes only while that word is recent. Later, other programs may have used
// the credential until its receipts no longer reach back to this client's numbers, or the
// cluster may have been restored. The cluster could then not say that a write had never run,
// and the write would be lost as unknown. So a client without standing first sends a
// request without writes, of which any ending is harmless.
type standing struct {
	// commit is that of the answer. A registration with writes has it as its since, and not any
	// higher number: if another program has come in between, the writes are then turned
	// back at once, and do not wait under their numbers while it uses up the receipts.
	commit wire.Commit
	life   time.Duration // until it has begun
	until  time.Duration
}

// standingFrom returns the standing that an answer from a live session gives.
func standingFrom(m *wire.Answer) standing {
	life := standingLife
	if m.Next <= 1 && len(m.Replies) == 0 {
		life = unusedStandingLife
	}
	return standing{commit: max(m.Commit, wire.Commit(m.Session)), life: life}
}

// begin is called at the first chance to send. If the life counted from the answer,
// a host whose saves take longer than that might never number a write.
func (s *standing) begin(now time.Duration) {
	if s.life != 0 {
		s.life, s.until = 0, now+s.life
	}
}

func (s *standing) holds(now time.Duration) bool { return now < s.until }

// confirmSession has a keep-alive sent, if there is a session and its writes wait for standing.
func (c *Core) confirmSession(now time.Duration) {
	v, a := &c.visit, &c.state.Attempt
	if a.Session != 0 && a.Numbered == 0 && c.queue.len() > 0 && !c.standing.holds(now) && !v.confirming && c.clock.ping.sends == 0 {
		v.confirming, v.bare = true, request{}
	}
}
