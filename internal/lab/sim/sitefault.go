package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// halfWorkingGap is the longest time without a commit that a site's fault may cause: 2 s more than its clean loss.
	halfWorkingGap = 2200 * ms
	// siteFaultWatch is how long commits are watched under such a fault.
	siteFaultWatch = 6 * time.Second
)

// A siteFault loses packets between a minority of the replicas and the others. Its directions are as that minority sees them.
type siteFault struct {
	pathFault
	w           *World
	inside      [vsr.MaxReplicas]bool
	connections [vsr.MaxReplicas][vsr.MaxReplicas][vsr.Channels]lossyConnection // from, to
}

// A lossyConnection is replaced when it has stalled for too long, and loses all that is sent until then.
type lossyConnection struct {
	lossyStream
	replacedAt time.Duration
}

func (w *World) impairSite(f pathFault, site ...int) {
	w.logf("the paths of replicas %v half work: %v", site, &f)
	w.network.site = &siteFault{pathFault: f, w: w}
	for _, i := range site {
		w.network.site.inside[i] = true
	}
}

// stall returns how long a message waits for lost packets, and whether it arrives at all.
func (f *siteFault) stall(from, to int, m vsr.Message) (wait time.Duration, arrives bool) {
	if f == nil || f.inside[from] == f.inside[to] || f.inside[from] && !f.out || f.inside[to] && !f.in {
		return 0, true
	}
	c, size := &f.connections[from][to][m.Channel()], sizeOf(m)
	if f.w.now < c.replacedAt {
		return 0, false
	}
	if _, padded := m.(*vsr.Probe); padded {
		size += packetSize
	}
	if wait, arrives = c.stall(f.w, f.pathFault, size); !arrives {
		*c = lossyConnection{replacedAt: f.w.now + linkSilence}
	}
	return wait, arrives
}

// halfWorkingSiteForGood has a site's paths half work among the other faults. Once the replicas have
// recovered from those, it strikes the primary's site, and requires that commits go on.
func halfWorkingSiteForGood(w *World, r *rand.Rand) (check func()) {
	both := r.IntN(3) == 0
	f := pathFault{out: both || r.IntN(2) == 0, large: r.IntN(2) == 0}
	if f.in = both || !f.out; !f.large {
		f.loss = pick(r, 0.05, 0.1, 0.2, 0.4, 0.6)
	}
	strike := func(first int) {
		n := len(w.machines)
		w.impairSite(f, []int{first, (first + 1 + r.IntN(n-1)) % n}[:1+r.IntN(n/2)]...)
	}
	strike(r.IntN(len(w.machines)))
	return func() {
		unfit := func(m *machine) bool { return m.lacking() != "" || m.node.Status().DiskFull }
		w.runFor(siteFaultWatch)
		if slices.ContainsFunc(w.machines, unfit) || w.primary() == nil {
			return // only the run's end mends what is left
		}
		strike(w.primary().index)
		if gap := w.longestCommitGap(siteFaultWatch); gap > halfWorkingGap {
			w.failf("no progress: a site's paths half work, and nothing was committed for %v", gap)
		}
		w.count("enduring: commits went on beside a site whose paths half worked", 1)
		w.network.site = nil
	}
}

// longestCommitGap keeps offering the primary a command that does nothing, and returns the longest time in which none was committed.
func (w *World) longestCommitGap(d time.Duration) (gap time.Duration) {
	last := w.now
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		if m := w.primary(); m != nil {
			m.run(func() {
				m.node.Commit(broker.AppendEndSession(nil, "nobody at all", 0), 1, func(commit wire.Commit, _ error) {
					if commit != 0 {
						last = w.now
					}
				})
			})
		}
		gap = max(gap, w.now-last)
	}
	return gap
}
