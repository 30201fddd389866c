package route

import "time"

// Congestion control for datagrams, as RFC 8085 asks.
const (
	// MaxDatagrams is about how many datagrams a window may take at most, which is a little more than
	// a new TCP connection sends at once. After a loss it has 1 to windowSteps-1.
	MaxDatagrams = 16
	windowSteps  = 4
	// After maxMisses silent timeouts in a row, a stream is dialled as well. If datagrams
	// have lately got through after lossyMisses, that takes a silence of lossyPatience:
	// an edge that drops them because it is busy is not helped by handshakes. So it does after a long pause,
	// since millions of gateways that write rarely can meet one overload together, with no such experience.
	lossyMisses   = 2
	lossyPatience = 20 * time.Second
	maxMisses     = 4
	// Such an exchange also leaves up to maxStrainStep steps of back-off for those after it.
	maxStrainStep = 3
	// The wait after "retry later" starts at leastRefusedWait. Each refusal adds two steps of
	// a half, and each other answer takes one away, so a fleet settles at a third refused.
	leastRefusedWait = 100 * time.Millisecond
	maxRefusedWait   = 5 * time.Second
	maxRefusedSteps  = 14
	// In a long silence, repeats are a silenceShare of it apart, up to maxSilentWait.
	silenceShare  = 4
	maxSilentWait = 4 * time.Second
)

// Window returns how many full datagrams may be unanswered. A silent timeout cuts it to 2, and the
// next to 1. An answer that needed none adds a step. At 1, new writes wait for an answer and share a
// datagram, so a fleet sends an overloaded edge fewer than usual, and none that follows a lost one.
func (r *Router) Window() int {
	if r.datagrams.shrunk == 0 {
		return MaxDatagrams
	}
	return windowSteps - int(r.datagrams.shrunk)
}

// Congested reports that requests go by datagram, one at a time.
func (r *Router) Congested() bool { return r.path.Datagram && r.Window() == 1 }

// Refused notes that an answer said the cluster is too busy, and returns the least
// time to wait. A stream needs none: its edge can leave it unread.
func (r *Router) Refused(now time.Duration) time.Duration {
	d := &r.datagrams
	if !r.path.Datagram {
		return 0
	}
	if now >= d.lossyUntil {
		d.refused = 0
	}
	// The edge may have kept the window, and then the time of its answer says nothing of the link.
	d.heldAt = now
	wait := (&pacer{backoff: d.refused}).grown(leastRefusedWait, maxRefusedWait*2/3) // the caller adds up to a half
	// One of the steps is what this answer has just taken away.
	d.refused, d.shrunk, d.lossyUntil = min(d.refused+3, maxRefusedSteps), windowSteps-1, now+needlessMemory
	return wait
}

func (r *Router) datagramsFailing() bool {
	d := &r.datagrams
	return d.misses >= maxMisses && (r.now >= d.lossyUntil && !r.pace.stale || d.triedAt-d.quietSince >= lossyPatience)
}

// weighLoss adapts to how many timeouts it took to get a reply.
func (r *Router) weighLoss(now time.Duration, reply Reply) {
	d, p := &r.datagrams, &r.pace
	switch {
	case d.misses >= lossyMisses:
		d.lossyUntil, p.strain = now+needlessMemory, min(p.strain+min(d.misses-1, maxStrainStep), maxBackoffSteps)
	case d.misses == 0 && reply == Answer:
		d.refused -= min(d.refused, 1)
		if d.refused == 0 || now >= d.lossyUntil {
			d.shrunk -= min(d.shrunk, 1)
		}
		p.strain -= min(p.strain, 1)
	}
}

// silentWait is the least time between repeats after many misses in a row.
func (d *datagrams) silentWait() time.Duration {
	if d.misses <= maxMisses {
		return 0
	}
	return min((d.triedAt-d.quietSince)/silenceShare, maxSilentWait)
}
