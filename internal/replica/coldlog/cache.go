// Package coldlog reads the part of a group's log that lies in its archive. It does no I/O.
//
// Nothing here waits for a store. A [Log] serves a pass from a [Cache], and notes what that lacks. The pass then
// ends, the cache fetches those parts, and another pass follows. A [Prover] reads a volume back before it is relied on.
package coldlog

import (
	"container/list"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/replica/archived"
)

const (
	// CacheBytes is the usual size of a Cache.
	CacheBytes = 256 << 20
	// MaxRequests to a store are under way at once, for at most a quarter of the cache. Reading ahead may use half of that.
	MaxRequests = 64
	// maxQueued requests of each kind of reader wait for their turn. A read whose request finds no place asks again later.
	maxQueued = 8192
	// A request is for up to a rangeShare of the cache.
	rangeShare = 128
	// A failure is remembered for failureLife, so that its reads learn of it, and do not repeat the request at once.
	failureLife = 2 * time.Second
	// recheckEvery is how often a damaged part is read again, to see whether it has been put back.
	recheckEvery = 5 * time.Second
	staleAfter   = 500 * time.Millisecond
	// cacheLife is how long the cache outlasts its last use.
	cacheLife = 30 * time.Second
)

// ErrPending says that a part has yet to be fetched.
var ErrPending = errors.New("it is on its way from the archive")

// A Request is for a range of an object.
type Request struct {
	Store, Name    string
	Offset, Length int
}

// A Fetcher reads a range from a store. It calls work with the outcome on a goroutine of its own, and then done as an event.
// Every call ends in time, and none waits for another.
type Fetcher func(r Request, work func(stored []byte, err error), done func())

func requestOf(store string, r volume.Range) Request {
	name, offset, length := r.Where()
	return Request{store, name, offset, length}
}

// A want is a part that a pass has lacked, or that a later one will need.
type want struct {
	store  string
	volume *archived.Volume
	volume.Part
}

type key struct {
	store, name string
	offset      int
}

func (w *want) key() key { return key{w.store, w.Name, w.Offset} }

// A slot has a part's content, or the error that fetching it gave, or neither while that is under way.
type slot struct {
	key
	content *volume.Content
	err     error
	lru     *lru
	place   *list.Element // there, if it has content
	used    uint64        // as in Cache.uses
	failed  time.Duration
	waits   []*Wait
}

// An lru is slots that have content, the least recently used first.
type lru struct {
	list.List
	bytes int
}

func (l *lru) add(s *slot) { s.place, l.bytes = l.PushBack(s), l.bytes+s.content.Size }

func (l *lru) oldestUse() uint64 { return l.Front().Value.(*slot).used }

func (l *lru) remove(s *slot) {
	l.Remove(s.place)
	l.bytes -= s.content.Size
}

// A Wait stands for a read that needs some parts.
type Wait struct {
	left  int
	ready func()
}

// Cancel ends it without its call.
func (w *Wait) Cancel() { w.ready = nil }

type job struct {
	store  string
	volume *archived.Volume
	parts  volume.Range
	slots  []*slot
	bytes  int
}

// A Cache has the parts of volumes that a replica has lately needed, and fetches each once for all who want it.
// Only its Logs may use it beside the replica's events.
type Cache struct {
	size  int
	fetch Fetcher
	now   func() time.Duration
	locks atomic.Pointer[volume.Locks]

	mu    sync.Mutex // guards what follows, and the slots' contents and errors
	slots map[key]*slot
	// Each has a third of a full cache, and more while the others have no use for theirs. So neither reading ahead nor a flood of entries can push out what a read has needed so far.
	ahead, pages, entries lru
	uses                  uint64 // so far
	// What was last used by stale has no claim to a share. That lags by one to two staleAfter.
	stale, marked uint64
	markedAt      time.Duration

	lanes     map[string]*lane // by store
	requests  int              // under way in all
	failures  []*slot
	asked     time.Duration
	stripes   stripes
	searches  searches
	stats     Stats
	damaged   job // the part of Stats.Damage
	rechecked time.Duration
}

// Stats describe a Cache.
type Stats struct {
	Requests, Bytes, Failures uint64 // since the replica started
	// Trouble is the last request's error, and nil once a later one has succeeded. Damage is the last object that was missing or damaged, until it is back or is needed no more.
	Trouble, Damage error
}

// NewCache returns an empty one of so many bytes.
func NewCache(size int, fetch Fetcher, now func() time.Duration) *Cache {
	return &Cache{size: size, fetch: fetch, now: now, slots: map[key]*slot{}, lanes: map[string]*lane{}}
}

