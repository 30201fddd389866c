package route

import "time"

// TurnedAway is Disconnected for a dial that an edge had no time for. If one edge is that busy the others
// probably are, so none is dialled for one to two times maxRedial. Datagrams and other dials go on.
func (r *Router) TurnedAway(now time.Duration, edge int) {
	r.Disconnected(now, edge)
	r.dialer.next = max(r.dialer.next, now+maxRedial+r.jitter(maxRedial))
}

// FallsBack reports that a dial is wanted only because datagrams go unanswered, and should say so.
// An edge that is dropping datagrams then turns it away. Since they may be blocked as well, a gateway
// does not say so again in the same silence, nor if it has waited out lossyPatience.
// The early dial after a knock always says so, since a whole fleet may be making one.
func (r *Router) FallsBack() bool {
	d := &r.datagrams
	otherNeed := d.hinted || r.now >= d.ticket.Renew || r.now < d.bulkUntil
	waited := r.dialer.failures > 0 || r.now < d.lossyUntil
	return r.triesByDatagram() && r.datagramsFailing() && !otherNeed && (!waited || r.dialer.knocks.early)
}
