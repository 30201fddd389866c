package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// readingSpan is how long a reading of a peer's wall clock counts, at least.
	readingSpan = 500 * time.Millisecond
	// believeAfter is how long a step of the wall clocks must last before the date follows it.
	believeAfter = 5 * time.Second
)

// A calendar follows the median of the replicas' wall clocks, so that no minority
// of them can set the date. Its origins are dates at which Config.Elapsed was 0.
type calendar struct {
	peers [vsr.MaxReplicas]peerClock

	settled bool          // origin has been set since the last peer was first heard
	ran     time.Duration // since then, without the time in which the node was frozen
	origin  time.Duration
	agreed  time.Duration // when the median was last near it

	step      time.Duration // the last one that was believed
	steppedAt time.Duration
	undone    bool // it undid the one before, and so was believed at once
}

// A peerClock is the origin of a peer's wall clock. Delay on the way only lowers a
// reading, so the highest of the present span and the one before is the best.
type peerClock struct {
	origin, before time.Duration
	began          time.Duration // of the present span
	known          bool
}

// PeerClock takes a reading of a peer's wall clock.
func (n *Node) PeerClock(peer int, wall time.Time) {
	c, now := &n.calendar.peers[peer], n.config.Elapsed()
	switch origin := time.Duration(wall.UnixNano()) - now; {
	case !c.known:
		*c = peerClock{origin: origin, before: origin, began: now, known: true}
		n.calendar.settled, n.calendar.ran = false, 0
	case now-c.began >= readingSpan:
		c.origin, c.before, c.began = origin, c.origin, now
	default:
		c.origin = max(c.origin, origin)
	}
}

// medianOrigin is over this node and the peers that it has heard from.
func (n *Node) medianOrigin(now time.Duration) time.Duration {
	var buffer [vsr.MaxReplicas + 1]time.Duration
	origins := append(buffer[:0], time.Duration(n.config.Wall().UnixNano())-now)
	for _, c := range n.calendar.peers {
		if c.known {
			origins = append(origins, max(c.origin, c.before))
		}
	}
	slices.Sort(origins)
	return origins[(len(origins)-1)/2]
}

// dateMayRaiseClock reports whether this node's date may move the clock ahead, which nothing undoes.
// A backup may have heard of few wall clocks, and only the median of all but one is safe from a minority.
func (n *Node) dateMayRaiseClock() bool {
	return n.term != nil || n.wallClocksHeard() >= n.config.Replicas-1
}

// wallClocksHeard counts this node's own too.
func (n *Node) wallClocksHeard() int {
	heard := 1
	for _, c := range n.calendar.peers {
		if c.known {
			heard++
		}
	}
	return heard
}

func (n *Node) dateOrigin(now time.Duration) time.Duration {
	if n.calendar.settled {
		return n.calendar.origin
	}
	return n.medianOrigin(now)
}

func (n *Node) tickDate(now time.Duration) {
	c, median := &n.calendar, n.medianOrigin(now)
	c.ran += min(now-c.agreed, readingSpan/10)
	step := median - c.origin
	// A peer's first readings may have waited while the node was frozen. What follows them is no step.
	wasStale := c.ran < readingSpan && step > 0 && step < believeAfter
	if c.settled && !wasStale && step.Abs() > broker.LeadTolerance {
		undoes := !c.undone && (step+c.step).Abs() < c.step.Abs()/2
		if now-c.agreed < believeAfter && !undoes {
			return
		}
		c.step, c.steppedAt, c.undone = step, now, undoes
	}
	c.settled, c.origin, c.agreed = true, median, now
}

// Date returns the cluster's date, by which records are dated and certificates judged.
func (n *Node) Date() time.Time {
	now := n.config.Elapsed()
	return time.Unix(0, int64(now+n.dateOrigin(now)))
}

// A DateStatus is what an operator should know of a node's clocks.
type DateStatus struct {
	Off time.Duration // this machine's wall clock less the cluster's date
	// Step is the date's last jump since the node started, or 0. It was Ago.
	Step, Ago time.Duration
}

// DateStatus returns it.
func (n *Node) DateStatus() DateStatus {
	s := DateStatus{Off: n.config.Wall().Sub(n.Date()), Step: n.calendar.step}
	if s.Step != 0 {
		s.Ago = n.config.Elapsed() - n.calendar.steppedAt
	}
	return s
}
