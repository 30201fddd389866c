package reads

import (
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// linger is how long a prefix is watched after its last reader, who is
	// probably about to ask again, and how long its records are kept.
	linger = 10 * time.Second
	// recordOverhead is the size of a record.
	recordOverhead = 48
)

// A subscription is a prefix that the feed watches, with its recent records.
type subscription struct {
	prefix string
	// While it is active, records holds all of the prefix's after since and
	// through the feed's position.
	active  bool
	since   wire.Commit
	records []record
	runs    []*keptRun // of a stem, in order; none is after since
	readers []*reader
	stem    *stem // that it is watched for, or nil
	excerpt bool  // it is one reader's copy of part of a stem, and the feed adds nothing to it

	freshBytes int // from the answer being shared out
	used       time.Duration
	listed     bool // in feed.unused
	banned     bool // it is too heavy for the feed, and only keeps its place
	ended      bool
	keepsRun   bool // the one being shared out
}

type record struct {
	commit wire.Commit
	time   int64
	bytes  []byte // within a chunk

	extended bool // it has headers or an expiry
}

// above returns the records above a commit number.
func (s *subscription) above(commit wire.Commit) []record {
	return s.records[sort.Search(len(s.records), func(i int) bool { return s.records[i].commit > commit }):]
}

func (s *subscription) forget(through wire.Commit) {
	s.forgetRuns(through)
	rest := s.above(through)
	if gone := s.records[:len(s.records)-len(rest)]; len(gone) > 0 {
		s.since = max(s.since, gone[len(gone)-1].commit)
		clear(gone)
	}
	s.records = rest
	if len(rest) == 0 {
		s.records = nil
	}
}

// isRead reports whether it has a reader, or has had one that is probably about to ask again.
func (s *subscription) isRead(now time.Duration) bool {
	return len(s.readers) > 0 || s.used != 0 && now-s.used < linger
}

// subscribed reports whether the feed has all that follows a reader's position.
func (c *Core) subscribed(r *reader) bool {
	if r.subscription != nil && r.subscription.excerpt {
		r.subscription = nil // the feed may have moved on
	}
	s := r.subscription
	if s == nil && r.feedable() {
		if s = c.feed.subscriptions.Get(r.Prefix); s == nil && r.Once && r.Wait == 0 {
			s = c.excerpt(r)
		}
	}
	if s == nil || !s.active || r.After < s.since || !c.feed.mayServe(r) {
		return false
	}
	c.attach(r, s)
	return true
}

// subscribe has the feed watch a reader's prefix. It reports whether the reader
// should wait for that to begin; if not, a scan must serve it.
func (c *Core) subscribe(r *reader) bool {
	f := &c.feed
	if !r.feedable() {
		return false
	}
	s := f.subscriptions.Get(r.Prefix)
	if s == nil {
		if f.watching() >= wire.MaxWatched {
			return false
		}
		s = f.add(string(r.Prefix))
	}
	if s.banned {
		return false
	}
	c.attach(r, s)
	return !s.active
}

func (c *Core) attach(r *reader, s *subscription) {
	if r.subscription == nil {
		r.subscription, r.place, s.readers = s, len(s.readers), append(s.readers, r)
	}
}

func (c *Core) unsubscribe(r *reader) {
	s := r.subscription
	if s == nil {
		return
	}
	last := len(s.readers) - 1
	s.readers[r.place] = s.readers[last]
	s.readers[r.place].place = r.place
	s.readers[last], s.readers = nil, s.readers[:last]
	r.subscription = nil
	c.release(s)
}

// release starts the time for which a subscription lingers.
func (c *Core) release(s *subscription) {
	s.used = c.now
	if !s.listed && !s.ended {
		s.listed, c.feed.unused = true, append(c.feed.unused, s)
	}
}

func (c *Core) wake(s *subscription) { c.stepAll(slices.Clone(s.readers)) }

