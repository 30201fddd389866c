package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
)

const (
	packetSize = 1400
	// TCP repeats a lost packet after firstRepeat, and waits twice as long for each further try.
	firstRepeat = 200 * ms
	// linkSilence is the stall that ends a link.
	linkSilence = 2 * time.Second
)

// A pathFault loses packets between an edge and the replicas, or as part of a siteFault. It lasts until it is lifted, even after healing.
type pathFault struct {
	loss    float64  // the share of packets that is lost
	large   bool     // every packet of the full size is
	out, in bool     // the directions, as the edge sees them
	only    *machine // if set, the paths to other replicas are sound
	but     *machine // if set, the path to this one is
}

func (f *pathFault) String() string {
	return fmt.Sprintf("loss %v, large packets %t, outward %t, inward %t, to one replica %t", f.loss, f.large, f.out, f.in, f.only != nil)
}

// faultTo returns what is wrong with the path to a replica, or zero.
func (e *edgeHost) faultTo(m *machine) pathFault {
	if f := e.pathFault; f != nil && (f.only == nil || f.only == m) && f.but != m {
		return *f
	}
	return pathFault{}
}

// A lossyStream is one direction of a link.
type lossyStream struct {
	stalledUntil time.Duration
	queued       int // bytes that wait behind a stall, and have yet to fill a packet
}

// stall returns how long a frame waits for lost packets, its own and earlier ones. If
// the stream falls silent for so long that its link ends, nothing more arrives.
func (s *lossyStream) stall(w *World, f pathFault, size int) (wait time.Duration, arrives bool) {
	if f.large && size > packetSize {
		return 0, false
	}
	packets := 1 + size/packetSize
	if s.stalledUntil > w.now {
		packets, s.queued = (s.queued+size)/packetSize, (s.queued+size)%packetSize
	}
	s.stalledUntil = max(s.stalledUntil, w.now)
	for range packets {
		var silence time.Duration
		for repeat := firstRepeat; f.loss > 0 && w.chance(f.loss); repeat *= 2 {
			if silence += repeat; silence > linkSilence {
				return 0, false
			}
		}
		s.stalledUntil += silence
	}
	return s.stalledUntil - w.now, true
}

// halfWorkingEdgeForGood requires that an edge whose path loses packets knows
// itself to be outdone, that a sound one does not, and that every gateway is served.
func halfWorkingEdgeForGood(w *World, r *rand.Rand) (check func()) {
	if len(w.edges) < 2 {
		return nil
	}
	bad, both := pick(r, w.edges...), r.IntN(3) == 0
	f := &pathFault{out: both || r.IntN(2) == 0, large: r.IntN(3) == 0}
	if f.in = both || !f.out; !f.large {
		f.loss = pick(r, 0.4, 0.6)
	}
	w.logf("an edge's paths half work: %v", f)
	bad.pathFault = f
	return func() {
		isOutdone := func(e *edgeHost) bool { return e.core.Uplink.Outdone(e.proc.Now()) }
		isGood := func(e *edgeHost) bool {
			outlook, _ := e.core.Uplink.Outlook(e.proc.Now())
			return e != bad && outlook == uplink.AsGood
		}
		w.await(healLimit, func() string {
			switch {
			case !isOutdone(bad):
				return "an edge whose paths half work keeps its clients"
			case !slices.ContainsFunc(w.edges, isGood):
				return "one edge's paths half work, and the others send their clients away"
			}
			return ""
		})
		w.awaitGateways("one edge's paths half work")
		w.count("enduring: gateways served beside an edge whose paths half worked", 1)
		bad.pathFault = nil
	}
}
