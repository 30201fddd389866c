package uplink

import "time"

// A queue in the machine's network interface delays the tests of every path that leaves the machine. A slow replica,
// a long way or a lost segment delays only some. So the least delay of any of those tests is taken for the interface's.
type delays struct {
	away  uint64        // a bit for each replica that is on another machine
	least time.Duration // since the last TakeDelay
	known bool          // a test has been answered since then
}

// SetAway says whether the link to a replica leaves the machine.
func (u *Uplink) SetAway(replica int, away bool) {
	if u.delays.away &^= 1 << replica; away {
		u.delays.away |= 1 << replica
	}
}

// answered takes the answer to a link's test, before the link does.
func (d *delays) answered(now time.Duration, replica int, l *pathLink) {
	if d.away&(1<<replica) == 0 || !l.awaiting || l.quickest == 0 {
		return
	}
	if delay := max(now-l.sentAt-l.quickest, 0); !d.known || delay < d.least {
		d.least, d.known = delay, true
	}
}

// TakeDelay returns the least by which a test that left the machine was slower than the quickest on its link.
// It reports whether any has been answered since the last call.
func (u *Uplink) TakeDelay() (delay time.Duration, known bool) {
	delay, known, u.delays.known = u.delays.least, u.delays.known, false
	return delay, known
}
