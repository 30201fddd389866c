package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	minRedial = 50 * time.Millisecond
	maxRedial = 5 * time.Second
	// dialTimeout bounds a dial. It doubles while dials time out, to suit a very
	// slow link.
	dialTimeout    = 10 * time.Second
	maxDialTimeout = handshakeTrips * maxTrip
	maxDoublings   = 3
	// After a connection has gone silent, the next edge may have been lost with
	// it. So quickDials get only quickDial, or as long as the link needs.
	quickDials = 8
	quickDial  = 2 * time.Second
	// minGreetingWait is the least wait for a greeting on an open connection.
	// It doubles while greetings fail to come, to suit a busy edge.
	minGreetingWait = 600 * time.Millisecond
	// A handshake that took over maxHandshakeShare times as long as its last
	// step was waiting at the edge, and not for the link.
	maxHandshakeShare = 4 * handshakeTrips
	// minPatience is the least silence after which a connection counts as dead.
	// The last two thirds of it are filled with pings.
	minPatience = 5 * time.Second
	maxPatience = 4 * maxTrip
	pingSteps   = 6
	// slowestByte is how long a byte may take on a link that is not dead.
	slowestByte = 100 * time.Microsecond
	// stallFactor times the patience is how long an edge may answer pings but
	// no request. It may be cut off from the replicas.
	stallFactor = 4
	// idlePing is the quiet time after which a ping checks the connection,
	// refreshes any NAT's memory of it, and fetches a recent commit number.
	idlePing = 30 * time.Second

	defaultLease = 30 * time.Second
)

type phase uint8

const (
	down    phase = iota // until the next dial
	dialing              // until the greeting
	up
)

// A link is the state of the connection.
type link struct {
	phase    phase
	until    time.Duration // the end of the down or dialing phase
	began    time.Duration // the start of the dialing or up phase
	opened   time.Duration // when the dial succeeded, or Never
	failures int           // connections in a row that were of no use
	lease    time.Duration

	// Each sort of timeout lengthens only its own next wait.
	slowDials, lostGreetings int // since the last greeting
	silences                 int // of greeted connections, since the last answer

	heard     time.Duration // the last frame
	waiting   bool          // something sent since then expects an answer
	waitStart time.Duration
	pings     int // sent since waitStart

	stalled    bool // a request was sent after the last Answer
	stallStart time.Duration
}

// expect notes that a frame that will be answered is being sent.
func (l *link) expect(now time.Duration) {
	if !l.waiting {
		l.waiting, l.waitStart, l.pings = true, now, 0
	}
}

// A LinkAction is what the host must do about the connection.
type LinkAction uint8

// The link actions. After HangUp the host reports nothing more from the old
// connection. After Dial it does the same, and dials the next edge.
const (
	Stay LinkAction = iota
	HangUp
	Dial
)

// Link returns what to do about the connection now.
func (c *Core) Link(now time.Duration) LinkAction {
	l := &c.link
	switch {
	case l.phase == down && now >= l.until:
		l.phase, l.began, l.opened = dialing, now, Never
		l.until = now + c.dialWait()
		return Dial
	case l.phase == dialing && now >= l.until && l.opened == Never:
		l.slowDials++
	case l.phase == dialing && now >= l.until:
		l.lostGreetings++
	case l.phase == up && now >= c.hangUpAt():
		l.silences++
	default:
		return Stay
	}
	c.Disconnected(now)
	return HangUp
}

func (c *Core) dialWait() time.Duration {
	slow := c.link.slowDials
	if c.link.silences > 0 {
		if slow < quickDials {
			return min(max(quickDial, 2*handshakeTrips*c.pace.base()), maxDialTimeout)
		}
		slow -= quickDials
	}
	return min(doubled(dialTimeout, slow), maxDialTimeout)
}

func doubled(d time.Duration, times int) time.Duration { return d << min(times, maxDoublings) }

// Opened reports that the dial has succeeded. The greeting is then one round
// trip away, and the dial took at least two. A host need not call it.
func (c *Core) Opened(now time.Duration) {
	if l := &c.link; l.phase == dialing {
		beyondLeast := max(0, now-l.began-minGreetingWait)
		l.opened, l.until = now, now+min(doubled(minGreetingWait, l.lostGreetings)+beyondLeast, maxTrip)
	}
}

// Connected reports whether an edge has greeted the current connection.
func (c *Core) Connected() bool { return c.link.phase == up }

// Disconnected reports that the connection or the dial has failed.
func (c *Core) Disconnected(now time.Duration) {
	l := &c.link
	if l.phase == down {
		return
	}
	if l.phase == up && now-l.began > maxRedial {
		l.failures = 0
	}
	wait := min(minRedial<<min(l.failures, 10), maxRedial)
	l.phase, l.until = down, now+wait/4+c.jitter(wait*3/4)
	l.failures++
}

// LinkUp reports that the network is back, so that any connection is dead.
func (c *Core) LinkUp(now time.Duration) {
	l := &c.link
	l.phase, l.until = down, now
	l.failures, l.slowDials, l.lostGreetings, l.silences = 0, 0, 0, 0
}

func (c *Core) greeted(now time.Duration, g *wire.Greeting) {
	l := &c.link
	if l.phase != dialing {
		return
	}
	c.stats.Connects++
	handshake := now - l.began
	if l.opened != Never {
		handshake = min(handshake, maxHandshakeShare*(now-l.opened))
	}
	c.pace.guess(handshake)
	l.phase, l.began, l.stalled, l.slowDials, l.lostGreetings = up, now, false, 0, 0
	if g.Lease > 0 {
		l.lease = time.Duration(g.Lease) * time.Millisecond
	}
	if g.Cluster != c.state.Cluster {
		c.changeCluster(g.Cluster)
	}
	c.sawCommit(now, g.Commit)
	c.visit.retry(now)
	c.goodbye = request{}
}

// ponged takes a ping's round trip only as news that the link has slowed: it
// leaves out the time to commit.
func (c *Core) ponged(now time.Duration, p *wire.Pong) {
	c.sawCommit(now, p.Commit)
	if sent := time.Duration(p.Token); sent >= c.link.began && now-sent > c.pace.mean {
		c.pace.sample(now - sent)
	}
}

func (c *Core) sawCommit(now time.Duration, commit uint64) {
	if commit > 0 {
		c.state.Commit, c.commitAt = max(c.state.Commit, commit), now
	}
}

func (c *Core) patience() time.Duration {
	return min(doubled(max(minPatience, pingSteps*c.pace.base()), c.link.silences), maxPatience) +
		time.Duration(c.visit.bytes)*slowestByte
}

func (c *Core) hangUpAt() time.Duration {
	at, l := Never, &c.link
	if l.waiting {
		at = l.waitStart + c.patience()
	}
	if l.stalled && c.awaiting() {
		at = min(at, l.stallStart+stallFactor*c.patience())
	}
	return at
}

func (c *Core) pingAt() time.Duration {
	l := &c.link
	if !l.waiting {
		return l.heard + idlePing
	}
	return l.waitStart + c.patience()/pingSteps*time.Duration(l.pings+2)
}

func (c *Core) ping(now time.Duration, buf []byte) []byte {
	if now < c.pingAt() {
		return buf
	}
	if c.link.waiting {
		c.link.pings++
	}
	c.link.expect(now)
	c.stats.FramesSent++
	return (&wire.Ping{Token: uint64(now)}).Append(buf)
}
