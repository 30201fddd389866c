// Package route decides, without I/O, which way a gateway's requests go: to which
// edge, on a TLS stream or in datagrams, and when to repeat, probe, dial and hang
// up. It knows nothing of sessions, so no promise depends on it.
//
// One rule keeps it from multiplying an overload: only silence moves a window.
// An edge that says anything at all keeps its gateway, however slow the cluster
// behind it is, and all edges and both transports share one back-off.
package route

import (
	"math"
	"time"
)

// Never is the time of what will not happen unprompted.
const Never = time.Duration(math.MaxInt64)

// An edge that speaks but answers no request is left after one to two times
// leastStall, which doubles with each such move. It is long because the edges of
// a cluster that has no primary all behave so.
const leastStall = 30 * time.Second

// A Path is a way to an edge.
type Path struct {
	Edge     int // its index among the client's addresses
	Datagram bool
}

const none = -1

// A Need is what the gateway has to send.
type Need struct {
	Awaiting bool // a request is unanswered
	Bytes    int  // of the writes in flight
	Largest  int  // the frame for the largest of those alone; if there is none, for the next write
	Bulk     bool // what is queued would go better on a stream
}

// Memory is what is worth keeping through a reboot. The zero value is no knowledge.
type Memory struct {
	Trip    time.Duration
	Edge    int  // the last good one, plus 1
	Blocked bool // datagrams were not getting through
}

// A Router is one gateway's picture of its ways to the cluster.
type Router struct {
	random func() uint64
	edges  edges
	pace   pacer
	need   Need
	now    time.Duration // of the last Update
	path   Path          // where the window is

	stream    stream
	dialer    dialer
	datagrams datagrams

	stallAt     time.Duration // when to give up an edge that answers no request, or Never
	awaitedFrom time.Duration // when stallAt was set
	stalls      uint8

	corrected bool // see Correct
}

// Init prepares a router for so many edges. With tickets set, it asks for the
// tickets that datagrams need.
func (r *Router) Init(edges int, tickets bool, m Memory, random func() uint64) {
	*r = Router{random: random, edges: newEdges(edges, m.Edge-1, random), path: Path{Edge: none}, stallAt: Never}
	r.stream.edge, r.datagrams = none, datagrams{enabled: tickets, blocked: m.Blocked, ticketAt: -leastRenewal, idleSince: Never, hedge: none, scout: none, better: none}
	if m.Trip > 0 {
		r.pace.guess(m.Trip)
	}
}

// Memory returns what to give Init after a reboot.
func (r *Router) Memory() Memory {
	return Memory{Trip: r.pace.mean, Edge: r.edges.home + 1, Blocked: r.datagrams.blocked}
}

// Advance takes the time, on which it depends what fits a datagram.
func (r *Router) Advance(now time.Duration) { r.now = now }

// Update takes what the gateway now has to send.
func (r *Router) Update(now time.Duration, need Need) {
	r.now, r.need = now, need
	if now >= r.datagrams.lossyUntil {
		r.pace.strain = 0
	}
	if !need.Awaiting {
		r.stallAt, r.stream.largeAt, r.datagrams.queued = Never, 0, false
		r.datagrams.idleSince = min(r.datagrams.idleSince, now)
	}
	if need.Bulk || r.hasTicket() && !r.fits() {
		r.datagrams.preferStream(now)
	}
	r.hastenDial(now)
}

// Connected reports whether there is a way to try: a greeted stream, or a ticket.
func (r *Router) Connected() bool { return r.stream.up() || r.hasTicket() }

// Pick returns the path for requests, if there is one. If it has moved, whatever
// is unanswered must be sent again.
func (r *Router) Pick() (path Path, moved, ok bool) {
	s, d := &r.stream, &r.datagrams
	if d.better != none && !r.need.Awaiting {
		r.edges.home, d.better = d.better, none
	}
	byDatagram := r.hasTicket() && r.fits()
	// A small repeat may as well move. A large window is more likely queued than lost.
	holdsWindow := r.need.Awaiting && r.path == Path{Edge: s.edge} && (r.pace.backoff == 0 || r.need.Bytes > r.MaxFrame())
	switch {
	case s.up() && (!byDatagram || d.blocked || (holdsWindow || r.now < d.bulkUntil && !r.Draining()) && r.now < r.doubtAt()):
		path = Path{Edge: s.edge}
	case byDatagram:
		path = Path{Edge: r.edges.home, Datagram: true}
	default:
		path = Path{Edge: none}
	}
	moved, r.path = path != r.path, path
	return path, moved, path.Edge != none
}

// Draining reports that the window is to move to the stream once it has been answered, so
// nothing should be added to it. An edge has it queued, and a copy would be logged too.
func (r *Router) Draining() bool {
	d := &r.datagrams
	return r.path.Datagram && d.queued && d.misses == 0 && r.stream.up() && r.now < d.bulkUntil
}

