package route

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// An edge that does not hear the cluster keeps a new connection waiting, and greets it
// as soon as it does. So a gateway learns of the end of an outage at once, however long
// it has backed off. It tries other edges only in case this one alone is cut off.
const (
	// maxWaiting is how many such connections a gateway keeps.
	maxWaiting = maxDials - 1
	// waitingPatience is the silence after which one counts as dead.
	waitingPatience = 3 * wire.WaitRepeat
	maxRefusalWait  = time.Minute
)

// Waiting notes an edge's word that it will greet this dial when it can.
func (r *Router) Waiting(now time.Duration, edge int) {
	d := &r.dialer
	i := d.find(edge)
	if i == none || d.dials[i].unwanted {
		return
	}
	x := &d.dials[i]
	x.until = now + waitingPatience + r.pace.base()
	if x.waited == 0 {
		x.waited, d.raced = max(x.handshake(now), 1), 0
		r.refused(now, edge)
	}
}

// refused sets the time of the next dial, after an edge has finished a handshake and not
// greeted. If other edges do the same, dials only add to their load.
func (r *Router) refused(now time.Duration, edge int) {
	d := &r.dialer
	r.edges.failed(edge)
	wait := min(minRedial<<(2*min(d.refusals, 6)), maxRefusalWait)
	switch {
	case r.stream.up():
		wait = refusalWaits[min(int(d.refusals), len(refusalWaits)-1)]
	case r.triesByDatagram():
		d.refusals, d.relaxed = max(d.refusals, 2), true
		wait = refusalWaits[min(int(d.refusals), len(refusalWaits)-1)]
	}
	d.refusals, d.next = saturate(d.refusals), now+wait/4+r.jitter(wait*5/4)
}

// hastenDial brings forward a dial that was put off for datagrams, once they can no longer carry the window.
func (r *Router) hastenDial(now time.Duration) {
	if d := &r.dialer; d.relaxed && !r.stream.up() && !r.triesByDatagram() {
		d.relaxed, d.next = false, min(d.next, now+r.jitter(leastRace))
	}
}

// triesByDatagram reports whether datagrams are trying the edges already.
func (r *Router) triesByDatagram() bool { return r.hasTicket() && r.fits() && !r.datagrams.blocked }

// waiting returns how many dials wait, and the index of the oldest.
func (d *dialer) waiting() (count, oldest int) {
	for i := len(d.dials) - 1; i >= 0; i-- {
		if d.dials[i].waited != 0 {
			count, oldest = count+1, i
		}
	}
	return count, oldest
}

// served ends the back-off of an outage, now that the cluster is known to be back.
func (d *dialer) served(now time.Duration) {
	d.outageNext, d.failures, d.relaxed, d.knocks = 0, 0, false, knocks{}
	if d.refusals == 0 {
		return
	}
	d.refusals, d.next = 0, now
	for i := range d.dials {
		d.dials[i].unwanted = d.dials[i].unwanted || d.dials[i].waited != 0
	}
}
