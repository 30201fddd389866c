package route

import (
	"cmp"
	"time"
)

const (
	minRedial = 50 * time.Millisecond
	maxRedial = 5 * time.Second
	// dialTimeout bounds a dial. It doubles while dials time out, to suit a very slow link.
	dialTimeout = 10 * time.Second
	// While a dial leaves some edge free to be tried, it has patientDial. Giving up a
	// handshake that is only slow wastes it, and makes a busy edge busier.
	patientDial = 30 * time.Second
	// handshakeTrips is the number of round trips from a dial to the greeting.
	handshakeTrips = 3
	// minGreetingWait is the least wait for a greeting on an open connection.
	// It doubles while greetings fail to come, to suit a busy edge.
	minGreetingWait = 600 * time.Millisecond
	// A handshake that took over maxHandshakeShare times as long as its last
	// step was waiting at the edge, and not for the link.
	maxHandshakeShare = 4 * handshakeTrips
	// A dial that is slow is joined by one to another edge, up to maxDials. Unless
	// an edge has just gone silent, that takes leastRace: in a storm, all are slow.
	maxDials  = 3
	leastRace = 1500 * time.Millisecond
)

// A gateway that has a stream, or a ticket, waits this long after each edge that does not greet.
var refusalWaits = [...]time.Duration{minRedial, 10 * time.Second, 30 * time.Second, time.Minute}

// A dial is a connection that is not the stream: one that awaits its greeting,
// or that the host has yet to hang up.
type dial struct {
	edge     int
	began    time.Duration
	opened   time.Duration // when the handshake ended, or Never
	until    time.Duration
	waited   time.Duration // its handshake's time, once its edge has said to wait; see waiting.go
	unwanted bool
}

// handshake returns how long the link took over the dial, given the time of the edge's first frame.
func (x *dial) handshake(now time.Duration) time.Duration {
	switch {
	case x.waited != 0:
		return x.waited
	case x.opened == Never:
		return now - x.began
	}
	return min(now-x.began, maxHandshakeShare*(now-x.opened))
}

type dialer struct {
	dials []dial        // oldest first; nil nearly always
	next  time.Duration // no dial starts before this
	// outageNext takes its place, if it is later, during an outage.
	outageNext time.Duration
	// relaxed says that next was put off because datagrams were trying the edges.
	relaxed bool
	knocks  knocks

	// Each sort of failure lengthens only its own next wait.
	failures      uint8 // connections in a row that were of no use
	refusals      uint8 // since the last answer
	raced         uint8 // dials started beside others, since the last greeting
	slowDials     uint8 // since the last greeting
	lostGreetings uint8
	silences      uint8 // paths given up since the last answer
	slowUploads   uint8 // large windows given up, since one went quickly
	needless      uint8 // dials beside a stream that proved as good
	needlessUntil time.Duration
}

func (d *dialer) find(edge int) int {
	for i := range d.dials {
		if d.dials[i].edge == edge {
			return i
		}
	}
	return none
}

func (d *dialer) remove(i int) {
	d.dials = append(d.dials[:i], d.dials[i+1:]...)
	if len(d.dials) == 0 {
		d.dials = nil
	}
}

// An Action is what the host must do about a connection.
type Action uint8

// The actions. After HangUp or Release the host reports nothing more from that connection.
const (
	Stay    Action = iota
	Dial           // the edge has no other connection
	HangUp         // the edge has not answered in time
	Release        // the connection is not needed
	Knock          // see knock.go; a host that cannot does nothing
)

