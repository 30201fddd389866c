package vsr

import "time"

const (
	// holdLag is the lag of a healthy backup at which bulk traffic waits for it.
	holdLag = 160 * time.Millisecond
	// Bulk traffic waits for at most longestHold at a time, and only after it has
	// flowed for at least shortestFlow.
	longestHold  = 120 * time.Millisecond
	shortestFlow = 40 * time.Millisecond
)

// flow is the primary's pacing of bulk traffic. That waits for no longer than it has
// flowed, so it keeps half of what a quorum could take, however slow a backup is.
type flow struct {
	holding bool
	credit  time.Duration
}

// BulkMayFlow reports whether the primary should now propose what is in no hurry.
// Everything else needs only a quorum.
func (r *Replica) BulkMayFlow() bool { return r.mode != leading || !r.primary.flow.holding }

func (r *Replica) paceBulk(elapsed time.Duration) {
	if r.mode != leading {
		return
	}
	f, wanted := &r.primary.flow, false
	for i := range r.cfg.Replicas {
		// A starved backup lags by as long as it stands still, however slowly the log grows.
		if p, peer := &r.paces[i], &r.peers[i]; peer.up && peer.Member && !peer.Starved && r.now-peer.heard <= 3*r.cfg.Heartbeat {
			wanted = wanted || p.helped || !p.degraded && p.lag > holdLag
		}
	}
	if f.holding {
		f.credit = max(0, f.credit-elapsed)
		f.holding = wanted && f.credit > 0
		r.counts.BulkHeld += min(elapsed, longestHold)
	} else {
		f.credit = min(longestHold, f.credit+elapsed)
		f.holding = wanted && f.credit >= shortestFlow
	}
}
