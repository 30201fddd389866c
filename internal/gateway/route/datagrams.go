package route

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// leastHeldWait is the least wait before repeating what an edge holds.
	leastHeldWait = 750 * time.Millisecond
	// A window that is held is expected to be held as long as the one before. It is not repeated
	// for half as long again, up to mostHeldWait, since an edge with a long queue has enough to do.
	// It is no longer than the wait after a refusal: an edge that restarts forgets what it held.
	mostHeldWait = maxRefusedWait
	// A hold that seems longer than longestHold more likely spans a suspension of the device.
	longestHold = 2 * leastStall
	// leastRenewal is how old a ticket must be before an unsealed hint can have it replaced.
	leastRenewal = 10 * time.Second

	// Every path carries a frame of safeFrame bytes in one packet. If larger ones
	// are lost twice over while pings pass, they go by stream for narrowFor.
	safeFrame = 360
	narrowFor = time.Hour

	// A run is writes in windows of several datagrams, with no pause above runPause. A gateway
	// is better off with a stream once its run has longRun writes, or quickRun within quickRunTime,
	// or keptRun while it still has one. A rule by rate alone would leave gateways that an
	// overload has slowed on datagrams, which cost more, and so feed the overload.
	runPause     = 100 * time.Millisecond
	longRun      = 256
	quickRun     = 64
	quickRunTime = time.Second
	keptRun      = 32
	// It then uses the stream for bulkFor, and keeps it for keepFor.
	bulkFor = 2 * time.Second
	keepFor = 30 * time.Second
)

// A Ticket is what the router needs to know of the host's ticket.
type Ticket struct {
	Renew, End time.Duration
	MaxFrame   int  // the largest frame that fits a datagram
	Pieces     bool // a larger one may go in several
}

type datagrams struct {
	enabled  bool
	ticket   Ticket
	ticketAt time.Duration // when an edge gave it; long ago if that was before a reboot
	hinted   bool          // an edge has said that it is dead

	waiting    bool          // nothing has been heard since a request was sent
	quietSince time.Duration // the first such request
	triedAt    time.Duration // the first to the present edge
	heldAt     time.Duration // when an edge last said Held or retry_later
	heldSince  time.Duration // when it first said so of the present window; 0 if it has not
	heldSent   time.Duration // when the datagram of which it said so was sent
	lastHeld   time.Duration // how long the window before was held
	held       bool          // that is the last thing heard
	queued     bool          // it has been heard since nothing was unanswered
	misses     uint8         // silent timeouts in a row
	lossyUntil time.Duration // see maxMisses
	shrunk     uint8         // taken from windowSteps
	refused    uint8         // steps; see leastRefusedWait
	confirming bool          // Confirm awaits its pong
	hedge      int           // the edge that got a copy of the last repeat, or none

	blocked bool // not known to work, so a stream is kept and preferred
	probes  uint8
	probeAt time.Duration

	large       bool  // a frame above safeFrame has been sent in this silence
	largeMisses uint8 // such silences in a row that ended on a stream
	narrowUntil time.Duration
	wholeUntil  time.Duration // no frame goes in pieces before then

	run                  int
	runBegan             time.Duration
	idleSince            time.Duration // Never while a request awaits its answer
	bulkUntil, keepUntil time.Duration

	answers, scouts int
	scoutedAt       time.Duration
	scout           int // the edge last pinged, or none
	better          int // the edge for the next window, or none
}

// SetTicket notes that the host has a ticket.
func (r *Router) SetTicket(now time.Duration, t Ticket) {
	d := &r.datagrams
	r.now = now
	if r.stream.up() {
		// A hint has shown that datagrams get through. Without a ticket, nothing has.
		d.blocked = (d.blocked || !r.hasTicket()) && !d.hinted
		d.ticketAt, d.hinted = now, false
		r.pace.bound(now - r.stream.since)
	}
	d.ticket, d.probes, d.probeAt = t, 0, now
	// An edge whose tickets are soon due for renewal is not asked without pause.
	r.stream.asks, r.stream.askAt = 0, now+time.Second
}

// AwaitsDatagram reports that a request which went by datagram is unanswered.
func (r *Router) AwaitsDatagram() bool { return r.path.Datagram && r.need.Awaiting }

// DropTicket notes that the ticket is of no more use.
func (r *Router) DropTicket() { r.datagrams.ticket = Ticket{} }

// DoubtTicket notes a hint, which anybody could have sent, that the ticket is dead.
func (r *Router) DoubtTicket(now time.Duration) {
	d := &r.datagrams
	d.ticket.Renew, d.hinted = min(d.ticket.Renew, max(now, d.ticketAt+leastRenewal)), true
	d.held = false // an edge that has lost its keys may have lost the window, and a repeat will tell
	if waiting, _ := r.dialer.waiting(); waiting == 0 {
		r.dialer.served(now) // an edge has keys again
	}
}

