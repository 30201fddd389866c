package consumer

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// One connection carries only so much, and its edge may be slow. So a consumer
// that is far behind, and waits for records, cuts the log ahead of it into
// stretches. Each free track reads the next one. When no whole stretch is left,
// the first track follows the log again.
const (
	// maxOpen stretches are held at once, each up to twice Config.StretchBytes.
	maxOpen = Tracks + 2
	// The stretch that is awaited goes to a free track once it has taken
	// slowFactor times as long as the last one did, and slowSlack more.
	slowFactor = 3
	slowSlack  = 250 * time.Millisecond
	// helpersLinger is how long the other tracks stay connected after their last stretch.
	helpersLinger = 5 * time.Second
)

type stretches struct {
	open  []*stretch  // consecutive
	taken wire.Place  // after the last batch that was taken from them
	head  wire.Commit // of the log
	span  uint64      // commit numbers that hold about Config.StretchBytes; 0 if that is not known
	took  time.Duration
	ended time.Duration // when the last were done with
	due   time.Duration // when it will have been behind for Config.SpreadAfter; 0 while it is not behind
	// uncut is the end of the last stretch that could not be read. The first track reads alone as far as that.
	uncut wire.Commit
}

type stretch struct {
	after, until wire.Commit
	track        *track // nil once it has all been read
	began        time.Duration
	batches      []Batch
	held, read   int // bytes
}

// gauge learns from a batch of the first track how far behind the consumer is.
// Among released records it stays with that track, which knows what it is owed.
func (c *Core) gauge(now time.Duration, b *Batch) {
	c.head, c.span = b.Head, 0
	if b.CaughtUp {
		c.due = 0
	} else if b.Count > 0 && b.After >= b.Floor {
		c.span, c.due = c.spanOf(uint64(b.Through-b.After), len(b.Data)), cmp.Or(c.due, now+c.tracks[0].config.SpreadAfter)
	}
}

func (c *Core) spanOf(numbers uint64, bytes int) uint64 {
	first := c.tracks[0]
	return uint64(min(float64(numbers)*float64(max(1, first.config.StretchBytes>>first.sizing.halvings))/float64(bytes), 1<<60))
}

func (c *Core) spreadIfBehind(now time.Duration) {
	l := c.tracks[0]
	if c.span == 0 || l.config.StretchBytes == 0 || !l.placed || l.at.Skips() || l.timeouts > 0 || l.at.After+wire.Commit(2*c.span) > c.head {
		return
	}
	if now < c.due || l.at.After < c.uncut {
		return
	}
	config := l.config
	config.Name = ""
	config.SetStart(wire.Place{})
	for i := range c.tracks {
		if c.tracks[i] == nil {
			c.tracks[i] = &track{config: config, reading: reading{started: true, placed: true}}
			c.tracks[i].rest()
		}
		c.tracks[i].sizing.halvings = l.sizing.halvings // they share a link
	}
	c.taken, c.took = l.at.Place, 0
	c.begin(now, l, l.at.Place)
}

// rest leaves a track with nothing to read.
func (l *track) rest() { l.assign(wire.Place{After: 1}, 1) }

func (c *Core) begin(now time.Duration, l *track, from wire.Place) {
	l.assign(from, from.After+wire.Commit(c.span))
	c.open = append(c.open, &stretch{after: from.After, until: l.until, track: l, began: now})
}

// rejoin gives up the stretches, and has the first track follow the log.
func (c *Core) rejoin(now time.Duration) {
	for _, l := range c.tracks[1:] {
		l.rest()
	}
	c.tracks[0].assign(c.taken, 0)
	c.open, c.span, c.ended = nil, 0, now
}

