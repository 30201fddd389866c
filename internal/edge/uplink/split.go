package uplink

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Inherit gives the uplink of a split's child what the parent's knows, which holds for both groups through a
// commit number. The edge then waits for the child's first primary as it would after any failover.
func (u *Uplink) Inherit(now time.Duration, parent *Uplink, at wire.Commit) {
	cl, from := &u.cluster, &parent.cluster
	u.Summoner = parent.Summoner
	if from.commit == 0 {
		return
	}
	cl.format, cl.lease, cl.clock, cl.primaryHeard = from.format, from.lease, from.clock, now
	cl.commit, cl.informed = max(cl.commit, min(from.commit, at)), max(cl.informed, min(from.informed, at))
	u.grant, u.trip = parent.grant, parent.trip
}

// Awaiting yields the waiter and the body of each command that awaits its answer, in the order of their sending.
func (u *Uplink) Awaiting(yield func(waiter any, body []byte) bool) {
	for _, b := range slices.Concat(u.batches.numbered, u.batches.open[:]) {
		if b == nil {
			continue
		}
		for _, it := range b.items {
			if !yield(it.waiter, b.frame[it.body:it.end]) {
				return
			}
		}
	}
}
