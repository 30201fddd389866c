package clock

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
	// A wall clock that is resetBehind the log has been reset, as by a dead battery. The log's date
	// may seem a few jumps ahead, until the node has applied their leads.
	resetBehind = 3 * wire.ClockJump
)

// A calendar follows the median of all the replicas' wall clocks, so that no minority of them can set the
// date. While some are not heard, it moves only as far as that median must have. Its origins are dates at which Config.Elapsed was 0.
type calendar struct {
	peers [vsr.MaxReplicas]peerClock

	anchored bool          // origin has been set by a majority's clocks
	settled  bool          // origin has been set since the last peer was first heard
	ran      time.Duration // since then, without the time in which the node was frozen
	origin   time.Duration
	agreed   time.Duration // when the median was last near it

	lead, skipped time.Duration // the log's, at the last tick
	redated       bool          // the primary has changed one of those, and the date has yet to follow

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

// HearWall takes a reading of a peer's wall clock.
func (k *Keeper) HearWall(peer int, wall time.Time) {
	c, now := &k.calendar.peers[peer], k.config.Elapsed()
	switch origin := time.Duration(wall.UnixNano()) - now; {
	case !c.known:
		*c = peerClock{origin: origin, before: origin, began: now, known: true}
		k.calendar.settled, k.calendar.ran = false, 0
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
	heard     time.Duration // the median of those that are heard, but for some that have been reset
	majority  bool
}

// median counts old readings too if asked. In a cold start every voter has given one, and those
// that have expired since, as in a freeze, must not leave a minority to decide.
func (k *Keeper) median(now time.Duration, oldToo bool) median {
	var buffer [vsr.MaxReplicas + 1]time.Duration
	origins := append(buffer[:0], time.Duration(k.config.Wall().UnixNano())-now)
	for i := range k.calendar.peers {
		if c := &k.calendar.peers[i]; c.counts(now) || oldToo && c.known {
			origins = append(origins, max(c.origin, c.before))
		}
	}
	slices.Sort(origins)
	middle, unheard := k.config.Replicas/2, max(0, k.config.Replicas-len(origins))
	m := median{low: origins[0], high: origins[len(origins)-1], majority: unheard <= middle}
	if m.majority {
		m.low, m.high = origins[middle-unheard], origins[middle]
	}
	log := k.config.Log()
	if reset, _ := slices.BinarySearch(origins, log.Clock-log.Lead-resetBehind-now); reset < len(origins) {
		origins = origins[reset:]
	}
	m.heard = m.nearest(origins[(len(origins)-1)/2])
	return m
}

// nearest returns the origin that the wall clocks allow and that is nearest to another.
func (m median) nearest(origin time.Duration) time.Duration { return min(max(origin, m.low), m.high) }

// wantedOrigin returns the origin that the wall clocks allow and that is nearest to the cluster's date.
// It also reports whether to take it at once: a step of the wall clocks must
// last for believeAfter only while the node has the log's date to prefer.
func (k *Keeper) wantedOrigin(m median) (origin time.Duration, atOnce bool) {
	c, log := &k.calendar, k.config.Log()
	theirs := k.origin - log.Lead
	switch origin = m.nearest(theirs); {
	case c.anchored && !m.majority:
		return c.origin, false
	case !log.Leading && k.known && theirs-origin < wire.ClockJump/2: // or else the node has yet to apply the lead of a jump
		return origin, (origin-theirs).Abs() <= broker.LeadTolerance || (c.origin-theirs).Abs() > broker.LeadTolerance
	case c.anchored:
		return m.nearest(c.origin), false
	}
	return m.heard, false
}

func (k *Keeper) dateOrigin(now time.Duration) time.Duration {
	if k.calendar.settled {
		return k.calendar.origin
	}
	origin, _ := k.wantedOrigin(k.median(now, false))
	return origin
}

// followLead has a backup take a step that the primary has just logged. Its own readings of the wall clocks may
// deny that step only because they are old. If they still do after believeAfter, they count as another step.
// A step may also be part of a jump of the clock. The backup then learns its size only with the new count.
func (k *Keeper) followLead(now time.Duration) {
	c, log := &k.calendar, k.config.Log()
	changed := log.Following && (c.redated || log.Lead != c.lead || log.Skipped != c.skipped)
	c.lead, c.skipped, c.redated = log.Lead, log.Skipped, changed
	if !changed || !k.known || k.skipped != log.Skipped {
		return
	}
	c.redated = false
	if step := k.origin - log.Lead - c.origin; step.Abs() > broker.LeadTolerance {
		c.origin, c.agreed, c.step, c.steppedAt, c.undone = c.origin+step, now, step, now, true
	}
}

// followWalls has the date take a step of the wall clocks at once, because the clock is about to be set by them.
// Otherwise the step would enter the lead, and another lost count would add it to the clock again.
func (k *Keeper) followWalls(m median, now time.Duration) {
	c := &k.calendar
	if step := m.low - c.origin; step > broker.LeadTolerance {
		c.origin, c.agreed, c.step, c.steppedAt, c.undone = m.low, now, step, now, false
	}
}

func (k *Keeper) tickDate(now time.Duration) {
	k.followLead(now)
	c, m := &k.calendar, k.median(now, false)
	wanted, atOnce := k.wantedOrigin(m)
	c.ran += min(now-c.agreed, longestTick)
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
func (k *Keeper) Date() time.Time {
	now := k.config.Elapsed()
	return time.Unix(0, int64(now+k.dateOrigin(now)))
}

// LastStep returns the date's last step since the node started, or 0, and how long ago that was.
func (k *Keeper) LastStep() (step, ago time.Duration) {
	return k.calendar.step, k.config.Elapsed() - k.calendar.steppedAt
}
