package reads

import (
	"container/heap"
	"time"

	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A listener is a gateway that waits for a record without reading: see wire.Listen. It costs a few hundred
// bytes here and nothing at the replicas. Only lead.go gives it a record.

const (
	maxListeners = 1 << 22
	// maxOwnListeners bounds one credential's. One more replaces the oldest.
	maxOwnListeners = 32
	// listenerFeedBytes is added to Config.FeedBytes for each listener, so that a
	// command to every one of them stays in memory while they come for it.
	listenerFeedBytes = 1 << 10
)

// wakeGaps lie between the copies of a wake-up that may be lost. The gateway ends them by registering again.
var wakeGaps = [...]time.Duration{time.Second, 3 * time.Second / 2, 4 * time.Second, 15 * time.Second, time.Minute, 4 * time.Minute}

// A gateway that has answered none of so many copies may have had the record from another edge,
// and still rely on this one. So its listener waits again, and each further record brings a copy.
const unheardCopies = 2

// keptWakeUps is how many wake-ups a reliable registration outlasts. With its first and last news, that is
// as many replies as one request may have. It nearly halves the datagrams that a command takes.
const keptWakeUps = seal.MaxReplies - 2

// A Waker is a door's way to a listener.
type Waker interface {
	// Tell sends news. It must neither block nor call the Core.
	Tell(wire.News)
}

// A Registration is a wire.Listen that the edge has permitted.
type Registration struct {
	Reader         uint64 // the wire.ReaderOf its credential
	ID             uint32
	Sent           uint32 // its seal.Request.Time
	After          wire.Commit
	Lasts          time.Duration
	Prefix, Stem   string
	Reliable       bool // no news is lost on the way to it
	Quiet, Standby bool // as in wire.Listen
	OneGroup       bool // as in Request
	Lead           Lead // zero unless it is a wire.Await
}

// A registered is one listener.
type registered struct {
	reader uint64
	prefix string
	after  wire.Commit
	waker  Waker
	lead   *lead // nil unless its record may be brought
	stem   *stem // nil while no record can wake it

	previous, next  *registered   // of the same prefix, until it is woken
	older           *registered   // of the same credential
	news            wire.News     // with which it was woken, or is to be
	ends            time.Duration // unless it is woken
	due             time.Duration // when its timer is looked at, which may be sooner
	repeatAt        time.Duration // when its wake-up is next repeated, or 0
	reservedIn      uint64        // the flow in which it last joined the reserve
	timer           int32         // its place in listeners.timers
	id, sent        uint32
	round           round // see wakeQueue.add
	copies          uint8 // of the news, so far
	stemSize        uint8 // of Registration.Stem
	wakeUps         uint8 // that it has outlasted
	reliable, quiet bool
	standby         bool
	rival           bool // see rivals.go
	owed            bool // its news waits in listeners.held, or in the Core's reserve, wakeQueue or dialQueue
	dials           bool // it must connect for the first record that it is owed
	ahead           bool // its gateway's other edges keep that wake-up in their reserves
	unconfirmed     bool // see kept.go
	wokenFrom       source
}

type listeners struct {
	byPrefix byPrefix
	byReader map[uint64]*registered // the newest
	timers   listenerTimers         // has them all
	held     fifo[heldWakeUp]
	repeats  [len(wakeGaps)]fifo[repeat] // by the gap that each waits out
	leads    int
	rivals   int
	closed   bool // see Dismiss
}

// count leaves out the rivals, each of which is a further way to a listener that is counted.
func (ls *listeners) count() int { return len(ls.timers) - ls.rivals }

// Listen registers a listener, or tells it why not.
func (c *Core) Listen(now time.Duration, r *Registration, waker Waker) {
	defer c.begin(now)()
	ls := &c.listeners
	var s *stem
	refusal := wire.RetryLater
	if !ls.closed && !c.replicas.CutOff && (!r.OneGroup || !isDivided(c.groups, []byte(r.Prefix))) {
		s, refusal = c.stemFor(r.Prefix, r.Stem), wire.Refused
	}
	replaced, known := ls.makeWay(r)
	if replaced != nil {
		c.answered(replaced, false)
	}
	if s == nil || !known && ls.count() >= maxListeners {
		if waker.Tell(wire.News{Result: refusal}); replaced != nil {
			ls.remove(replaced)
		}
		return
	}
	l := ls.add(registered{
		reader: r.Reader, id: r.ID, sent: r.Sent, prefix: r.Prefix, after: r.After, waker: waker, reliable: r.Reliable, quiet: r.Quiet, standby: r.Standby,
		stem: s, stemSize: uint8(len(r.Stem)), ends: now + min(r.Lasts, wire.MaxListen),
	}, replaced)
	// A revocation that has overtaken the request would never end a lead.
	if r.Lead.Bringer != nil && r.Lead.Revocations >= c.replicas.Revocations {
		l.lead = &lead{Lead: r.Lead, listener: l, core: c, registeredAt: now, oneGroup: r.OneGroup}
		ls.leads++
	}
	s.audience, c.stems.audience = max(s.audience, s.listeners), max(c.stems.audience, len(ls.timers))
	if s.from != 0 {
		c.answerListener(l)
	}
}

// Dismiss is for an edge that is stopping. It tells up to so many listeners to register elsewhere, since
// nothing else would tell one by UDP, and returns how many are left. The core takes no new ones afterwards.
func (c *Core) Dismiss(most int) (left int) {
	ls := &c.listeners
	ls.closed = true
	for most > 0 && len(ls.timers) > 0 {
		l := ls.timers[len(ls.timers)-1]
		if ls.remove(l); !l.reliable { // the others see their connections close
			l.waker.Tell(wire.News{Result: wire.RetryLater})
			most--
		}
	}
	return len(ls.timers)
}

// answerListener gives a listener its first news, once its stem is watched.
func (c *Core) answerListener(l *registered) {
	newest, bound := c.board.find(l.stem, []byte(l.prefix))
	m := wire.News{Result: wire.OK, Newest: max(newest, bound), Seen: newest > bound}
	m.Registered = m.Newest <= l.after && c.now < l.ends
	switch {
	case l.quiet && m.Registered:
	case l.quiet:
		c.wakeListener(l, m) // it is awake, so it needs no turn
	default:
		if l.waker.Tell(m); !m.Registered {
			c.listeners.remove(l) // its gateway repeats the request until it has an answer
		}
	}
}

// wakeListeners queues wake-ups for those who wait for a record of exactly one prefix, given the first of them.
func (c *Core) wakeListeners(s *stem, first *registered, r *wire.Record) {
	for l, place := first, 0; l != nil; place++ {
		next := l.next
		if l.stem == s && l.after < r.Commit {
			if l.owed && place >= maxOwnListeners {
				c.listeners.stopWaiting(l) // or else each record of a prefix that a fleet shares would visit all of that
			}
			if l.lead != nil && !l.owed {
				l.lead.bytes, l.lead.expiry, l.lead.fleet = r.StampedSize(), r.Expiry, r.IsFleetCommand()
			}
			c.oweWakeUp(l, wire.News{Result: wire.OK, Newest: r.Commit, Seen: true}, flowOf(r), needsConnection(r))
		}
		l = next
	}
}

func (c *Core) oweWakeUp(l *registered, news wire.News, flow uint64, dials bool) {
	if !l.owed {
		l.round, l.dials = 0, dials
	}
	broadcast := news.Seen && !l.dials && c.isBroadcast(flow)
	switch l.ahead = broadcast && l.rank() == 0; {
	case l.standby:
		c.listeners.held.push(heldWakeUp{l, flow, c.now, broadcast})
	case !broadcast || l.ahead:
		c.queueFor(l.dials).add(flow, l, &l.round)
	case !l.owed || c.reserve.isShortCut(flow, l):
		c.reserve.add(heldWakeUp{l, flow, c.now, true})
	}
	l.news, l.owed = news, true
}

// wakeIfOwed implements sleeping.
func (l *registered) wakeIfOwed(c *Core) bool { return c.wakeFrom(fromQueue, l) }

// wakeFrom wakes a listener whose turn it is, and reports whether it was still owed that.
func (c *Core) wakeFrom(from source, l *registered) bool {
	if l.owed && l.news.Seen && !l.dials {
		l.wokenFrom = from
	}
	switch {
	case !l.owed:
		return false
	case c.bring(l):
		c.answered(l, true)
	case c.mayKeep(l):
		c.wakeAndKeep(l)
	default:
		c.wakeListener(l, l.news)
	}
	return true
}

// wakeListener ends a registration.
func (c *Core) wakeListener(l *registered, news wire.News) {
	c.stats.Woken++
	c.listeners.stopWaiting(l)
	news.MayBeQuiet = news.Seen && !l.reliable
	l.news = news
	c.listeners.endLead(l)
	c.repeatNews(l)
}

func (c *Core) repeatNews(l *registered) {
	if l.unconfirmed {
		c.listeners.stopWaiting(l)
	}
	l.owed, l.unconfirmed = false, false
	if l.waker.Tell(l.news); l.copies >= unheardCopies && l.news.Seen && c.now < l.ends {
		c.waitAgain(l)
	}
	switch {
	case !l.reliable && int(l.copies) < len(wakeGaps):
		c.repeatLater(l)
	case l.stem == nil:
		c.listeners.remove(l)
	default:
		l.repeatAt = 0
	}
}

func (c *Core) waitAgain(l *registered) {
	if l.after = max(l.after, l.news.Newest); l.stem != nil {
		return
	}
	if l.stem = c.stemFor(l.prefix, l.prefix[:l.stemSize]); l.stem != nil {
		l.quiet = true
		c.listeners.endLead(l)
		c.listeners.wait(l)
		c.listeners.setDue(l, l.ends)
	}
}

// tendListeners repeats wake-ups, and ends the registrations whose time is up or whose credentials were revoked.
func (c *Core) tendListeners(revoked []uint64) {
	ls := &c.listeners
	for _, reader := range revoked {
		for l := ls.byReader[reader]; l != nil; l = l.older {
			c.wakeListener(l, wire.News{Result: wire.OK}) // its next request shows whether its own certificate is meant
		}
	}
	c.runListenerTimers()
}

// add returns the listener for a registration: the one that it replaces, or a new one.
func (ls *listeners) add(fresh registered, replaced *registered) (l *registered) {
	if ls.byReader == nil {
		ls.byReader = map[uint64]*registered{}
	}
	if l = replaced; l == nil {
		l = new(fresh)
		l.due, l.older, ls.byReader[l.reader] = l.ends, ls.byReader[l.reader], l
		heap.Push(&ls.timers, l)
	} else {
		fresh.due, fresh.older, fresh.timer = l.due, l.older, l.timer
		if *l = fresh; l.ends < l.due {
			ls.setDue(l, l.ends)
		}
	}
	ls.wait(l)
	return l
}

// wait has a listener woken by the records of its prefix.
func (ls *listeners) wait(l *registered) {
	if l.next = ls.byPrefix.swap(l.prefix, l); l.next != nil {
		l.next.previous = l
	}
	l.stem.listeners++
}

// silence sees to it that a listener is told nothing more.
func (ls *listeners) silence(l *registered) {
	ls.stopWaiting(l)
	ls.endLead(l)
	if l.rival {
		ls.rivals--
	}
	l.owed, l.unconfirmed, l.rival, l.repeatAt = false, false, false, 0
}

func (ls *listeners) stopWaiting(l *registered) {
	switch {
	case l.stem == nil:
		return
	case l.previous != nil:
		l.previous.next = l.next
	default:
		ls.byPrefix.swap(l.prefix, l.next)
	}
	if l.next != nil {
		l.next.previous = l.previous
	}
	l.stem.listeners--
	l.stem, l.previous, l.next = nil, nil, nil
}

func (ls *listeners) remove(l *registered) {
	ls.silence(l)
	heap.Remove(&ls.timers, int(l.timer))
	switch newer := ls.byReader[l.reader]; {
	case newer != l:
		for newer.older != l {
			newer = newer.older
		}
		newer.older = l.older
	case l.older != nil:
		ls.byReader[l.reader] = l.older
	default:
		delete(ls.byReader, l.reader)
	}
}

// of returns the listeners that wait under a stem.
func (ls *listeners) of(s *stem) (found []*registered) {
	for l := ls.byPrefix.get([]byte(s.prefix)); l != nil; l = l.next {
		if l.stem == s {
			found = append(found, l)
		}
	}
	// Those of a new stem are mostly at the end of the heap.
	for i := len(ls.timers) - 1; len(found) < s.listeners; i-- {
		if l := ls.timers[i]; l.stem == s && l.prefix != s.prefix {
			found = append(found, l)
		}
	}
	return found
}
