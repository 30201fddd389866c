package route

import "time"

const (
	// maxProbeWait is the longest wait between tries of datagrams that are blocked, or for a ticket.
	maxProbeWait = 10 * time.Minute

	// Another edge is pinged after every scoutAnswers answers and scoutEvery, so that
	// a fleet spreads back over edges that have returned. While the round trip is
	// above suspectTrip the first pings come sooner: the edge may be the cause.
	scoutAnswers = 256
	scoutEvery   = time.Minute
	suspectTrip  = 700 * time.Millisecond
)

func (r *Router) scouted(edge int, trip time.Duration) {
	d := &r.datagrams
	d.scout = none
	switch {
	case 2*trip+minSlack < r.pace.mean:
		r.edges.home, r.pace = edge, pacer{}
		r.pace.sample(trip)
		d.waiting = false
	case trip <= r.pace.mean+r.pace.deviation:
		d.better = edge
	}
}

// Confirm asks for some frame from an edge, although there may be nothing to send.
func (r *Router) Confirm(now time.Duration) { r.datagrams.confirming, r.datagrams.probeAt = true, now }

func (r *Router) probeAt() time.Duration {
	d := &r.datagrams
	if r.hasTicket() && (d.blocked && r.stream.up() || d.confirming && r.path.Datagram) {
		return d.probeAt
	}
	return Never
}

// Probe reports whether to send a ping as a datagram now: to see whether
// datagrams get through, or whether another edge is as good.
func (r *Router) Probe(now time.Duration) (Path, bool) {
	d, e := &r.datagrams, &r.edges
	edge := e.home
	switch {
	case now < r.probeAt():
		if !r.scoutDue(now) {
			return Path{}, false
		}
		edge = (e.home + 1 + int(r.random()%uint64(len(e.order)-1))) % len(e.order)
		d.scout, d.scouts, d.scoutedAt, d.answers = edge, d.scouts+1, now, 0
	case r.stream.up():
		if d.probes > 1 { // only the stream's edge may lack them
			edge = int(e.order[int(r.random()%uint64(len(e.order)))])
		}
		d.probes, d.probeAt = saturate(d.probes), now+r.probeWait(d.probes)
	default:
		if d.waiting {
			r.Overdue(now)
		}
		d.sent(now, 0)
		edge, d.probeAt = e.home, now+r.pace.timeout(true)
	}
	return Path{Edge: edge, Datagram: true}, true
}

func (r *Router) scoutDue(now time.Duration) bool {
	d := &r.datagrams
	if !r.path.Datagram || d.waiting && d.misses > 0 || len(r.edges.order) == 1 {
		return false
	}
	return d.answers >= scoutAnswers && now-d.scoutedAt >= scoutEvery ||
		r.pace.mean > suspectTrip && d.scouts < 4 && d.answers >= 1<<(2*d.scouts)
}

func (r *Router) askAt() time.Duration {
	if s := &r.stream; s.up() && s.tickets && r.datagrams.enabled {
		return max(s.askAt, min(r.datagrams.ticket.Renew, r.datagrams.ticket.End))
	}
	return Never
}

// AskTicket reports whether to ask for a ticket on the stream now.
func (r *Router) AskTicket(now time.Duration) (Path, bool) {
	s := &r.stream
	if now < r.askAt() {
		return Path{}, false
	}
	s.asks, s.askAt = saturate(s.asks), now+r.probeWait(s.asks)
	return Path{Edge: s.edge}, true
}

// probeWait is the wait after a probe, or a request for a ticket, that follows so many in vain.
func (r *Router) probeWait(vain uint8) time.Duration {
	if r.pace.mean > slowTrip {
		vain -= min(vain, slowRepeats)
	}
	return min(r.pace.datagramBase()<<vain, maxProbeWait)
}