// collect moves batches from the tracks to their stretches. Whatever is wrong
// with one is left for the first track to meet, in its place.
func (c *Core) collect(now time.Duration) {
	if len(c.open) == 0 {
		return
	}
	for i, s := range c.open {
		l := s.track
		if l != nil && l.spoiled {
			c.giveUpFrom(i)
		}
		if c.tracks[0].err != nil || l != nil && l.err != nil || len(c.open) == 0 {
			c.rejoin(now)
			return
		} else if i == len(c.open) {
			break
		}
		for ; l != nil && len(l.batches) > 0 && s.held < 2*l.config.StretchBytes; l.batches[0], l.batches = (Batch{}), l.batches[1:] {
			b := l.batches[0]
			s.batches, s.held, s.read, c.head = append(s.batches, b), s.held+len(b.Data), s.read+len(b.Data), max(c.head, b.Head)
		}
		if l != nil && l.finished() && len(l.batches) == 0 {
			numbers := s.until - s.after
			s.track, c.took, c.span = nil, now-s.began+1, uint64(max(1, min(4*numbers, wire.Commit(c.spanOf(uint64(numbers), s.read+1)))))
		}
	}
	if s := c.open[0]; s.track == nil && len(s.batches) == 0 {
		c.open[0], c.open = nil, c.open[1:]
		if len(c.open) == 0 {
			c.rejoin(now)
		}
	}
}

// giveUpFrom drops a stretch that cannot be read, and those after it. The ones before it are sound.
// That is usual at a change of primary, since a stretch may end at a number that the log has skipped.
func (c *Core) giveUpFrom(first int) {
	for _, s := range c.open[first:] {
		if s.track != nil {
			s.track.rest()
		}
	}
	c.uncut = c.open[first].until
	c.open = slices.Delete(c.open, first, len(c.open))
}

func (c *Core) takeFromStretch(now time.Duration) (batch Batch, ok bool) {
	s := c.open[0]
	if len(s.batches) == 0 {
		return Batch{}, false
	}
	// A stretch begins at a bare number. Only its view shows that it is of the same history as the last.
	if next := &s.batches[0]; next.follows == 0 && c.taken.View != 0 && next.View != c.taken.View {
		c.rejoin(now)
		return Batch{}, false
	}
	batch, s.batches[0], s.batches = s.batches[0], Batch{}, s.batches[1:]
	s.held, c.taken = s.held-len(batch.Data), batch.Place()
	return batch, true
}

// free returns a track that has no stretch, or nil. It prefers one whose last attempt worked.
func (c *Core) free() (best *track) {
	for _, l := range c.tracks {
		busy := slices.ContainsFunc(c.open, func(s *stretch) bool { return s.track == l })
		if !busy && l.err == nil && (best == nil || l.failures < best.failures) {
			best = l
		}
	}
	return best
}

// shareOut keeps the tracks at work, and returns when it is next due.
func (c *Core) shareOut(now time.Duration) (due time.Duration) {
	c.collect(now)
	if len(c.open) == 0 {
		if due = c.dismissHelpers(now); c.span != 0 && now < c.due {
			due = min(due, c.due) // so that an owner that waits calls Take
		}
		return due
	}
	for l := c.free(); l != nil; l = c.free() {
		s, end := c.open[0], c.open[len(c.open)-1].until
		due = Never
		if s.track != nil && len(s.batches) == 0 && c.took > 0 {
			due = s.began + slowFactor*c.took + slowSlack
		}
		switch {
		case now >= due:
			l.assign(s.track.at.Place, s.until)
			s.track.rest()
			s.track.leave(now, ErrSlow)
			s.track, s.began, c.took = l, now, 2*c.took+slowSlack // in case it is the consumer's own link
		case len(c.open) < maxOpen && end >= c.uncut && end+wire.Commit(c.span) <= c.head:
			c.begin(now, l, wire.Place{Accepted: c.taken.Accepted}.At(end))
		default:
			return due
		}
	}
	return Never
}

func (c *Core) dismissHelpers(now time.Duration) (due time.Duration) {
	due = Never
	for _, l := range c.tracks[1:] {
		switch {
		case l == nil || !l.connected:
		case now >= c.ended+helpersLinger:
			l.leave(now, ErrIdle)
		default:
			due = c.ended + helpersLinger
		}
	}
	return due
}

func (l *track) leave(now time.Duration, why error) {
	l.now = now
	if l.connected {
		l.hangUp(why)
	}
}