// wakeInTurn follows new records. Gateways that have been waiting for those take their turns with the listeners.
func (c *Core) wakeInTurn(s *subscription) {
	var newest wire.Record
	for _, r := range slices.Clone(s.readers) {
		if !r.Gateway || c.now >= r.deadline || !r.owed && len(s.above(r.After)) == 0 {
			c.step(r)
			continue
		}
		if newest.Commit == 0 && len(s.records) > 0 {
			_, _ = newest.NextStamped(s.records[len(s.records)-1].bytes) // the feed has checked it
		}
		if !r.owed {
			r.owed, r.round = true, 0
		}
		c.wakeQueue.add(flowOf(&newest), r, &r.round)
	}
}

// wakeIfOwed implements sleeping.
func (r *reader) wakeIfOwed(c *Core) bool {
	owed := r.owed && !r.ended
	if r.owed = false; owed {
		c.step(r)
	}
	return owed
}

// takeFromFeed moves a subscribed reader on, and reports whether it was answered.
func (c *Core) takeFromFeed(r *reader) bool {
	f, records := &c.feed, r.subscription.above(r.After)
	r.head, r.floor, r.sourced = max(r.head, f.head), max(r.floor, f.floor), true
	for len(records) > 0 && records[0].time < r.Since {
		records = records[1:]
	}
	if len(records) == 0 {
		f.raise(r, f.position)
		return false
	}
	first, room := len(records[0].bytes), max(smallAnswer, maxHeld-c.held)
	if first > room {
		f.raise(r, records[0].commit-1)
		c.enqueue(r)
		return false
	}

	// An answer ends within the view of its records.
	view := f.views.at(records[0].commit)
	records = records[:len(records)-len(r.subscription.above(view.through))]
	a, size := &Answer{}, min(c.answerBytes(r), c.share())
	a.Earlier, r.View = view.earlier, view.id
	for ; len(records) > 0 && a.bytes < size && a.bytes+len(records[0].bytes) <= room && (a.Count < r.Limit || r.Limit == 0); records = records[1:] {
		a.add(records[0].bytes)
		r.After, a.Extended = records[0].commit, a.Extended || records[0].extended
	}
	if len(records) == 0 {
		r.After = view.through
	}
	c.answer(r, a)
	return true
}

// add adds a record, to the last part if it lies right behind that.
func (a *Answer) add(record []byte) {
	a.Count, a.bytes = a.Count+1, a.bytes+len(record)
	if n := len(a.parts); n > 0 {
		if last := a.parts[n-1]; cap(last) > len(last) && &last[:len(last)+1][len(last)] == &record[0] {
			a.parts[n-1] = last[:len(last)+len(record)]
			return
		}
	}
	a.parts = append(a.parts, record)
}

// expireSubscriptions ends those that have lingered, or whose place is needed.
func (c *Core) expireSubscriptions() {
	f := &c.feed
	for range len(f.unused) {
		s := f.unused[0]
		lingering := c.now-s.used < linger && f.watching() < wire.MaxWatched*7/8
		if lingering && len(s.readers) == 0 && !s.ended && len(f.unused) > 64 {
			return // most of those behind it are younger
		}
		f.unused[0], f.unused, s.listed = nil, f.unused[1:], false
		switch {
		case s.ended || len(s.readers) > 0 || s.stem != nil:
		case lingering:
			s.listed, f.unused = true, append(f.unused, s)
		default:
			c.cancel(s)
		}
	}
}

// cancel ends a subscription. Its readers go on from the feed's position.
func (c *Core) cancel(s *subscription) {
	if s.ended {
		return
	}
	c.feed.subscriptions.Delete(s.prefix)
	s.ended = true
	c.stepAll(c.deactivate(s))
}

// ban leaves a prefix to scans for as long as a subscription lingers.
func (c *Core) ban(s *subscription) {
	s.banned = true
	c.release(s)
	c.stepAll(c.deactivate(s))
}

func (c *Core) deactivate(s *subscription) (readers []*reader) {
	f := &c.feed
	readers = slices.Clone(s.readers)
	for _, r := range readers {
		if s.active && len(r.pieces) == 0 && r.After >= s.since && len(s.above(r.After)) == 0 && f.mayServe(r) {
			f.raise(r, f.position)
		}
		c.unsubscribe(r)
	}
	if s.active && f.link.ID != 0 {
		f.removed = append(f.removed, s.prefix)
	}
	s.active, s.records, s.runs = false, nil, nil
	if s.stem != nil {
		c.endStem(s.stem, s.banned)
	}
	return readers
}