// Link returns the next thing to do about a connection, and its edge. The host
// calls it until it says Stay.
func (r *Router) Link(now time.Duration) (Action, int) {
	s, d := &r.stream, &r.dialer
	wanted := now >= r.streamWantedAt()
	for i, x := range d.dials {
		switch {
		case x.unwanted || !wanted:
			d.remove(i)
			if len(d.dials) == 0 { // the next dial was put off to give this one its time
				d.next = min(d.next, now+maxRedial)
			}
			return Release, x.edge
		case now < x.until:
			continue
		case x.waited != 0:
		case x.opened == Never:
			d.slowDials = saturate(d.slowDials)
		default:
			d.lostGreetings = saturate(d.lostGreetings)
		}
		d.remove(i)
		r.redial(now, x.edge)
		return HangUp, x.edge
	}
	if edge := s.edge; now >= r.deadAt() || len(r.edges.order) == 1 && s.up() && !r.path.Datagram && now >= r.stallAt && !s.uploading() {
		r.giveUpStream(now)
		r.Disconnected(now, edge)
		return HangUp, edge
	} else if now >= r.releaseAt() {
		r.dropStream()
		return Release, edge
	}
	if now < r.dialAt() && now >= r.knockAt() {
		return r.knock(now)
	}
	if now < r.dialAt() {
		return Stay, 0
	}
	if count, oldest := d.waiting(); count >= maxWaiting || r.freeEdges() == 0 {
		edge := d.dials[oldest].edge // even its own address may lead to another edge next time
		d.remove(oldest)
		return Release, edge
	}
	if len(d.dials) == maxDials {
		edge := d.dials[maxDials-1].edge // the newest has come least far
		d.remove(maxDials - 1)
		r.edges.failed(edge)
		return HangUp, edge
	}
	return Dial, r.startDial(now)
}

func (r *Router) startDial(now time.Duration) int {
	d := &r.dialer
	edge := r.edges.best(0, func(edge int) bool { return edge == r.stream.edge || d.find(edge) != none })
	if len(d.dials) > 0 {
		d.raced = saturate(d.raced)
	}
	handshake := 2*r.pace.base() + r.pace.mean
	timeout := min(max(doubled(dialTimeout, d.slowDials), 2*handshake), doubled(dialTimeout, maxDoublings))
	if r.outage() {
		timeout = max(dialTimeout, min(timeout, 2*handshake))
		d.outageNext = now + timeout
	} else if r.hasSpareEdge() {
		timeout = max(timeout, patientDial)
	}
	d.dials = append(d.dials, dial{edge: edge, began: now, opened: Never, until: now + timeout})
	d.knocks.early, d.knocks.dialAt, d.knocks.next = d.knocks.dialAt != 0, 0, now+knockEvery
	race := handshake
	if !r.stream.up() && d.silences == 0 {
		race = max(2*handshake, leastRace)
	}
	race <<= min(d.raced, 5)
	d.next = now + race + r.jitter(race/4)
	return edge
}

// outage reports that dials fail as datagrams do, which are therefore not merely blocked. Datagrams will
// find the edges when they return, and a fleet's handshakes would then be in the way. So dials are rare and brief.
func (r *Router) outage() bool {
	return r.dialer.failures >= maxDials && r.triesByDatagram() && r.datagramsFailing()
}

// hasSpareEdge reports whether one more dial would still leave an edge without a connection.
func (r *Router) hasSpareEdge() bool { return r.freeEdges() > 1 }

func (r *Router) freeEdges() int {
	free := len(r.edges.order) - len(r.dialer.dials)
	if r.stream.up() {
		free--
	}
	return free
}

// dialAt returns when to start a dial.
func (r *Router) dialAt() time.Duration {
	if waiting, _ := r.dialer.waiting(); r.freeEdges() == 0 && (waiting == 0 || waiting < len(r.dialer.dials)) {
		return Never
	}
	at := max(r.dialer.next, r.streamWantedAt())
	if r.outage() {
		at = max(at, min(r.dialer.outageNext, cmp.Or(r.dialer.knocks.dialAt, Never)))
	}
	if r.stream.up() {
		at = max(at, r.doubtAt())
	}
	return at
}

// releaseAt returns when to hang up a stream that datagrams have replaced.
func (r *Router) releaseAt() time.Duration {
	s := &r.stream
	if !s.up() || r.now >= r.streamWantedAt() || r.need.Awaiting && !r.path.Datagram {
		return Never
	}
	return max(s.usedAt+r.pace.base(), r.datagrams.keepUntil)
}

func (r *Router) linkAt() time.Duration {
	at := min(r.dialAt(), r.deadAt(), r.releaseAt(), r.knockAt())
	if d := &r.datagrams; r.stream.up() && d.bulkUntil > r.now {
		at = min(at, d.keepUntil)
	}
	for _, x := range r.dialer.dials {
		at = min(at, x.until)
	}
	return at
}

