package route

import "time"

// In an outage dials are rare, and datagrams find the edges when they return. A gateway whose link has
// meanwhile begun to block datagrams would learn nothing. So it knocks: it opens a TCP connection and
// closes it, which costs an edge no handshake. If that works and datagrams still fail, it dials early.

// knockEvery is the least time between knocks, and half of the most.
const knockEvery = 5 * time.Second

// knocks end with the first that works, since a frozen edge or a load balancer would take them all.
type knocks struct {
	next   time.Duration
	dialAt time.Duration // for the early dial, or 0
	worked bool
	early  bool // the latest dial is that one
}

func (r *Router) knockAt() time.Duration {
	if d := &r.dialer; r.outage() && !d.knocks.worked && len(d.dials) == 0 && !r.stream.up() {
		return d.knocks.next
	}
	return Never
}

func (r *Router) knock(now time.Duration) (Action, int) {
	r.dialer.knocks.next = now + knockEvery + r.jitter(knockEvery)
	return Knock, r.edges.home
}

// Knocked notes that a knock has opened its connection.
func (r *Router) Knocked(now time.Duration) {
	if k := &r.dialer.knocks; r.outage() && !k.worked {
		k.worked, k.dialAt = true, now+maxSilentWait+r.pace.datagramBase()+r.jitter(maxSilentWait/2)
	}
}
