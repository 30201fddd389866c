package reads

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// feedWait is how long a replica holds a Tail while the log stands still, and
	// so how long a new prefix may wait to be watched.
	feedWait = 100 * time.Millisecond
	// feedSilence ends a feed's link that does not answer.
	feedSilence = time.Second
	// feedAnswer is about the most that one answer of the feed brings.
	feedAnswer = 2 << 20
	// overloadTime is how long the feed may be unable to carry all that it is
	// asked for. Then its heaviest prefix is left to scans.
	overloadTime = 50 * time.Millisecond
	// Feeds gather at the backup that lags least often, and a command to a whole fleet would fill its link.
	// So a feed that has brought spreadBytes within spreadEvery moves to its own backup.
	spreadBytes = 4 << 20
	spreadEvery = time.Second
)

// A feed follows the end of the log at one replica, which sends it only the
// records of the prefixes that it watches. Without any, it is closed.
type feed struct {
	link    Link   // zero while it has none
	asked   uint64 // the ID of the unanswered Tail, or 0
	askedAt time.Duration
	resume  time.Duration // it makes no link before then

	position    wire.Commit // every active subscription has its records through here; 0 while closed
	views       feedViews
	head, floor wire.Commit   // it holds no record that had been released or discarded by head, since it has none at or below floor
	keptUp      time.Duration // when an answer last had room for all that there was
	behind      bool          // its last answer had not
	weighedAt   time.Duration // see spreadEvery
	weighed     uint64        // Stats.FeedBytes then

	subscriptions prefixes.Map[*subscription]
	added         []*subscription // not yet watched
	removed       []string        // still watched
	unused        []*subscription // may have no reader; oldest first
	chunks        []chunk         // oldest first
	bytes         int             // in chunks
	scratch       runScratch
}

// watching returns how many prefixes the replica is asked for.
func (f *feed) watching() int { return f.subscriptions.Len() }

// add has the replica watch a prefix, from the next Tail on.
func (f *feed) add(prefix string) *subscription {
	s := &subscription{prefix: prefix}
	f.subscriptions.Put(prefix, s)
	f.added = append(f.added, s)
	return s
}

// A chunk is one answer of the feed, which subscriptions' records point into.
type chunk struct {
	through wire.Commit
	at      time.Duration
	bytes   int
	takers  []*subscription
}

// askFeed keeps one Tail under way while anything is watched.
func (c *Core) askFeed() {
	f := &c.feed
	if f.asked != 0 || c.now < f.resume {
		return
	}
	if f.subscriptions.Len() == 0 {
		c.leaveFeedLink()
		f.position, f.added = 0, nil
		return
	}
	last := -1
	if f.link.ID != 0 {
		last = f.link.Replica
	}
	index, ok := c.replicas.choose(c.now, last, c.scans.load)
	if !ok || c.replicas.Commit == 0 {
		return
	}
	if c.now-f.weighedAt >= spreadEvery {
		if c.stats.FeedBytes-f.weighed >= spreadBytes {
			index = c.replicas.own(c.now, c.config.Seed, index)
		}
		f.weighedAt, f.weighed = c.now, c.stats.FeedBytes
	}
	if f.position == 0 {
		f.position, f.head, f.floor, f.keptUp, f.views = c.replicas.Commit, c.replicas.Commit, 0, c.now, nil
	}

	frames := c.frames[:0]
	if index != last {
		c.leaveFeedLink()
		f.link = c.newLink(index, true)
		for prefix, s := range f.subscriptions.All() {
			if s.active {
				frames = (&wire.Watch{Prefix: []byte(prefix)}).Append(frames)
			}
		}
	}
	for _, prefix := range f.removed {
		frames = (&wire.Watch{Remove: true, Prefix: []byte(prefix)}).Append(frames)
	}
	added := f.added
	for _, s := range added {
		if !s.ended {
			s.active, s.since = true, f.position
			frames = (&wire.Watch{Prefix: []byte(s.prefix)}).Append(frames)
		}
	}
	c.lastID++
	f.asked, f.askedAt, f.added, f.removed = c.lastID, c.now, nil, nil
	tail := wire.Tail{ID: f.asked, After: f.position, View: f.views.at(f.position).id, MaxBytes: feedAnswer, Wait: uint32(feedWait / time.Millisecond)}
	c.frames = tail.Append(frames)
	c.host.Send(f.link, c.frames)
	for _, s := range added {
		if s.stem != nil {
			c.stemBegins(s.stem)
		}
		c.wake(s)
	}
}

