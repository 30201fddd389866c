package hub

import (
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// compareEvery spares most calls of Lock a system call. What the fastest slew adds meanwhile is less than a message's delay.
const compareEvery = 100 * time.Microsecond

// realTime is what the core's clock, which is slewed and stands still in a suspend, is compared with.
type realTime struct {
	clock    steady.Clock
	compared int64 // by the wall clock, which a suspend moves too
}

// now returns the core's time, and keeps its count of the cluster's clock true. The core is locked.
func (h *Hub) now() time.Duration {
	now, wall := started.Elapsed(), time.Now().UnixNano()
	if time.Duration(wall-h.real.compared).Abs() >= compareEvery {
		// After a pause between the two readings this call still gets the real time, and the next one compares again.
		h.real.compared = wall
		h.Core.Uplink.Correct(h.real.clock.Now() - now)
	}
	return now
}

// Date returns the cluster's date, and whether the edge has heard it. It needs no lock.
func (h *Hub) Date() (time.Time, bool) {
	origin := h.dateOrigin.Load()
	return time.UnixMilli(int64(origin)).Add(started.Elapsed()), origin != 0
}

// CertificateTime is for tls.Config.Time. It is this machine's own only until the edge has
// heard the cluster's date, and until then the core admits nobody.
func (h *Hub) CertificateTime() time.Time {
	if date, known := h.Date(); known {
		return date
	}
	return time.Now()
}