func (r *Router) hasTicket() bool { return r.now < r.datagrams.ticket.End }

// MaxFrame returns the size of the largest frame to send as a datagram.
func (r *Router) MaxFrame() int {
	d := &r.datagrams
	if r.now < d.narrowUntil {
		return min(safeFrame, d.ticket.MaxFrame)
	}
	return d.ticket.MaxFrame
}

// MaxRequest returns the size of the largest frame to send by datagram, whole or in pieces.
func (r *Router) MaxRequest() int {
	if d := &r.datagrams; d.ticket.Pieces && r.now >= max(d.narrowUntil, d.wholeUntil) {
		return wire.MaxPiecedFrame
	}
	return r.MaxFrame()
}

// WantPieces notes that the cluster takes pieces, so a ticket that does not say so is renewed.
func (r *Router) WantPieces(now time.Duration) {
	if t := &r.datagrams.ticket; !t.Pieces {
		t.Renew = min(t.Renew, now)
	}
}

func (r *Router) fits() bool {
	return r.need.Largest <= r.MaxRequest() && r.need.Bytes <= max(MaxDatagrams*r.MaxFrame(), r.MaxRequest())
}

// streamWantedAt returns from when the gateway should have a stream.
func (r *Router) streamWantedAt() time.Duration {
	d := &r.datagrams
	if !r.hasTicket() || d.blocked || r.datagramsFailing() || r.now < d.bulkUntil {
		return 0
	}
	return min(d.ticket.Renew, d.ticket.End)
}

// streamGained takes a greeting while datagrams go unanswered as a sign that they are blocked.
func (r *Router) streamGained(now time.Duration) {
	d := &r.datagrams
	d.confirming = false
	if !d.waiting || d.misses == 0 && now < d.ticket.Renew {
		return
	}
	if d.large && !d.blocked {
		d.largeMisses++
		if d.largeMisses == 2 {
			d.largeMisses, d.narrowUntil = 0, now+narrowFor
		}
	}
	d.blocked, d.waiting, d.misses, d.probes, d.probeAt = true, false, 0, 0, now
	r.dialer.silences = saturate(r.dialer.silences)
}

func (d *datagrams) preferStream(now time.Duration) {
	d.bulkUntil, d.keepUntil = now+bulkFor, now+keepFor
}

// countRun takes the writes of a frame that has been sent.
func (r *Router) countRun(now time.Duration, writes int) {
	d := &r.datagrams
	if now/time.Minute > d.idleSince/time.Minute+1 { // a long pause is one that spans a whole minute of the clock
		r.pace.stale = true
	}
	if now-d.idleSince > runPause {
		d.run = 0
	}
	// One datagram a round trip is cheaper than a stream at any rate, and a very slow link is always busy.
	d.idleSince = Never
	if r.need.Bytes <= d.ticket.MaxFrame || r.pace.mean > slowTrip {
		return
	}
	if d.run == 0 {
		d.runBegan = now
	}
	d.run += writes
	if d.run >= longRun || d.run >= quickRun && now-d.runBegan <= quickRunTime || d.run >= keptRun && now < d.keepUntil {
		d.preferStream(now)
		d.run = 0
	}
}

func (d *datagrams) sent(now time.Duration, size int) {
	if !d.waiting {
		d.waiting, d.quietSince, d.triedAt, d.large = true, now, now, false
	}
	d.large = d.large || size > safeFrame
}

// triesSecondEdgeBriefly reports whether a window has met one silent edge, and gives the next no longer before it tries a third. A quick
// link seldom loses a datagram, so the first has probably failed, perhaps with its whole site. Cellular fleets, whose repeats could overload edges, are slower.
func (r *Router) triesSecondEdgeBriefly() bool {
	const quickTrip = 40 * time.Millisecond
	p := &r.pace
	return r.datagrams.misses == 1 && p.backoff == 1 && p.strain == 0 && p.measured && p.mean < quickTrip && len(r.edges.order) > 2
}

// Hedge returns a third edge for a copy of the repeat that has just gone to the second, if the two may have been lost with the first's site.
// The gateway stays with the one that replies first. The cluster may log both copies, so this is for priority credentials, which are few.
func (r *Router) Hedge() (Path, bool) {
	if !r.path.Datagram || !r.triesSecondEdgeBriefly() {
		return Path{}, false
	}
	r.datagrams.hedge = r.edges.best(1, func(edge int) bool { return edge == r.edges.home })
	return Path{Edge: r.datagrams.hedge, Datagram: true}, true
}