// Opened notes that a dial has succeeded. The greeting is then one round trip
// away, and the dial took at least two.
func (r *Router) Opened(now time.Duration, edge int) {
	d := &r.dialer
	i := d.find(edge)
	if i == none || d.dials[i].waited != 0 {
		return
	}
	x := &d.dials[i]
	beyondLeast := max(0, now-x.began-minGreetingWait)
	wait := min(doubled(minGreetingWait, d.lostGreetings)+beyondLeast, maxTrip)
	x.opened = now
	if r.freeEdges() == 0 {
		x.until = now + wait
	} else { // the work is done, so it is kept while another edge is tried
		x.until, d.next = max(x.until, now+wait), now+max(wait/2, leastRace)
	}
}

// Dialling reports whether a connection awaits its greeting.
func (r *Router) Dialling(edge int) bool {
	i := r.dialer.find(edge)
	return i != none && !r.dialer.dials[i].unwanted
}

// Uses reports whether a path is the stream, or a datagram path with a ticket.
func (r *Router) Uses(p Path) bool {
	return p.Datagram && r.datagrams.ticket.End != 0 || !p.Datagram && p.Edge == r.stream.edge
}

// Greeted takes the greeting of an edge that is being dialled, and reports
// whether its connection has become the stream. It does so unless there is a
// stream that is no longer in doubt, and is not much slower.
func (r *Router) Greeted(now time.Duration, edge int, givesTickets bool) bool {
	s, d := &r.stream, &r.dialer
	i := d.find(edge)
	trip := d.dials[i].handshake(now) / handshakeTrips
	for i := range d.dials {
		d.dials[i].unwanted = true
	}
	d.raced, d.slowDials, d.lostGreetings, d.refusals, d.next = 0, 0, 0, 0, now
	if s.up() {
		if s.unponged != 0 {
			s.pingTrip = now - s.unponged
		}
		switch {
		case now >= r.doubtAt():
			r.giveUpStream(now)
		case s.uploading() || s.pingTrip < 2*trip+minSlack:
			if now > d.needlessUntil {
				d.needless = 0
			}
			d.needless, d.needlessUntil = saturate(d.needless), now+needlessMemory
			return false
		default:
			r.pace = pacer{}
		}
		r.edges.failed(s.edge)
		d.dials[i].edge = s.edge
		r.dropStream()
	} else {
		d.remove(i)
	}
	r.pace.guess(trip)
	*s = stream{edge: edge, since: now, quietSince: now, tickets: givesTickets}
	r.edges.home = edge
	r.streamGained(now)
	return true
}

// Disconnected notes that a connection or a dial has failed.
func (r *Router) Disconnected(now time.Duration, edge int) {
	s, d := &r.stream, &r.dialer
	switch i := d.find(edge); {
	case i != none && d.dials[i].unwanted:
		d.remove(i)
		return
	case i != none && d.dials[i].opened != Never && d.dials[i].waited == 0 && (s.up() || r.triesByDatagram()):
		d.remove(i)
		r.refused(now, edge)
		return
	case i != none:
		d.remove(i)
	case edge != s.edge:
		return
	default:
		if now-s.since > maxRedial {
			d.failures = 0
		}
		r.dropStream()
	}
	r.redial(now, edge)
}

// redial sets the time of the next dial after a failure.
func (r *Router) redial(now time.Duration, edge int) {
	d := &r.dialer
	r.edges.failed(edge)
	wait := min(minRedial<<min(d.failures, 10), maxRedial)
	at := now + wait/4 + r.jitter(wait*3/4)
	d.failures = saturate(d.failures)
	d.outageNext = now + maxRefusalWait/4 + r.jitter(maxRefusalWait)
	if len(d.dials) > 0 {
		at = min(at, max(d.next, now+wait/4))
	}
	d.next = at
}

func (r *Router) dropStream() {
	r.stream = stream{edge: none}
	if !r.path.Datagram {
		r.path.Edge, r.stallAt = none, Never
	}
}
