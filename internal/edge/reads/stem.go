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
)

// A stem is a prefix that the feed watches on behalf of the gateways that follow parts of it: see StemOf.
type stem struct {
	prefix string
	// Written under the Board's lock.
	from          wire.Commit // the Board has all its records above this; 0 while it is not watched
	crowded       bool
	asks          int  // of Board.Newest, since the last review
	asked, filled bool // Board.Newest wants its backfill; that is complete

	subscription       *subscription // nil unless it is watched, or about to be
	listeners, derived int
	askers             int           // an estimate from asks
	bytes              int           // since the last review
	keptUntil          time.Duration // unless it has listeners
}

// users estimates how many gateways need the stem. Those that have just been woken have derived subscriptions.
func (s *stem) users() int { return s.listeners + s.derived + s.askers }

type stems struct {
	all       []*stem
	watched   prefixes.Map[*stem]
	reviewAt  time.Duration
	currentAt time.Duration // when the feed was last at about the end of the log
	backfill  backfill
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
	if sub != nil && sub.source != nil {
		c.cancel(sub)
		sub = f.subscriptions.Get([]byte(s.prefix)) // its readers may have made another
	}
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
		s.subscription, sub.stem = nil, nil
		c.release(sub)
		if c.stems.watched.Delete(s.prefix); c.stems.watched.Len() == 0 {
			c.board.clear()
		}
	}
	for _, l := range c.listeners.of(s) {
		c.wakeListener(l, wire.News{Result: wire.RetryLater})
	}
	if s.derived == 0 {
		return
	}
	var derived []*subscription
	for _, sub := range c.feed.subscriptions.All() {
		if sub.source == s {
			derived = append(derived, sub)
		}
	}
	for _, sub := range derived {
		c.cancel(sub)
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
	c.stems.reviewAt = c.now + stemReview
	c.stems.all = slices.DeleteFunc(c.stems.all, func(s *stem) bool {
		if s.subscription == nil && !s.crowded {
			return true
		}
		var asks int
		c.board.change(func() { asks, s.asks = s.asks, 0 })
		if asks > 0 && !s.crowded {
			s.keptUntil = c.now + askedLinger
		}
		// Meters write in bursts, so the busiest review of the last hour or so counts.
		s.bytes, s.askers = 0, max(asks, s.askers-(s.askers+255)/256)
		ends := s.listeners == 0 && c.now >= s.keptUntil
		if ends {
			c.endStem(s, false)
		}
		return ends
	})
}

// weigh adds what an answer of the feed has brought of a stem.
func (c *Core) weigh(s *stem, bytes int) {
	if s.bytes += bytes; s.bytes > stemBytes+userBytes*s.users() {
		c.endStem(s, true)
	}
}

// noteRecord puts a record on the board, and wakes the listeners of its prefixes. It runs before subscriptions get the record.
func (c *Core) noteRecord(r *wire.Record) {
	c.stems.watched.Each(r.Topic, func(s *stem) {
		for prefix := range s.prefixesOf(r.Topic) {
			c.wakeListeners(s, prefix, r.Commit)
			c.board.note(prefix, r.Commit)
		}
	})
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

// derive has the feed keep the records of a prefix under a stem, given that it has had none above a commit number.
// The replica need not be told, since it sends all of the stem. So a gateway that is woken reads without a scan.
func (c *Core) derive(s *stem, prefix []byte, since wire.Commit) {
	f := &c.feed
	if f.subscriptions.Get(prefix) != nil || f.derived >= maxListeners {
		return
	}
	sub := &subscription{prefix: string(prefix), active: true, since: since, source: s}
	f.subscriptions.Put(sub.prefix, sub)
	f.derived, s.derived = f.derived+1, s.derived+1
	c.release(sub)
}

// deriveIfQuiet spares a read its scan, if the board shows that there is nothing to find.
func (c *Core) deriveIfQuiet(r *Request) {
	if len(r.Prefix) == 0 || r.Prefix[len(r.Prefix)-1] != '/' {
		return
	}
	c.stems.watched.Each(r.Prefix, func(s *stem) {
		if newest, _ := c.board.newest(s, r.Prefix); newest <= r.After {
			c.derive(s, r.Prefix, newest)
		}
	})
}
