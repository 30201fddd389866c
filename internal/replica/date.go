package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// readingSpan is how long a reading of a peer's wall clock counts, at least.
	readingSpan = 500 * time.Millisecond
	// readingLife is how long it counts at most. A peer that is in reach gives several a second.
	readingLife = 3 * time.Second
	// believeAfter is how long a step of the wall clocks must last before the date follows it.
	believeAfter = 5 * time.Second
)

// A calendar follows the median of all the replicas' wall clocks, so that no minority of them can set the
// date. While some are not heard, it moves only as far as that median must have. Its origins are dates at which Config.Elapsed was 0.
type calendar struct {
	peers      [vsr.MaxReplicas]peerClock
	datedClock uint64 // as of the last tick, or of the log's last entry at the start

	anchored bool          // origin has been set by a majority's clocks
	settled  bool          // origin has been set since the last peer was first heard
	ran      time.Duration // since then, without the time in which the node was frozen
	origin   time.Duration
	agreed   time.Duration // when the median was last near it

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

func (c *peerClock) counts(now time.Duration) bool { return c.known && now-c.began <= readingLife }

// PeerClock takes a reading of a peer's wall clock.
func (n *Node) PeerClock(peer int, wall time.Time) {
	c, now := &n.calendar.peers[peer], n.config.Elapsed()
	switch origin := time.Duration(wall.UnixNano()) - now; {
	case !c.known:
		*c = peerClock{origin: origin, before: origin, began: now, known: true}
		n.calendar.settled, n.calendar.ran = false, 0
	case !c.counts(now):
		c.origin, c.before, c.began = origin, origin, now
	case now-c.began >= readingSpan:
		c.origin, c.before, c.began = origin, c.origin, now
	default:
		c.origin = max(c.origin, origin)
	}
}

// A median is what a node knows of the median origin of all the replicas' wall clocks. It lies from
// low to high, whatever those say that are not heard. Without a majority, they span those that are.
type median struct {
	low, high time.Duration
	majority  bool
	// plausible is the best guess from low to high: the median of the clocks that are heard and are not behind the log.
	plausible time.Duration
}

func (n *Node) median(now time.Duration) median { return n.medianOf(now, false) }

// lastMedian counts old readings too. In a cold start every voter has given one, and those
// that have expired since, as in a freeze, must not leave a minority to set the cluster's clock.
func (n *Node) lastMedian(now time.Duration) median { return n.medianOf(now, true) }

func (n *Node) medianOf(now time.Duration, oldToo bool) median {
	var buffer [vsr.MaxReplicas + 1]time.Duration
	origins := append(buffer[:0], time.Duration(n.config.Wall().UnixNano())-now)
	for i := range n.calendar.peers {
		if c := &n.calendar.peers[i]; c.counts(now) || oldToo && c.known {
			origins = append(origins, max(c.origin, c.before))
		}
	}
	slices.Sort(origins)
	middle, unheard := n.config.Replicas/2, max(0, n.config.Replicas-len(origins))
	m := median{low: origins[0], high: origins[len(origins)-1], majority: unheard <= middle}
	if m.majority {
		m.low, m.high = origins[middle-unheard], origins[middle]
	}
	logged := time.Duration(n.datedClock())*time.Millisecond - n.loggedLead() - now
	behind, _ := slices.BinarySearch(origins, logged-broker.LeadTolerance)
	m.plausible = min(max(origins[(behind+len(origins)-1)/2], m.low), m.high)
	return m
}

// datedClock returns the clock of the last entry that has a date. One that opens a cold start
// has none: its clock may be further ahead of the date than the log has yet said.
func (n *Node) datedClock() uint64 {
	if head := n.vsr.Head(); head.Kind == vsr.KindBatch {
		return head.Clock
	}
	return n.calendar.datedClock
}

// wantedOrigin returns the origin that the wall clocks allow and that is nearest to the cluster's date.
// It also reports whether to take it at once: a step is doubted only in favour of the date that the log has.
func (n *Node) wantedOrigin(m median) (origin time.Duration, atOnce bool) {
	c := &n.calendar
	switch {
	case c.anchored && !m.majority:
		return c.origin, false
	case n.term == nil && n.clock.known && n.Format() >= wire.Format3:
		theirs := n.clock.origin - n.loggedLead()
		origin = min(max(theirs, m.low), m.high)
		return origin, (origin-theirs).Abs() <= broker.LeadTolerance || (c.origin-theirs).Abs() > broker.LeadTolerance
	case c.anchored:
		return min(max(c.origin, m.low), m.high), false
	}
	return m.plausible, false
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
	origin, _ := n.wantedOrigin(n.median(now))
	return origin
}

func (n *Node) tickDate(now time.Duration) {
	c, m := &n.calendar, n.median(now)
	c.datedClock = n.datedClock()
	wanted, atOnce := n.wantedOrigin(m)
	c.ran += min(now-c.agreed, readingSpan/10)
	step := wanted - c.origin
	// A peer's first readings may have waited while the node was frozen. What follows them is no step.
	wasStale := c.ran < readingSpan && step > 0 && step < believeAfter
	if c.settled && c.anchored && !wasStale && step.Abs() > broker.LeadTolerance {
		undoes := !c.undone && (step+c.step).Abs() < c.step.Abs()/2
		if now-c.agreed < believeAfter && !undoes && !atOnce {
			return
		}
		c.step, c.steppedAt, c.undone = step, now, undoes
	}
	c.settled, c.anchored, c.origin, c.agreed = true, c.anchored || m.majority, wanted, now
}

// Date returns the cluster's date, by which records are dated and certificates judged.
func (n *Node) Date() time.Time {
	now := n.config.Elapsed()
	return time.Unix(0, int64(now+n.dateOrigin(now)))
}

// loggedDates watches the dates of the entries that a node applies. They show a step that no node ran through.
type loggedDates struct {
	last time.Duration
	fall fall // the latest
}

// A fall is an entry that is dated before the one before it.
type fall struct{ by, clock time.Duration }

func (d *loggedDates) note(clock, lead time.Duration) {
	if by := d.last - (clock - lead); by > broker.LeadTolerance {
		d.fall = fall{by, clock}
	}
	d.last = clock - lead
}

// A DateStatus is what an operator should know of a node's clocks.
type DateStatus struct {
	Off time.Duration // this machine's wall clock less the cluster's date
	// Step is the date's last jump since the node started, or else its last fall in the entries that the node has applied, or 0. It was Ago.
	Step, Ago time.Duration
}

// DateStatus returns it.
func (n *Node) DateStatus() DateStatus {
	s := DateStatus{Off: n.config.Wall().Sub(n.Date()), Step: n.calendar.step}
	if s.Step != 0 {
		s.Ago = n.config.Elapsed() - n.calendar.steppedAt
	} else if f := n.applied.fall; f.by != 0 && n.clock.known {
		s.Step, s.Ago = -f.by, max(0, time.Duration(n.Counted())-f.clock)
	}
	return s
}
