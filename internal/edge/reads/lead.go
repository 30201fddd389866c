package reads

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway may make one of its registrations the lead (wire.Await), whose wake-up is the record itself. The edge reads
// that as if the gateway had sent a wire.Collect just then, so every promise is kept by the code that keeps it for one.
// Whatever goes wrong, an ordinary wake-up follows. Its other registrations are standbys, which give the lead a start.
const (
	// That start is shortStart, or longStart while wake-ups have lately had to wait. The lead's may be waiting too.
	shortStart, longStart = 100 * time.Millisecond, time.Second
	// A record's life counts from the registration, less what two clocks may have drifted since. So that it loses
	// no more than about a hundredth, a record is brought only if it will last for one part in lifeParts of that time.
	lifeParts = 8
	// A fleet command's permit tells the log that its gateway may have had it. That gateway may have lost power hours ago, so
	// one is brought only within freshLead of the registration. A wire.Collect may wait as long for its permit.
	freshLead = longestJudging
)

// A Bringer is a Waker that can send a record. Its methods must neither block nor call the Core.
type Bringer interface {
	// MayBring reports whether the gateway may still be sent records, and one of this size.
	MayBring(bytes int) bool
	// Bring sends a frame if it can, and keeps none of it.
	Bring(wire.Frame) (sent bool)
}

// A Lead is what a Registration needs in order to be one.
type Lead struct {
	Bringer
	Place       wire.Place
	Revocations uint64 // as in Request
}

type lead struct {
	Lead
	listener     *registered
	core         *Core
	registeredAt time.Duration
	oneGroup     bool
	fresh        bool // it was, when its read began

	// Of the record that it is owed.
	bytes  int
	expiry uint64
	fleet  bool
}

// endLead leaves a listener only ordinary wake-ups.
func (ls *listeners) endLead(l *registered) {
	if l.lead != nil {
		l.lead, ls.leads = nil, ls.leads-1
	}
}

// bring begins to read a lead's record, and reports whether it could.
func (c *Core) bring(l *registered) bool {
	own := l.lead
	if own == nil || l.stem == nil {
		return false
	}
	waited := c.now - own.registeredAt
	if own.fresh = waited <= freshLead; own.fleet && !own.fresh {
		return false
	}
	if own.expiry != 0 && own.expiry < c.expiry.earliest(c.now)+uint64(waited.Milliseconds())/lifeParts || !own.MayBring(own.bytes) {
		return false
	}
	c.stats.Woken++
	c.listeners.stopWaiting(l)
	l.owed, l.reliable = false, false // on a line too, since the edge may yet drop the record or the next registration
	c.repeatLater(l)
	request := Request{Fetch: wire.Fetch{Limit: 1, Prefix: []byte(l.prefix), Reader: l.reader}, Gateway: true, Once: true, OneGroup: own.oneGroup}
	request.SetPlace(own.Place)
	request.Revocations = own.Revocations
	c.ask(NewClient(own), &request, own.registeredAt+waited/driftShare)
	return true
}

// Deliver implements Sink.
func (own *lead) Deliver(a *Answer) {
	defer own.core.free(a)
	switch l := own.listener; {
	case l.lead != own || l.copies > 1: // it has been replaced or revoked, or told to read by itself
	case a.Result == wire.OK && a.Count == 1 && own.Bring(a.Frame()):
		own.core.stats.Brought++
	default:
		l.waker.Tell(l.news)
	}
}

// Drop implements Sink. No answer outlasts Deliver.
func (*lead) Drop() {}

// Acked implements Sink.
func (*lead) Acked() uint64 { return 0 }

// A heldWakeUp is a standby's, or one in the reserve.
type heldWakeUp struct {
	listener *registered
	flow     uint64
	since    time.Duration
	reserved bool // it is part of a broadcast
}

// releaseStandbys queues the wake-ups whose leads have had their start, and that no wire.Have has called off.
func (c *Core) releaseStandbys() {
	start, held := shortStart, &c.listeners.held
	if c.wakeRate.limitedWithin(c.now, longStart) || c.dialRate.limitedWithin(c.now, longStart) {
		start = longStart
	}
	for len(*held) > 0 && c.now-(*held)[0].since >= start {
		switch h := held.pop(); {
		case !h.listener.owed:
		case h.reserved: // its lead may be waiting for longer still
			c.reserve.add(h)
		default:
			c.queueFor(h.listener.dials).add(h.flow, h.listener, &h.listener.round)
		}
	}
}

// Have takes a credential's wire.Have.
func (c *Core) Have(reader uint64, m wire.Have) {
	for l := range c.listeners.withID(reader, m.ID) {
		if l.standby && l.stem != nil {
			l.after = max(l.after, m.After)
			l.owed = l.owed && l.news.Newest > l.after
		}
	}
}
