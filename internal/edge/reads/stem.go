package reads

import (
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// staleBoard is how long the feed may lag before the Board stops saying that no command waits.
	staleBoard = 3 * time.Second
	// stemReview is how often stems are looked over.
	stemReview = 10 * time.Second
	// In that time a stem may bring stemBytes, and userBytes more for each gateway that needs it.
	// One that brings more is crowded, and its prefixes are watched one by one for crowdedTime.
	stemBytes   = 8 << 20
	userBytes   = 256 << 10
	crowdedTime = time.Hour
	// A stem with fleetUsers stays in a feed that is overloaded, since scans could not serve so many.
	fleetUsers = 256
	// A stem is watched for so long after its last listener, and after a gateway that follows it has written.
	listenedLinger = time.Minute
	askedLinger    = 25 * time.Hour
	// A fleet's commands are kept for fleetLinger, since its meters may come for them only with their next readings.
	// For that the feed gets askerFeedBytes more for each write of the busiest review, up to maxAskerFeedBytes.
	fleetLinger       = 20 * time.Minute
	askerFeedBytes    = 1 << 10
	maxAskerFeedBytes = 256 << 20
)

// A stem is a prefix that the feed watches on behalf of the gateways that follow parts of it: see StemOf.
type stem struct {
	prefix string
	// Written under the Board's lock.
	from          wire.Commit // the Board has all its records above this; 0 while it is not watched
	crowded       bool
	asks          int  // of Board.Newest, since the last review
	asked, filled bool // Board.Newest wants its backfill; that is complete

	subscription *subscription // nil unless it is watched, or about to be
	backlinks    backlinks
	listeners    int
	audience     int           // the most of those lately, since each that is woken leaves for a moment
	askers       int           // an estimate from asks
	bytes        int           // since the last review
	keptUntil    time.Duration // unless it has listeners
}

// users estimates how many gateways need the stem.
func (s *stem) users() int { return s.audience + s.askers }

// fade lets the highest of an hour or so count.
func fade(n int) int { return n - (n+255)/256 }

type stems struct {
	all       []*stem
	watched   prefixes.Map[*stem]
	reviewAt  time.Duration
	currentAt time.Duration // when the feed was last at about the end of the log
	backfill  backfill
	// As in a stem, for all together.
	audience, askers int
}

// Board returns the Core's board.
func (c *Core) Board() *Board { return &c.board }

// stemFor returns the stem that is watched for a prefix, or soon will be. It returns nil if there can be none.
func (c *Core) stemFor(prefix, name string) (s *stem) {
	c.takeUpStems()
	added := false
	c.board.change(func() {
		name = c.board.choose(prefix, name)
		if s = c.board.stems[name]; s == nil && c.feed.watching() < wire.MaxWatched*3/4 {
			s, added = c.board.add(name), true
		}
	})
	if added {
		c.watchStem(s)
	}
	if s == nil || s.crowded {
		return nil
	}
	s.keptUntil = max(s.keptUntil, c.now+listenedLinger)
	return s
}

// takeUpStems watches the stems that the Board has asked for.
func (c *Core) takeUpStems() {
	var wanted []*stem
	c.board.change(func() { wanted, c.board.wanted = c.board.wanted, nil })
	for _, s := range wanted {
		c.watchStem(s)
	}
}

func (c *Core) watchStem(s *stem) {
	f := &c.feed
	c.stems.all = append(c.stems.all, s)
	sub := f.subscriptions.Get([]byte(s.prefix))
	switch {
	case sub == nil && f.watching() < wire.MaxWatched:
		sub = f.add(s.prefix)
	case sub == nil || sub.banned:
		c.endStem(s, true)
		return
	}
	if s.subscription, sub.stem = sub, s; sub.active {
		c.stemBegins(s)
	}
}

