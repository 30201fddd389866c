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
// before it to arrive. A lost one is sent again after the link's longest round trip.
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
	var arrived float64                                    // the last write
	var n, messages uint64
	due, writes := d.Start, d.Backlog
	for len(waits) < limit {
		if writes == 0 {
			if due, writes = d.NextTick(); writes == 0 {
				break
			}
		}
		place := &answered[n%uint64(len(answered))]
		sent := max(due, *place)
		*place = math.Inf(1)
		for range maxTries {
			messages++
			there, requests := s.Fate(d.ID, Request, messages)
			back, replies := s.Fate(d.ID, Reply, messages)
			if requests > 0 && replies > 0 {
				arrived = max(arrived, sent+there[0])
				*place = arrived + back[0]
				break
			}
			sent += g.Link.RTT.Hi
		}
		if due >= s.Warmup {
			waits = append(waits, *place-due)
		}
		n, writes = n+1, writes-1
	}
	return waits
}