// UseLocks gives it those with which the volumes' labels are unlocked.
func (c *Cache) UseLocks(locks volume.Locks) { c.locks.Store(&locks) }

// Unlock is volume.Locks.Unlock with those. Any goroutine may call it.
func (c *Cache) Unlock(l volume.Label) volume.Label {
	if locks := c.locks.Load(); locks != nil {
		return locks.Unlock(l)
	}
	return l
}

// Stats describes it.
func (c *Cache) Stats() Stats { return c.stats }

// get returns a part that is needed now, or else only planned.
func (c *Cache) get(w *want, needed bool) (*volume.Content, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[w.key()]
	if s != nil && needed {
		c.promote(s, w.Kind)
	}
	switch {
	case s == nil || s.content == nil && s.err == nil:
		return nil, ErrPending
	case s.content != nil:
		c.touch(s)
	}
	return s.content, s.err
}

func (c *Cache) touch(s *slot) {
	c.uses++
	s.used = c.uses
	s.lru.MoveToBack(s.place)
}

// promote notes that a read needs a slot.
func (c *Cache) promote(s *slot, kind volume.Kind) {
	to := &c.pages
	if kind == volume.KindEntries {
		to = &c.entries
	}
	if s.place != nil && s.lru != to {
		s.lru.remove(s)
		to.add(s)
		s.used = c.uses
	}
	s.lru = to
}

// Supply fetches what a Log has lacked, and what it has planned to read ahead. It calls ready,
// as an event, once the former have all come or failed. That never happens if the Wait is nil, since there is nothing to wait for.
func (c *Cache) Supply(l *Log, ready func()) *Wait {
	if len(l.volumes) == 0 {
		return nil
	}
	c.asked = c.now()
	w := &Wait{ready: ready}
	var lanes []*lane
	enqueue := func(j job, first bool) {
		lane := c.laneTo(j.store)
		if t := lane.of(l.wide); len(t.queue) < maxQueued {
			t.add(c.reserve(j), first)
			lanes = append(lanes, lane)
		}
	}
	c.mu.Lock()
	for _, j := range c.jobsFor(l.needed) {
		enqueue(j, l.resumed && !l.wide)
	}
	for i := range l.needed {
		if s := c.slots[l.needed[i].key()]; s == nil {
			w.left++ // it found no place, so only its caller's patience ends the wait
		} else if c.promote(s, l.needed[i].Kind); s.content == nil && s.err == nil {
			s.await(w)
		}
	}
	bytes := 0
	for _, j := range c.jobsFor(l.planned) {
		t := c.laneTo(j.store).of(l.wide)
		if bytes += j.bytes; t.requests+len(t.queue) >= MaxRequests/2 || t.bytes+bytes > c.size/8 {
			break
		}
		enqueue(j, false)
	}
	for i := range l.planned[:l.awaited] {
		if s := c.slots[l.planned[i].key()]; s != nil && s.content == nil && s.err == nil {
			s.await(w)
		}
	}
	c.mu.Unlock()
	for _, lane := range slices.Compact(lanes) {
		c.start(lane)
	}
	if w.left == 0 {
		return nil
	}
	return w
}

func (s *slot) await(w *Wait) {
	if len(s.waits) == cap(s.waits) { // while a store hangs, its readers keep asking anew
		s.waits = slices.DeleteFunc(s.waits, func(old *Wait) bool { return old.ready == nil })
	}
	s.waits, w.left = append(s.waits, w), w.left+1
}

// jobsFor returns the requests for those wants that nobody has asked for.
func (c *Cache) jobsFor(wants []want) (jobs []job) {
	var parts []volume.Part
	seen := map[key]bool{}
	for i := range wants {
		w := &wants[i]
		if k := w.key(); c.slots[k] == nil && !seen[k] {
			parts, seen[k] = append(parts, w.Part), true
		}
		if i+1 == len(wants) || wants[i+1].volume != w.volume {
			for _, r := range volume.Ranges(parts, c.size/rangeShare) {
				j := job{store: w.store, volume: w.volume, parts: r}
				for _, p := range r {
					j.bytes += max(p.Length, int(p.Bytes))
				}
				jobs = append(jobs, j)
			}
			parts = nil
		}
	}
	return jobs
}

func (c *Cache) reserve(j job) job {
	for _, p := range j.parts {
		s := &slot{key: key{j.store, p.Name, p.Offset}, lru: &c.ahead}
		c.slots[s.key], j.slots = s, append(j.slots, s)
	}
	return j
}

