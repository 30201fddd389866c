package scenario

import (
	"math"
	"slices"
)

const (
	// LinksAlone stops at about linkSamples writes.
	linkSamples = 50_000
	// A session has at most maxInFlight writes on their way.
	maxInFlight = 16
	// A write that is lost maxTries times counts as lost for good.
	maxTries = 64
)

// LinksAlone returns the p99 wait, in seconds, that a group's writes would have if the
// cluster answered at once and no event happened. Each write then costs one round trip of
// its link. It waits for room among its gateway's writes in flight, and for the writes
// before it to arrive. Without an answer it is sent again after the link's longest round trip.
// The result is 0 for a group that makes no writes after the warm-up.
func (s *Scenario) LinksAlone(group int) float64 {
	calm := *s
	calm.Events = nil
	g := &s.Groups[group]
	perGateway := g.Burst*(s.Duration-s.Warmup)/g.Interval + g.Backlog.Hi
	stride := max(1, int(float64(g.Count)*perGateway/linkSamples))
	var waits []float64
	for i := min(stride, g.Count) / 2; i < g.Count; i += stride {
		waits = calm.appendLinkWaits(waits, calm.Gateway(group, i))
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[int(math.Ceil(0.99*float64(len(waits))))-1]
}

func (s *Scenario) appendLinkWaits(waits []float64, d *Device) []float64 {
	g, limit := &s.Groups[d.ID.Group()], len(waits)+linkSamples
	answered := make([]float64, min(g.Depth, maxInFlight)) // when each of the last writes was
	var last trip
	var n uint64
	due, writes := d.Start, d.Backlog
	for len(waits) < limit {
		if writes == 0 {
			due, writes = d.NextTick()
			if writes == 0 {
				break
			}
		}
		place := &answered[n%uint64(len(answered))]
		if sent := max(due, *place); n == 0 || sent > last.sent {
			last = s.nextTrip(d.ID, last, sent)
		}
		*place = last.answered
		if due >= s.Warmup {
			waits = append(waits, *place-due)
		}
		n, writes = n+1, writes-1
	}
	return waits
}

// A trip is one request and its answer. Writes that leave together share one.
type trip struct {
	sent, arrived, answered float64
	messages                uint64 // that the link has carried each way
}

func (s *Scenario) nextTrip(id ID, last trip, sent float64) trip {
	t := trip{sent, last.arrived, math.Inf(1), last.messages}
	for range maxTries {
		t.messages++
		there, requests := s.Fate(id, Request, t.messages)
		back, replies := s.Fate(id, Reply, t.messages)
		if requests > 0 && replies > 0 {
			arrived := max(last.arrived, sent+slices.Min(there[:requests]))
			if answered := arrived + slices.Min(back[:replies]); answered < t.answered {
				t.arrived, t.answered = arrived, answered
			}
		}
		sent += s.Groups[id.Group()].Link.RTT.Hi
		if sent >= t.answered {
			break
		}
	}
	return t
}