func (r *Router) datagramOverdue(now time.Duration) {
	d := &r.datagrams
	switch {
	case d.waiting && now-d.triedAt >= r.pace.datagramBase():
		d.misses, d.shrunk = saturate(d.misses), windowSteps-max((windowSteps-d.shrunk)/2, 1)
		d.heldSince = 0 // a silence is no time in an edge's queue
		// One lost piece loses them all, so a link that is lossy or slow is better served by a stream.
		if d.misses >= lossyMisses && r.need.Largest > r.MaxFrame() {
			d.wholeUntil = now + needlessMemory
		}
		if d.hinted { // the silence bears the hint out, however new the ticket is
			d.ticket.Renew = min(d.ticket.Renew, now)
		}
	case now >= r.stallAt:
		r.stalled()
	default:
		return
	}
	if d.hedge != none {
		r.edges.failed(d.hedge)
	}
	r.edges.failed(r.edges.home)
	d.triedAt, d.held, d.better, d.hedge = now, false, none, none
	if r.datagramsFailing() && r.stream.up() {
		r.streamGained(now) // it is left from earlier, so no greeting will come
	}
}

// CutOff notes that an edge is out of touch with the replicas. The window moves as
// it does after silence, but no stream is dialled, since datagrams get through.
func (r *Router) CutOff() { r.datagrams.misses = 0 }

// Unreachable notes that a datagram could not be sent to an edge, or bounced. It
// reports whether to repeat at once, which is so only for the first few in a row.
func (r *Router) Unreachable(now time.Duration, edge int) bool {
	d := &r.datagrams
	if r.path != (Path{Edge: edge, Datagram: true}) || edge != r.edges.home || !d.waiting || d.misses >= maxMisses {
		return false
	}
	r.edges.failed(edge)
	d.misses, d.triedAt = d.misses+1, now
	return true
}

func (d *datagrams) timeHold(now time.Duration, reply Reply, sentAt time.Duration) {
	switch {
	case reply == Held && d.heldSince == 0:
		d.heldSince, d.heldSent = now, sentAt
	case reply == Answer && d.heldSince != 0 && now-d.heldSince > longestHold:
		d.lastHeld, d.heldSince = 0, 0
	case reply == Answer && d.heldSince != 0:
		d.lastHeld, d.heldSince = now-d.heldSince, 0
	case reply == Answer && sentAt > d.heldAt:
		d.lastHeld = 0
	}
}

// heldWait returns how long after Held a window is repeated. Only a slow link makes that more than mostHeldWait.
func (r *Router) heldWait() time.Duration {
	p := &r.pace
	return min(max(2*p.timeout(true), p.grown(leastHeldWait, maxBackedOff)), max(mostHeldWait, 2*p.datagramBase()))
}

// expectedUntil returns until when a held window is waited for without a repeat, or 0.
func (d *datagrams) expectedUntil() time.Duration {
	if d.heldSince == 0 {
		return 0
	}
	return d.heldSince + min(d.lastHeld*3/2, mostHeldWait)
}

// spansHandshake reports whether a round trip began before the handshake that gave the guess had ended, and is longer than that guess.
// The guess is then the newer and the lower, so the reply has more likely waited out a suspension of the device.
func (r *Router) spansHandshake(sentAt, trip time.Duration) bool {
	return !r.pace.measured && r.pace.mean != 0 && sentAt < r.stream.since && trip > r.pace.mean
}

func (r *Router) heardDatagram(now time.Duration, edge int, reply Reply, sentAt time.Duration) {
	d, trip := &r.datagrams, now-sentAt
	r.edges.answered(edge)
	switch {
	case reply == Answer && d.heldSince != 0 && sentAt < d.heldSent:
		return // to a repeat of an earlier window, so it says nothing of the one that is held
	case d.blocked, edge == r.edges.home:
	case reply == Pong && edge == d.scout:
		r.scouted(edge, trip)
		return
	case !d.waiting || sentAt < d.quietSince:
		return // from an edge that has been left
	}
	// After Held, an answer's time is the cluster's and says nothing of the link.
	if reply == Answer && sentAt >= d.heldAt || reply == Held || !r.pace.measured {
		backoff := r.pace.backoff
		if !r.spansHandshake(sentAt, trip) {
			r.pace.sample(trip)
		}
		if reply == Held {
			r.pace.backoff, d.heldAt, d.queued = backoff, now, true
		}
	}
	d.timeHold(now, reply, sentAt)
	if reply == Answer {
		d.answers, r.pace.backoff = d.answers+1, 0
		if d.large {
			d.largeMisses = 0
		}
	}
	r.weighLoss(now, reply)
	r.edges.home, d.hedge = edge, none
	d.waiting, d.held, d.misses, d.blocked, d.confirming, d.hinted = false, reply == Held, 0, false, false, false
}