func (c *Cache) start(lane *lane) {
	for t := lane.next(c.size / 4); t != nil; t = lane.next(c.size / 4) {
		j := t.queue[0]
		t.queue[0], t.queue = job{}, t.queue[1:]
		c.requests, t.requests, t.bytes = c.requests+1, t.requests+1, t.bytes+j.bytes
		lane.ask(c.now())
		request, contents, errs := requestOf(j.store, j.parts), make([]*volume.Content, len(j.parts)), make([]error, len(j.parts))
		c.stats.Requests, c.stats.Bytes = c.stats.Requests+1, c.stats.Bytes+uint64(request.Length)
		c.fetch(request, func(stored []byte, err error) {
			for i := range j.parts {
				contents[i], errs[i] = j.parts.Open(i, stored, err)
			}
		}, func() {
			c.requests, t.requests, t.bytes = c.requests-1, t.requests-1, t.bytes-j.bytes
			if errs[0] == nil || volume.IsUnreadable(errs[0]) {
				lane.hear(c.now())
			}
			c.land(j, contents, errs)
			c.start(lane)
		})
	}
}

// land takes a request's outcome, and wakes those who waited for it.
func (c *Cache) land(j job, contents []*volume.Content, errs []error) {
	c.mu.Lock()
	for i, s := range j.slots {
		if s.content, s.err = contents[i], errs[i]; s.err != nil {
			s.failed, c.failures = c.now(), append(c.failures, s)
			continue
		}
		s.lru.add(s)
		c.touch(s)
	}
	c.shrink(c.size)
	c.mu.Unlock()
	c.note(j, errs)
	for _, s := range j.slots {
		waits := s.waits
		s.waits = nil
		for _, w := range waits {
			if w.left--; w.left == 0 && w.ready != nil {
				w.ready()
			}
		}
	}
}

func (c *Cache) note(j job, errs []error) {
	c.stats.Trouble = nil
	for i, err := range errs {
		switch {
		case volume.IsUnreadable(err):
			c.stats.Damage, c.damaged, c.rechecked = err, job{store: j.store, volume: j.volume, parts: j.parts[i : i+1]}, c.now()
		case err != nil:
			c.stats.Trouble = err
		case c.stats.Damage != nil && j.parts[i].Ref == c.damaged.parts[0].Ref:
			c.stats.Damage = nil
		}
	}
	if slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
		c.stats.Failures++
	}
}

// recheck asks for the damaged part again. Its reader may have stopped, or may go on at another replica.
func (c *Cache) recheck(list archived.List) {
	j, volumes := c.damaged, list.Proved()
	if at := archived.Search(volumes, j.volume.Last); at == len(volumes) || volumes[at].Span != j.volume.Span || volumes[at].Head.Name != j.volume.Head.Name || volumes[at].Store != j.store { // it is released or relisted
		c.stats.Damage = nil
		return
	}
	c.rechecked = c.now()
	c.Supply(&Log{volumes: volumes, needed: []want{{j.store, j.volume, j.parts[0]}}}, nil)
}

// shrink drops contents until they take at most so many bytes. The caller holds c.mu.
func (c *Cache) shrink(bytes int) {
	for c.ahead.bytes+c.pages.bytes+c.entries.bytes > bytes {
		var from *lru // of those that have more than their share or a stale part, the one that has gone unused for longest
		for _, l := range [...]*lru{&c.ahead, &c.pages, &c.entries} {
			if (l.bytes > bytes/3 || l.Len() > 0 && l.oldestUse() <= c.stale) && (from == nil || l.oldestUse() < from.oldestUse()) {
				from = l
			}
		}
		s := from.Front().Value.(*slot)
		from.remove(s)
		delete(c.slots, s.key)
	}
}

// Tick forgets old failures, and empties a cache that nobody uses. It is given the volumes that the state has now.
func (c *Cache) Tick(list archived.List) {
	if c.stats.Damage != nil && c.now()-c.rechecked >= recheckEvery {
		c.recheck(list)
	}
	if c.asked == 0 {
		return
	}
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.markedAt >= staleAfter {
		c.stale, c.marked, c.markedAt = c.marked, c.uses, now
	}
	for ; len(c.failures) > 0 && now-c.failures[0].failed >= failureLife; c.failures = c.failures[1:] {
		delete(c.slots, c.failures[0].key)
	}
	if now-c.asked >= cacheLife && c.requests+len(c.failures) == 0 {
		c.shrink(0)
		c.asked, c.stats.Trouble = 0, nil
	}
}
