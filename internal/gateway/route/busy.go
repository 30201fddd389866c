package route

import "time"

// TurnedAway is Disconnected for a dial that an edge had no time for. If one edge is that busy the others
// probably are, so none is dialled for one to two times maxRedial. Datagrams and other dials go on.
func (r *Router) TurnedAway(now time.Duration, edge int) {
	r.Disconnected(now, edge)
	r.dialer.next = max(r.dialer.next, now+maxRedial+r.jitter(maxRedial))
}
