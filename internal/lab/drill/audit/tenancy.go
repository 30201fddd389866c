package audit

import "time"

// Tenancy follows one device's latest session from the messages on its link, to tell whether the
// cluster ended it too soon. It uses the device's own clock, and nothing that the table says of
// its leases. A request cannot run before it is first sent, so a session is active for at least
// a lease from then.
type Tenancy struct {
	nonce    [16]byte
	session  uint64 // 0 until it is granted
	over     bool   // the device has closed it, or has been told of its end
	offered  bool   // some copy of the registration was willing to yield
	yielded  bool   // and the cluster took that offer, so the session has no right to its slot
	activeAt time.Duration
	sent     uint64            // the highest request number
	sentAt   [16]time.Duration // when each of the last requests was first sent
}

// Registering notes that a registration was sent. A new nonce gives up the session before it.
func (t *Tenancy) Registering(now time.Duration, nonce [16]byte, mayYield bool) {
	if nonce != t.nonce {
		*t = Tenancy{nonce: nonce, activeAt: now}
	}
	t.offered = t.offered || mayYield
}

// Sending notes that requests up to a number were sent.
func (t *Tenancy) Sending(now time.Duration, last uint64) {
	for ; t.sent < last; t.sent++ {
		t.sentAt[(t.sent+1)%uint64(len(t.sentAt))] = now
	}
}

// Closing notes that a close was sent.
func (t *Tenancy) Closing(session uint64) { t.over = t.over || session == t.session }

// Granted notes that a registration has a session, which is leased or else has
// yielded. It reports whether that is allowed: a session yields only if its
// device offered that, and every answer about it must say the same.
func (t *Tenancy) Granted(nonce [16]byte, session uint64, yielded bool) (allowed bool) {
	if nonce == t.nonce && t.session == 0 {
		t.session, t.yielded = session, yielded && t.offered
	}
	return session != t.session || yielded == t.yielded
}

// Ran notes that a request was acknowledged.
func (t *Tenancy) Ran(session, request uint64) {
	if n := uint64(len(t.sentAt)); session == t.session && t.sent-request < n {
		t.activeAt = max(t.activeAt, t.sentAt[request%n])
	}
}

// Ended notes that a session, named by its number or its nonce, is said to be gone. If the device
// still held a lease on it, lost is true and idle is the longest that it can have gone without activity.
func (t *Tenancy) Ended(now time.Duration, session uint64, nonce [16]byte) (idle time.Duration, lost bool) {
	if t.over || t.yielded || t.session == 0 || session != t.session && nonce != t.nonce {
		return 0, false
	}
	t.over = true
	return now - t.activeAt, true
}

// WasActive reports whether a session that was idle for so long had a right to its slot.
// It allows a hundredth for clocks that run at different rates.
func WasActive(idle, lease time.Duration) bool { return idle < lease-lease/100 }
