package gateway

import "time"

// A cluster that has gone back in time cannot tell a new write from the repeat of one that ran in the history
// that it has lost. A client that wrote on the strength of a voucher learns of the loss only afterwards. It sends
// such writes again if it has two proofs that the lost history never got them, and otherwise reports them as unknown:
//
//   - By the client's own clock, they were first sent after the new history had begun.
//   - No copy is unaccounted for. Otherwise the old cluster, which may still be running, could have taken one.
//
// Neither is enough alone: a paused machine's clock stands still, and a network can deliver one datagram twice.

// An alibi is what is known of where a registration's frames went.
type alibi struct {
	began   time.Duration // none was sent before
	fresh   bool          // none of its writes was ever sent under another nonce, or before a reboot
	missing int32         // frames that no edge has said that it turned away
	dropped uint32        // copies of writes: see Core.dropped
	blind   bool          // it was repeated while some were missing
	waited  bool          // see TurnedBack
}

func (a *alibi) isYoungerThan(now, age time.Duration) bool {
	return a.fresh && now-a.began < age-age/64 // the two clocks may run at different rates
}

// clearsAtRefusal is for a cluster that answers that it has been refusing such registrations for so long.
func (a *alibi) clearsAtRefusal(now, refusedFor time.Duration) bool {
	return !a.blind && a.isYoungerThan(now, refusedFor)
}

// clearsAtGreeting is for a greeting from another cluster's edge, which has been running for so long.
func (a *alibi) clearsAtGreeting(now, uptime time.Duration) bool {
	return a.missing == 0 && a.isYoungerThan(now, uptime)
}

// A handshake is given so many round trips, and handshakeSlack more, before a hinted registration is repeated.
const (
	handshakeTrips = 4
	handshakeSlack = 250 * time.Millisecond
	// A hint that took longer than slowestTrip was held up on its way, and says nothing of the link.
	slowestTrip = time.Second
)

// TurnedBack reports, once for a datagram, that an edge did not take the Submit or piece of one that was sent at sentAt.
// hint says that the edge could not read its ticket.
func (c *Core) TurnedBack(now, sentAt time.Duration, hint bool) {
	v := &c.visit
	if sentAt < v.alibi.began || v.alibi.missing == 0 {
		return
	}
	// The handshake may show another cluster, and a repeat that was on its way by then would be missing.
	if v.alibi.missing--; hint && v.alibi.missing == 0 && !v.alibi.waited && !v.paused && c.state.Session == 0 && c.state.Numbered > 0 {
		v.alibi.waited, v.trustUntil = true, 0
		v.retry(now + handshakeTrips*min(now-sentAt, max(slowestTrip, 2*c.route.Trip())) + handshakeSlack)
	}
}

// loseHistory ends an attempt that belongs to a history which the cluster no longer has.
// If the alibi clears its writes, they go back in the queue.
func (c *Core) loseHistory(cleared bool) {
	if a := &c.state.Attempt; cleared && a.Session == 0 {
		for i := range a.Numbered {
			c.queue.at(i).request = request{}
		}
		a.Numbered = 0
	}
	c.giveUp()
}