// HasPath reports whether the last pick still stands.
func (r *Router) HasPath() bool { return r.path.Edge != none }

// Sent notes a frame that went on the picked path and will be answered.
// inFlight is what Need.Bytes is with it.
func (r *Router) Sent(now time.Duration, size, writes, inFlight int) {
	r.need.Bytes = inFlight
	if r.stallAt == Never {
		stall := doubled(leastStall, r.stalls)
		r.stallAt, r.awaitedFrom = now+stall+r.jitter(stall), now
	}
	r.countRun(now, writes)
	if r.path.Datagram {
		r.datagrams.sent(now, size)
	} else {
		r.sentOnStream(now)
	}
}

// RepeatAt returns when to repeat a request that was last sent at a given time.
func (r *Router) RepeatAt(sentAt time.Duration) time.Duration {
	s, d := &r.stream, &r.datagrams
	switch {
	case r.path.Edge == none:
		return Never
	case r.path.Datagram && d.held && sentAt <= d.heldAt:
		return max(d.heldAt+r.heldWait(), d.expectedUntil())
	case r.path.Datagram && r.triesSecondEdgeBriefly():
		return sentAt + r.pace.datagramBase()
	case r.path.Datagram:
		return sentAt + max(r.pace.timeout(true), d.silentWait())
	case r.need.Bytes > smallWindow && s.uploading():
		return Never // a second copy would only queue behind the first
	case r.need.Bytes > smallWindow:
		sentAt = max(sentAt, s.uploadedAt)
	}
	return sentAt + r.pace.timeout(false) + time.Duration(r.need.Bytes)*byteTime
}

// Overdue notes that RepeatAt has come, and may move the window.
func (r *Router) Overdue(now time.Duration) {
	r.corrected = false
	r.pace.timedOut(uint8(r.random()))
	if r.path.Datagram {
		r.datagramOverdue(now)
	}
}

// Correct notes that an edge refused a datagram for its time or mark, and reports
// whether to repeat at once. That is so once for each timeout: the rest of the window
// gets the same reply, and a refusal that persists is no better than silence.
func (r *Router) Correct(edge int) bool {
	if r.corrected || r.path != (Path{Edge: edge, Datagram: true}) {
		return false
	}
	r.corrected = true
	return true
}

// A Reply is a kind of frame from an edge.
type Reply uint8

// The replies.
const (
	Answer Reply = iota + 1 // the cluster's answer to a request
	Pong
	Held // the edge has the request, and awaits the primary
)

// Heard takes a frame. sentAt is when what it answers was sent: of a stream's
// frames, only a Pong has one.
func (r *Router) Heard(now time.Duration, from Path, reply Reply, sentAt time.Duration) {
	r.corrected = false
	if from.Datagram {
		r.heardDatagram(now, from.Edge, reply, sentAt)
	} else {
		r.heardStream(now, reply, sentAt)
	}
	if reply == Answer {
		r.stallAt, r.stalls, r.dialer.silences, r.pace.stale = Never, 0, 0, false
		r.dialer.served(now)
	}
}

// Sample takes the round trip of a request that was sent only once. Datagrams need none.
func (r *Router) Sample(trip time.Duration) {
	if !r.path.Datagram {
		r.pace.sample(trip)
	}
}

// Struck reports, once, that an edge has failed since it last answered.
func (r *Router) Struck(edge int) bool { return r.edges.takeNews(edge) }

// Trip returns the mean round trip.
func (r *Router) Trip() time.Duration { return r.pace.mean }

// LinkUp notes that the network is back, so that every stream and dial is dead.
func (r *Router) LinkUp(now time.Duration) {
	r.stream, r.dialer, r.path = stream{edge: none}, dialer{next: now}, Path{Edge: none}
	r.pace.backoff, r.pace.strain, r.stallAt = 0, 0, Never
	d := &r.datagrams
	d.waiting, d.misses, d.probes, d.probeAt, d.shrunk, d.lossyUntil = false, 0, 0, now, 0, 0
}

// Deadline returns when Link or a probe is next due.
func (r *Router) Deadline() time.Duration {
	// What was sent since Link was called can make a dial due at once.
	return min(max(r.linkAt(), r.now+time.Microsecond), r.pingAt(), r.askAt(), r.probeAt())
}

// stalled gives up on the edge that holds the window.
func (r *Router) stalled() { r.stallAt, r.stalls = Never, saturate(r.stalls) }

// jitter returns a random duration below d.
func (r *Router) jitter(d time.Duration) time.Duration {
	return time.Duration(r.random() % uint64(max(d, 1)))
}

const maxDoublings = 3

func doubled(d time.Duration, times uint8) time.Duration { return d << min(times, maxDoublings) }

// saturate adds one to a count that nothing tells apart beyond 20.
func saturate(n uint8) uint8 { return min(n+1, 20) }
