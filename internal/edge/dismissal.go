package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Most gateways look for another edge as soon as this one is silent: see leaving.go. But one with a large window
// waits for seconds, and so do readers and MQTT clients. So an edge that cannot serve them well closes their connections.
const (
	// dismissAfter is how long the edge's trouble must last, and how long a later request is given.
	dismissAfter = 500 * time.Millisecond
	// A client may come straight back, because its other edges have failed it more often. One that has done so
	// mostReturns times may have no other edge. It may stay for leastStay, and four times as long after each
	// further dismissal, up to two minutes.
	mostReturns = 5
	leastStay   = 2 * time.Second
)

var errDismissed = &wire.Error{Code: wire.CodeBusy, Text: "this edge does not reach the cluster's primary well; try another edge"}

// A Custodian is a Closer whose connection may have messages that its client will not send again.
type Custodian interface {
	// HasOnlyCopies reports whether closing the connection now would lose any. It must neither block nor call the Core.
	HasOnlyCopies() bool
}

// trouble is a time in which the edge is cut off, or slower than another.
type trouble struct {
	since   time.Duration // 0 while there is none
	outdone bool          // another edge is known to do better
	acted   bool          // every credential has been looked at since that last changed
}

// A stay is how long a credential is left alone after its last dismissal.
type stay struct {
	until      time.Duration
	dismissals uint8 // in a row
}

// renew counts a dismissal and begins the next stay, unless one has yet to end.
func (s *stay) renew(now time.Duration) bool {
	if now < s.until {
		return false
	}
	if !s.returned(now) {
		s.dismissals = 0
	}
	s.until, s.dismissals = now, min(s.dismissals+1, mostReturns+4)
	if s.dismissals > mostReturns {
		s.until += leastStay << (2 * (s.dismissals - mostReturns - 1))
	}
	return true
}

func (s *stay) returned(now time.Duration) bool { return s.dismissals > 0 && now-s.until < remembered }

// watchTrouble has Tick look at every credential, once trouble has lasted.
func (c *Core) watchTrouble(now time.Duration) {
	t := &c.trouble
	switch outdone := c.Uplink.Outdone(now); {
	case !outdone && c.Uplink.InTouch(now):
		*t = trouble{}
	case t.since == 0 || outdone && !t.outdone:
		*t = trouble{since: now, outdone: outdone}
	case !t.acted && now-t.since >= dismissAfter:
		t.acted = true
		for cred := range c.credentials.all {
			if slices.ContainsFunc(cred.conns, t.delays) {
				c.timers.wake(cred, now)
			}
		}
	}
}

// noteRequest has Tick look at a credential whose request has come during trouble.
func (c *Core) noteRequest(now time.Duration, conn *Conn) {
	switch cred := conn.credential; {
	case !c.trouble.acted || conn.closer == nil:
	case cred.stay.returned(now):
		c.timers.wake(cred, max(now, cred.stay.until))
	default:
		c.timers.wake(cred, now+dismissAfter)
	}
}

// delays reports whether a connection's client would wait for less if the connection were closed.
func (t *trouble) delays(conn *Conn) bool {
	custodian, _ := conn.closer.(Custodian)
	// A gateway's connection, or an MQTT client's, goes on being served by other groups while this one is down.
	onlyForThisGroup := conn.terms == StreamTerms || conn.terms.Guest && conn.identity.Role != Gateway && custodian == nil
	switch {
	case conn.closer == nil || custodian != nil && custodian.HasOnlyCopies():
		return false
	case conn.calls > 0 && onlyForThisGroup:
		return true
	case conn.identity.Role == Admin:
		return false
	case conn.dropped, (conn.terms == StreamTerms || conn.terms == MQTTTerms) && conn.credential.pending > 0:
		return t.outdone
	}
	return t.outdone && (conn.listens || conn.terms.Guest)
}

// dismiss closes those of a credential's connections that the edge's trouble delays.
func (c *Core) dismiss(now time.Duration, cred *credential) {
	if !c.trouble.acted || !slices.ContainsFunc(cred.conns, c.trouble.delays) {
		return
	}
	if !cred.stay.renew(now) {
		c.timers.wake(cred, cred.stay.until)
		return
	}
	for _, conn := range slices.Clone(cred.conns) {
		if c.trouble.delays(conn) {
			c.stats.Dismissed++
			c.disconnect(now, conn, errDismissed)
		}
	}
}
