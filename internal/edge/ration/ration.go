// Package ration keeps an edge's datagram replies within what its network interface carries, without I/O.
//
// Gateways repeat what is unanswered, so an edge that replied to every datagram would offer a full interface ever more.
// The streams between the servers share that interface. They would lose as large a share of their packets, and stop.
//
// A [Gauge] therefore estimates how many replies leave the streams their room, and a [Pacer] sends no more.
// A [Ration] then admits only as many requests as can be answered, and the edge ignores the rest.
// If it kept a request that it could not acknowledge, the gateway would send that to another edge, and both copies would be logged and answered.
package ration

import (
	"sync/atomic"
	"time"
)

const (
	// The replies of mostSaved can be saved up for a burst of requests, whose answers then wait their turn.
	mostSaved = 250 * time.Millisecond
	// The replies of mostOwed can be owed. A gateway that has been ignored for halfAge may borrow half of that,
	// and an older one more. So the oldest go first.
	mostOwed = 200 * time.Millisecond
	halfAge  = 4 * time.Second
	// Answers come in lumps, so those of standingQueue should wait for the interface, or it would be idle between lumps.
	// Admissions are as much faster or slower than the limit as brings the queue to that within drainTime.
	standingQueue, drainTime = 40 * time.Millisecond, 250 * time.Millisecond
	mostBoost                = 1.1
	// A ration counts as short for shortFor after it has ignored a request, or the interface has overflowed.
	shortFor = 2 * time.Second
)

// A Ration counts the replies that an edge can afford. The cores of all groups may use one at once, but only one caller may Refill it.
// The zero value, and nil, have no limit.
type Ration struct {
	rate    atomic.Int64 // admissions a second, or 0
	left    atomic.Int64 // replies; below 0 if some are owed
	ignored atomic.Bool  // since the last Refill
	short   atomic.Bool
	behind  atomic.Bool

	refilledAt, shortUntil time.Duration
	fraction               float64 // of a reply, that left has yet to get
}

func worth(rate int64, d time.Duration) float64 { return float64(rate) * d.Seconds() }

// Overflowed says that the interface has just lost many packets.
func (r *Ration) Overflowed() { r.ignored.Store(true) }

// Refill takes the Gauge's limit, and the number of answers that wait for the interface.
func (r *Ration) Refill(now time.Duration, limit float64, waiting int) {
	if r.ignored.Swap(false) {
		r.shortUntil = now + shortFor
	}
	r.short.Store(now < r.shortUntil)
	excess := float64(waiting) - limit*standingQueue.Seconds()
	rate, left := int64(min(max(limit-excess/drainTime.Seconds(), limit/4), limit*mostBoost)), r.left.Load()
	next := float64(left) + r.fraction + worth(rate, now-r.refilledAt)
	if r.rate.Swap(rate) == 0 {
		next = worth(rate, mostSaved)
	}
	next = min(max(next, -limit*mostOwed.Seconds()), limit*mostSaved.Seconds())
	r.left.Add(int64(next) - left) // which keeps what has been spent since the load
	r.refilledAt, r.fraction = now, next-float64(int64(next))
}

// Applies reports whether there is a limit.
func (r *Ration) Applies() bool { return r != nil && r.rate.Load() > 0 }

// SetBehind says whether datagrams come faster than the edge can read them.
func (r *Ration) SetBehind(behind bool) { r.behind.Store(behind) }

// Thrifty reports whether each reply that is spared lets the edge answer another request.
func (r *Ration) Thrifty() bool { return r.Applies() || r != nil && r.behind.Load() }

// Short reports whether requests have lately been ignored, or their replies lost.
func (r *Ration) Short() bool { return r != nil && r.short.Load() }

// Spend counts replies against the ration, and against a cohort's share unless that is nil.
func (r *Ration) Spend(s *Share, replies int) {
	if r.Applies() {
		if r.left.Add(-int64(replies)); s != nil {
			s.left -= float64(replies)
		}
	}
}

// Admits reports whether a request of a cohort can be answered, if its gateway has been ignored for so long.
// It must be called only while the ration Applies.
func (r *Ration) Admits(now time.Duration, s *Share, all Claimants, ignoredFor time.Duration) bool {
	rate := r.rate.Load()
	loan := mostOwed.Seconds() * float64(ignoredFor) / float64(ignoredFor+halfAge)
	own := s.refill(now, float64(rate), all)
	if s.left >= 1-loan*own || float64(r.left.Load()) >= 1-loan*float64(rate) {
		return true
	}
	s.ignored = true
	r.ignored.Store(true)
	return false
}