// stemBegins runs once the feed brings all of a stem's later records.
func (c *Core) stemBegins(s *stem) {
	c.board.change(func() { s.from = c.feed.position })
	c.stems.watched.Put(s.prefix, s)
	for _, l := range c.listeners.of(s) {
		c.answerListener(l)
	}
}

// endStem stops watching a stem. Its listeners are told to register again.
func (c *Core) endStem(s *stem, crowded bool) {
	c.board.change(func() {
		c.board.setFilled(s, false)
		if s.from, s.crowded = 0, crowded; !crowded {
			delete(c.board.stems, s.prefix)
		}
	})
	s.keptUntil = c.now + crowdedTime
	if sub := s.subscription; sub != nil {
		s.subscription, s.backlinks, sub.stem = nil, nil, nil
		c.release(sub)
		if c.stems.watched.Delete(s.prefix); c.stems.watched.Len() == 0 {
			c.board.clear()
		}
	}
	for _, l := range c.listeners.of(s) {
		c.listeners.stopWaiting(l)
		c.oweWakeUp(l, wire.News{Result: wire.RetryLater}, noFlow, false)
	}
}

func (c *Core) reviewStems() {
	if !c.replicas.CutOff && c.feed.position >= c.replicas.older {
		c.stems.currentAt = c.now
	}
	c.board.change(func() { c.board.stale = c.now-c.stems.currentAt > staleBoard })
	c.takeUpStems()
	c.runBackfill()
	if c.now < c.stems.reviewAt {
		return
	}
	c.stems.reviewAt, c.stems.askers, c.stems.audience = c.now+stemReview, 0, max(len(c.listeners.timers), fade(c.stems.audience))
	c.stems.all = slices.DeleteFunc(c.stems.all, func(s *stem) bool {
		if s.subscription == nil && !s.crowded {
			return true
		}
		var asks int
		c.board.change(func() { asks, s.asks = s.asks, 0 })
		if asks > 0 && !s.crowded {
			s.keptUntil = c.now + askedLinger
		}
		// Meters write in bursts, so the busiest review counts.
		s.bytes, s.askers = 0, max(asks, fade(s.askers))
		s.audience = max(s.listeners, fade(s.audience))
		c.stems.askers += s.askers
		s.forgetBacklinks()
		ends := s.listeners == 0 && c.now >= s.keptUntil
		if ends {
			c.endStem(s, false)
		}
		return ends
	})
}

// weigh adds what an answer of the feed has brought of a stem.
func (c *Core) weigh(s *stem, bytes int) {
	s.forgetBacklinks()
	if s.bytes += bytes; s.bytes > stemBytes+userBytes*s.users() {
		c.endStem(s, true)
	}
}

// noteRecord puts a stem's record on the board, and wakes the listeners of its prefixes.
func (c *Core) noteRecord(s *stem, r *wire.Record) {
	for prefix := range s.prefixesOf(r.Topic) {
		c.wakeListeners(s, c.listeners.byPrefix.get(prefix), r)
		if previous := c.board.note(prefix, r.Commit); len(prefix) > len(s.prefix) {
			s.backlinks = push(s.backlinks, backlink{commit: r.Commit, previous: previous, length: uint8(len(prefix))})
		}
	}
}

// prefixesOf yields the prefixes of a topic under the stem that a gateway may follow.
func (s *stem) prefixesOf(topic []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for end := len(s.prefix); end <= len(topic); end++ {
			if (end == len(s.prefix) || topic[end-1] == '/') && !yield(topic[:end]) {
				return
			}
		}
	}
}

// feedLimits returns how many bytes of records the feed keeps, and for how long.
func (c *Core) feedLimits() (bytes int, age time.Duration) {
	s := &c.stems
	if age = linger; s.audience+s.askers >= fleetUsers {
		age = fleetLinger
	}
	return c.config.FeedBytes + listenerFeedBytes*s.audience + min(askerFeedBytes*s.askers, maxAskerFeedBytes), age
}