// fed takes an answer of the feed.
func (c *Core) fed(m *wire.Delivery, size int) error {
	f := &c.feed
	if m.ID != f.asked {
		return fmt.Errorf("%w: an answer to read %d, where %d was asked for", wire.ErrMalformed, m.ID, f.asked)
	}
	switch m.Result {
	case wire.OK:
	case wire.Truncated, wire.Invalid:
		f.asked = 0
		c.restartFeed()
		return nil
	default:
		c.fail(f.link)
		return nil
	}
	before, belowFloor := f.position, m.Floor > f.floor || f.position < f.floor
	f.asked, f.position, f.head, f.floor = 0, max(f.position, m.Through), max(f.head, m.Head), max(f.floor, m.Floor)
	f.views = f.views.add(m)
	if f.behind = m.Full; f.behind && len(f.added) == 0 {
		c.askFeed() // so the replica reads on while these records are shared out
	}
	shared, err := c.shareOut(m.Data)
	if err != nil {
		f.position = before
		c.restartFeed() // some have taken records beyond its position
		return err
	}
	c.stats.FeedBytes += uint64(shared.expanded)
	takers := shared.takers
	if len(takers) > 0 {
		size += shared.bytes
		f.chunks, f.bytes = append(f.chunks, chunk{f.position, c.now, size, takers}), f.bytes+size
	}
	f.forgetViews()
	if belowFloor {
		f.forgetGone()
	}
	var heaviest *subscription
	for _, s := range takers {
		if (heaviest == nil || s.freshBytes > heaviest.freshBytes) && (s.stem == nil || s.stem.users() < fleetUsers) {
			heaviest = s
		}
	}
	for _, s := range takers {
		if s.stem != nil {
			c.weigh(s.stem, s.freshBytes)
		}
		s.freshBytes = 0
		c.wakeInTurn(s)
	}
	if !m.Full {
		f.keptUp = c.now
	} else if heaviest != nil && c.now-f.keptUp > overloadTime {
		f.keptUp = c.now
		c.ban(heaviest)
	}
	c.unblock()
	c.stepLaggards()
	c.forgetOld()
	return nil
}

// A sharing is what has become of one answer of the feed.
type sharing struct {
	takers   []*subscription
	bytes    int // that they keep beside the answer
	expanded int // its size without runs
}

func (to *sharing) took(s *subscription, bytes int) {
	if s.freshBytes == 0 {
		to.takers = append(to.takers, s)
	}
	s.freshBytes += bytes
}

// shareOut gives each record to the subscriptions that it matches.
func (c *Core) shareOut(data []byte) (to sharing, err error) {
	var run wire.Run
	var r wire.Record
	var kept record
	share := func(s *subscription) { c.shareRecord(s, &r, kept, &to) }
	for rest := data; len(rest) > 0; data = rest {
		if wire.BeginsWithRun(data) {
			if rest, err = run.Next(data); err != nil {
				return to, err
			}
			c.shareRun(&run, &to)
			to.expanded += run.Count*run.Shared.StampedSize() + len(run.Entries)
			continue
		}
		if rest, err = r.NextStamped(data); err != nil {
			return to, err
		}
		kept = keep(&r, data[:len(data)-len(rest)])
		c.feed.subscriptions.Each(r.Topic, share)
		to.expanded += len(kept.bytes)
	}
	return to, nil
}

func keep(r *wire.Record, bytes []byte) record {
	return record{commit: r.Commit, time: r.Time, extended: r.HasExtras(), bytes: bytes}
}

func (c *Core) shareRecord(s *subscription, r *wire.Record, kept record, to *sharing) {
	if !s.active {
		return
	}
	if s.stem != nil {
		c.noteRecord(s.stem, r)
	}
	s.records, to.bytes = push(s.records, kept), to.bytes+recordOverhead
	to.took(s, len(kept.bytes))
}

// forgetOld drops the feed's oldest records, down to its limits.
func (c *Core) forgetOld() {
	f := &c.feed
	for bytes, age := c.feedLimits(); len(f.chunks) > 0 && (f.bytes > bytes || c.now-f.chunks[0].at > age); {
		f.dropChunk()
	}
}

// forgetGone drops the records at or below the floor. Only a replica knows which of them a
// reader may still have, and what to tell one that has missed the rest.
func (f *feed) forgetGone() {
	for len(f.chunks) > 0 && f.chunks[0].through <= f.floor {
		f.dropChunk()
	}
	if len(f.chunks) > 0 {
		for _, s := range f.chunks[0].takers {
			s.forget(f.floor)
		}
	}
}

func (f *feed) dropChunk() {
	old := &f.chunks[0]
	for _, s := range old.takers {
		s.forget(old.through)
	}
	f.bytes -= old.bytes
	*old, f.chunks = chunk{}, f.chunks[1:]
}

// restartFeed gives up a position that the log no longer has. Scans bring each
// reader to the new one.
func (c *Core) restartFeed() {
	f := &c.feed
	var all []*subscription
	for _, s := range f.subscriptions.All() {
		all = append(all, s)
	}
	c.leaveFeedLink()
	for _, s := range all {
		c.cancel(s)
	}
	f.position, f.behind = 0, false
}

func (c *Core) watchFeed() {
	f := &c.feed
	if f.asked != 0 && (!c.replicas.serves(f.link.Replica) || c.now-f.askedAt > feedSilence) {
		c.fail(f.link)
	}
	c.forgetOld()
	c.expireSubscriptions()
	c.stepLaggards()
}

func (c *Core) leaveFeedLink() {
	if f := &c.feed; f.link.ID != 0 {
		c.host.Close(f.link)
		if f.asked != 0 {
			f.resume = c.now + retryPause/5 // in case every replica fails at once
		}
		f.link, f.asked, f.removed = Link{}, 0, nil
	}
}

// push is append for a list that may reach millions. That would grow it by a quarter at a time, with the read side locked.
func push[T any](list []T, item T) []T {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list)+1)
	}
	return append(list, item)
}
