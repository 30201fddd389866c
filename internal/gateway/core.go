// Package gateway is the logic of a publishing client, without I/O: when to
// register, send, repeat and close, and what each answer proves. Its router
// (package route) says which way each frame goes.
//
// Its host reports what happens through Add, Receive, Disconnected and LinkUp.
// After each of those, and at Deadline, it does the following, in this order:
//
//  1. It takes Finished and reports each outcome, which may Add more writes.
//  2. It calls Link, and hangs up or dials as told, until it is told to stay.
//  3. It calls Poll, saves durably what that asks, and only then sends its frames.
//
// Time is a duration since any fixed moment, and never goes back.
package gateway

import (
	"fmt"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Never is the deadline of a core that waits for nothing.
const Never = route.Never

// Config describes a Core.
type Config struct {
	Window    int           // 1 to wire.MaxWindow
	Random    func() uint64 // for nonces and jitter
	Edges     int           // how many the host knows; 0 means 1
	Datagrams bool          // the host can use a ticket, so the core asks for one
	Memory    route.Memory
	Lease     bool // never yield: keep each session until it is closed, and take turns
	Priority  bool // the credential has priority, so its first repeat may go to two edges
	// Transient says that the host saves nothing. The core then asks for a short voucher, and returns it when it leaves.
	Transient bool
}

// Stats counts what a core has done.
type Stats struct {
	Connects       uint64
	Registrations  uint64
	Refusals       uint64
	SessionsLost   uint64
	Retransmits    uint64
	KeepAlives     uint64
	FramesSent     uint64
	FramesReceived uint64
	BytesSent      uint64
	BytesReceived  uint64
	TakenBack      uint64
}

// Effects is the work that Poll asks of the host.
type Effects struct {
	// Save asks the host to store, in one atomic step and before it sends
	// Frames: every write added so far, less the Remove oldest, and State.
	Save   bool
	Remove int
	// GivesUp says that writes are about to be reported as refused without having
	// been sent. Only the save keeps them from running after a restart: it must
	// give them the deadline Expired for the next core, and nothing may undo it.
	GivesUp bool
	Frames  []byte  // the buffer given to Poll, with all that Sends holds
	Sends   [5]Send // in order; most are empty
}

// A Send is whole frames, back to back, for one path. On a datagram path each
// fits a datagram of its own.
type Send struct {
	Path   route.Path
	Frames []byte
}

// Each yields the frames to send, with their paths.
func (e *Effects) Each(yield func(route.Path, wire.Frame) bool) {
	for _, send := range &e.Sends {
		for frames := send.Frames; len(frames) > 0; {
			var frame wire.Frame
			frame, frames, _ = wire.Split(frames, wire.MaxClientFrame)
			if !yield(send.Path, frame) {
				return
			}
		}
	}
}

// A Core publishes under one credential. It is not safe for concurrent use.
type Core struct {
	cfg   Config
	state State
	visit visit
	route route.Router
	path  route.Path // on which requests last went
	lease time.Duration
	stats Stats

	clock     clock
	extras    support
	askingTag bool
	lastTag   *wire.LastTag

	replies []wire.Reply // scratch space, as large as this gateway's answers

	queue    queue      // unfinished writes; the first state.Numbered have request numbers
	finished []Finished // not yet taken by the host
	remove   int        // finished since the last save
	dirty    bool       // state differs from the last save in a way that matters

	forecast forecast
	standing standing
	voucher  voucher
	writer   [4]byte     // begins each of its nonces; zero until it is drawn
	format   wire.Format // as in the last greeting
	lapsed   bool        // the last visit was granted, and ended before it could write

	emptyDue  int     // registrations still to be made without writes
	hold      bool    // Register wants a session, even with nothing to write
	owesGrant bool    // Register has yet to be given its session, so pressure does not end the hold
	leaving   bool    // Leave was called
	goodbye   request // the close that Leave waits to have confirmed
	granted   wire.SessionID
	open      wire.SessionID // a session that may still hold off the credential's next client, or 0
}

// New returns a core that carries on from a saved state and its writes, oldest
// first. A new client has the zero State and no writes. The core is
// disconnected and asks to dial at once, unless it is first given a ticket.
func New(cfg Config, saved State, writes []Write) (*Core, error) {
	return new(Core).begin(cfg, saved, writes)
}

// begin is New in the memory of a core that has no writes.
func (c *Core) begin(cfg Config, saved State, writes []Write) (*Core, error) {
	if cfg.Window < 1 || cfg.Window > wire.MaxWindow {
		return nil, fmt.Errorf("window %d is not from 1 to %d", cfg.Window, wire.MaxWindow)
	}
	if saved.Numbered > len(writes) {
		return nil, fmt.Errorf("the saved state has %d writes in flight, but only %d were saved", saved.Numbered, len(writes))
	}
	if cfg.Edges < 0 || cfg.Edges > math.MaxUint16 {
		return nil, fmt.Errorf("%d edges are not from 1 to %d", cfg.Edges, math.MaxUint16)
	}
	*c = Core{queue: c.queue, replies: c.replies[:0], finished: c.finished}
	c.cfg, c.state, c.writer, c.lease, c.forecast.stay = cfg, saved, saved.writer(), defaultLease, Never
	c.visit.tenure = wire.Yield
	if cfg.Lease {
		c.visit.tenure = wire.Lease
	}
	c.visit.spoiled = saved.Session != 0 // its close may be on the way, if damage undid the last save
	c.route.Init(max(cfg.Edges, 1), cfg.Datagrams, cfg.Memory, cfg.Random)
	for _, w := range writes {
		w.Offered = true
		c.Add(w)
	}
	for i := range saved.Numbered {
		e := c.queue.at(i)
		e.sends = 1            // it may have been, before the reboot
		e.retries = maxRetries // and its refusal may have been reported
		if e.Due != 0 {
			e.Deadline, c.visit.unstamped = unstamped, true
		}
		c.visit.unstamped = c.visit.unstamped || e.needsReading()
		c.visit.bytes += e.Size()
	}
	return c, nil
}

// Add queues a write. The core keeps its slices until the write is finished.
func (c *Core) Add(w Write) {
	if w.ExpiresAt != 0 {
		w.Expiry = Expired // until it is stamped, so that its size is known
	}
	c.queue.push(entry{Write: w})
}

// Withdraw removes the write with this Ref if it is certain not to have run,
// and reports whether it did. A host that saves writes must not use it.
func (c *Core) Withdraw(ref any) bool {
	c.takeBack()
	for i := c.queue.len() - 1; i >= c.state.Numbered; i-- {
		if c.queue.at(i).Ref == ref {
			c.queue.delete(i)
			return true
		}
	}
	return false
}

// Pending returns the number of writes that Finished has yet to return.
func (c *Core) Pending() int { return c.queue.len() + len(c.finished) }

// HasFinished reports whether Finished has outcomes to return.
func (c *Core) HasFinished() bool { return len(c.finished) > 0 }

// Finished returns the outcomes reached since its last call, in the order in
// which the writes were added. It takes over spare, an earlier result or nil.
func (c *Core) Finished(spare []Finished) []Finished {
	if len(c.finished) == 0 {
		return spare[:0]
	}
	out := c.finished
	c.finished = spare[:0]
	c.remove += len(out)
	return out
}

// Abandon ends the core's work and returns every pending write. One whose
// outcome is open is Unfinished if it may have been sent, and otherwise Unsent.
func (c *Core) Abandon() []Finished {
	c.takeBack()
	out := slices.Grow(c.finished, c.queue.len())
	for i := range c.queue.len() {
		e := c.queue.at(i)
		switch {
		case e.outcome.Status != 0:
			e.outcome.Session, e.outcome.Request = c.state.Session, c.state.Done+1+wire.RequestNum(i)
		case i < c.state.Numbered:
			e.outcome.Status = Unfinished
		default:
			e.outcome.Status = Unsent
		}
		out = append(out, Finished{Write: e.Write, Outcome: e.outcome})
	}
	c.queue, c.finished, c.state.Numbered = queue{}, nil, 0
	return out
}

// Register asks for a leased session and keeps it alive until others want its slot.
// It returns the session's number if there already is one.
func (c *Core) Register() (session wire.SessionID) {
	// A session that has yielded, or was saved before a reboot, is given up.
	if c.visit.trustUntil != 0 && !c.visit.spoiled && !c.state.Yielded {
		session = c.state.Session
	}
	c.hold, c.owesGrant = true, session == 0
	return session
}

// LastSession returns the number of the session most recently leased.
func (c *Core) LastSession() wire.SessionID { return c.granted }

// Deferred reports that the cluster's last word on the pending work was retry-later.
func (c *Core) Deferred() bool { return c.visit.refusals > 0 && c.awaiting() }

// Leave asks the core to give up its session once its writes have finished.
func (c *Core) Leave() { c.leaving, c.hold = true, false }

// Left reports that nothing is pending and the cluster has confirmed the close.
func (c *Core) Left() bool { return c.Pending() == 0 && !c.state.active() && c.open == 0 }

// State returns what Effects.Save asks the host to store.
func (c *Core) State() State { return c.state }

// Stats returns the core's counters.
func (c *Core) Stats() Stats { return c.stats }

// Poll returns what to save and send now, and appends the frames to buf. It
// does nothing while Finished has outcomes to return: a write must be reported
// before it is forgotten.
func (c *Core) Poll(now time.Duration, buf []byte) Effects {
	if len(c.finished) > 0 {
		return Effects{Frames: buf}
	}
	c.expire(now)
	if len(c.finished) > 0 {
		effects := Effects{Save: true, Remove: c.remove, GivesUp: true, Frames: buf}
		c.remove = 0 // it stays dirty, for the save that removes these
		return effects
	}
	start := len(buf)
	c.standing.begin(now)
	c.tend(now)
	path, moved, ok := c.route.Pick()
	c.path = path
	var repeated bool
	if ok {
		if moved {
			c.repeat(now)
		}
		buf = c.endTurn(now, buf)
		c.beginTurn(now)
		c.confirmSession(now)
		buf, repeated = c.transmit(now, buf)
		buf = c.askClock(now, buf)
		buf = c.keepAlive(now, buf)
		buf = c.sayGoodbye(now, buf)
	}
	effects := Effects{Save: c.dirty, Remove: c.remove, Frames: buf, Sends: [5]Send{{path, buf[start:]}}}
	if repeated && c.cfg.Priority {
		c.hedge(now, &effects)
	}
	c.route.Update(now, c.need())
	c.probe(now, &effects)
	c.stats.BytesSent += uint64(len(effects.Frames) - start)
	c.dirty, c.remove = false, 0
	return effects
}

// Deadline returns when Link and Poll next have something to do unprompted.
func (c *Core) Deadline() time.Duration {
	if !c.route.HasPath() {
		return min(c.route.Deadline(), c.expireAt())
	}
	return min(c.route.Deadline(), c.resendAt(), c.idleAt(), c.goodbyeAt(), c.expireAt(), c.askAgainAt())
}

// jitter returns a random duration below d.
func (c *Core) jitter(d time.Duration) time.Duration {
	return time.Duration(c.cfg.Random() % uint64(max(d, 1)))
}
