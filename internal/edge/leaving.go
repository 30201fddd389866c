package edge

import (
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge sends a gateway elsewhere by being silent, and keeps it by answering its
// pings. It should be silent only if another edge could do better, since a fleet
// that moves in vain is a storm of handshakes at the worst time.
//
// An edge that hears only a minority of the replicas cannot know. So it is silent
// to a few scouts, and to everybody once most of those have left: they leave
// only for an edge that greets them, which one in the same doubt does not.
// Some gateways take longer than a round to look. They would be left over, so once any scout
// has gone, gateways that are too few to fill a round are all sent after it.
const (
	// scoutTime is how long a round of scouts is left in silence. It is long enough
	// to find another edge, and too short for a client to hang up without one.
	scoutTime = 3 * time.Second
	// A client allows a window of over smallWindow bytes byteTime more of silence for each, up to
	// recordSize, since it may still be on its way. So a scout that has one is left that much longer.
	smallWindow = 8 << 10
	recordSize  = 16 << 10
	byteTime    = 400 * time.Microsecond

	// A client leaves any edge that has answered no write for longestStall. Before harrowgate/5,
	// each pong during a repeat of a large window starts that time anew, so the edge must end it.
	longestStall = 30 * time.Second

	maxScouts = 8 // in a round; each makes about two handshakes
)

type scouts struct {
	began, until time.Duration // the round
	chosen, left int
	proven       bool // the last round found better edges
	someLeft     bool // in any round of this outage
}

// silent reports whether to keep from a client that this edge is there.
func (c *Core) silent(now time.Duration, conn *Conn) bool {
	outlook, doubted := c.Uplink.Outlook(now)
	switch {
	case conn.identity.Role != Gateway:
		return false
	case conn.terms.ConnectionCost == 0:
		return outlook != uplink.AsGood // it moves at no cost
	case outlook == uplink.AsGood:
		c.scouts = scouts{}
		return false
	case outlook == uplink.Worse || outlook == uplink.Slower || c.scouts.proven && now < c.scouts.until:
		return true
	case doubted > longestStall && conn.identity.Speaks < wire.Format5 && conn.credential.pendingBytes > smallWindow:
		return true
	}
	s := &c.scouts
	if now >= s.until {
		if s.someLeft && !s.proven && s.chosen < maxScouts {
			s.prove(now)
			return true
		}
		*s = scouts{began: now, until: now + scoutTime, someLeft: s.someLeft}
	}
	// A scout of the last round sits this one out, or it would be silenced for good.
	if now >= conn.silentUntil+scoutTime && now < s.began+scoutTime && s.chosen < maxScouts {
		conn.round, conn.silentUntil = s.began, s.began+scoutTime
		s.chosen++
	}
	if window := conn.credential.pendingBytes; conn.round == s.began && now < conn.silentUntil && window > smallWindow {
		conn.silentUntil = s.began + scoutTime + time.Duration(min(window, recordSize))*byteTime
		s.until = max(s.until, conn.silentUntil)
	}
	return now < conn.silentUntil
}

// mayAnswerAlone reports whether the edge may tell a client retry_later without having asked the primary.
// A gateway takes any answer as proof that its edge reaches the cluster: it stops pinging, and starts
// its patience anew. So while another edge may do better, a gateway gets only the primary's answers.
// A client that is owed exactly one answer to each request always gets it, and is sent away by its door.
func mayAnswerAlone(now time.Duration, up *uplink.Uplink, conn *Conn) bool {
	if conn.identity.Role != Gateway || !conn.terms.Pipelined {
		return true
	}
	outlook, _ := up.Outlook(now)
	return outlook == uplink.AsGood
}

// closed notes the end of a connection.
func (s *scouts) closed(now time.Duration, conn *Conn) {
	if now >= conn.silentUntil || conn.round != s.began {
		return
	}
	s.left, s.someLeft = s.left+1, true
	if !s.proven && 2*s.left > s.chosen && s.left >= min(s.chosen, 3) {
		s.prove(now)
	}
}

func (s *scouts) prove(now time.Duration) { s.proven, s.until = true, now+10*scoutTime }

// checkWelcome refuses a gateway's new connection unless this edge is as good as any, or knows of a sound one.
// A gateway takes a refusal for a sign that all edges are in trouble, and may dial no other for half a minute.
// One that is greeted, and then dismissed, dials at once.
func (c *Core) checkWelcome(now time.Duration, identity *Identity, terms *Terms) *wire.Error {
	outlook, _ := c.Uplink.Outlook(now)
	if outlook == uplink.AsGood || c.Uplink.HasBetterRival() || identity.Role != Gateway || terms.ConnectionCost == 0 {
		return nil
	}
	return &wire.Error{Code: wire.CodeBusy, Text: c.Uplink.Ready(now).Error()}
}
