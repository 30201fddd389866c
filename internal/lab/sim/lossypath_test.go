package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// longestWait has every gateway make a write in each 100 ms, or once its last is answered, and returns the longest that one waited.
func (w *World) longestWait(d time.Duration) (wait time.Duration) {
	pending, since := make([]*write, len(w.devices)), make([]time.Duration, len(w.devices))
	for end := w.now + d; w.now < end; w.runFor(100 * ms) {
		for i, device := range w.devices {
			if pending[i] == nil || pending[i].told {
				pending[i], since[i] = device.write(topics[0]), w.now
			}
			wait = max(wait, w.now-since[i])
		}
	}
	return wait
}

func (w *World) outdoneEdges() int {
	return len(slices.DeleteFunc(slices.Clone(w.edges), func(e *edgeHost) bool { return !e.core.Uplink.Outdone(e.proc.Now()) }))
}

func threeEdgePlan(datagrams int) plan {
	p := tempoPlan()
	p.Edges, p.ClockRate = 3, datagrams
	return p
}

func TestAHalfWorkingPathCostsGatewaysAtMostTwoSecondsMoreThanItsLoss(t *testing.T) {
	t.Parallel()
	waitWith := func(t *testing.T, datagrams int, f pathFault) (wait time.Duration) {
		script(t, threeEdgePlan(datagrams), func(w *World, cast []*machine) {
			w.air.calm = true
			w.longestWait(2 * time.Second)
			w.edges[0].pathFault = &f
			wait = w.longestWait(12 * time.Second)
			w.expect(cast[0].leads(), "the primary stayed")
			w.edges[0].pathFault = nil
		})
		return wait
	}
	for datagrams, door := range []string{"streams", "datagrams"} {
		t.Run(door, func(t *testing.T) {
			t.Parallel()
			clean := waitWith(t, datagrams, pathFault{loss: 1, out: true, in: true})
			for _, f := range []pathFault{
				{loss: 0.05, out: true, in: true}, {loss: 0.25, out: true}, {loss: 0.25, in: true},
				{loss: 0.6, out: true}, {loss: 0.4, in: true}, {large: true, out: true}, {large: true, in: true},
			} {
				wait := waitWith(t, datagrams, f)
				if t.Logf("%v: %v", &f, wait); wait > clean+2*time.Second {
					t.Errorf("with %v a write waited %v, and with a clean cut %v", &f, wait, clean)
				}
			}
		})
	}
}

func TestGatewaysFindTheOneSoundEdge(t *testing.T) {
	t.Parallel()
	for datagrams := range 2 {
		script(t, threeEdgePlan(datagrams), func(w *World, _ []*machine) {
			w.air.calm = true
			w.longestWait(2 * time.Second)
			w.edges[0].pathFault, w.edges[1].pathFault = &pathFault{loss: 0.4, out: true}, &pathFault{large: true, out: true}
			first, later := w.longestWait(8*time.Second), w.longestWait(10*time.Second)
			w.expect(first < 4*time.Second && later < time.Second, fmt.Sprintf("writes were soon prompt, and did not wait %v and then %v", first, later))
			w.edges[0].pathFault, w.edges[1].pathFault = nil, nil
		})
	}
}

func TestAnIdleEdgeFindsThatItsPathLosesLargePacketsAndThatItHasHealed(t *testing.T) {
	t.Parallel()
	for _, f := range []pathFault{{large: true, out: true}, {large: true, in: true}} {
		script(t, threeEdgePlan(0), func(w *World, _ []*machine) {
			e := w.edges[0]
			e.pathFault = &f
			w.runFor(6 * time.Second)
			for end := w.now + 5*time.Second; w.now < end; w.runFor(10 * ms) {
				w.expect(e.core.Uplink.Ready(e.proc.Now()) != nil && w.outdoneEdges() == 1, "that edge alone sent clients away")
			}
			e.pathFault = nil
			w.runFor(4 * time.Second)
			w.expect(w.outdoneEdges() == 0, "it took them back")
		})
	}
}

func TestNoEdgeSendsClientsAwayWhileTheClusterIsSlow(t *testing.T) {
	t.Parallel()
	script(t, threeEdgePlan(0), func(w *World, _ []*machine) {
		w.plan.Disk = 3 * time.Second
		var unanswered time.Duration
		for range 100 {
			w.longestWait(100 * ms)
			w.expect(w.outdoneEdges() == 0, "every edge kept its clients")
			unanswered = max(unanswered, w.edges[0].core.Uplink.Unanswered(w.edges[0].proc.Now()))
		}
		w.expect(unanswered > 2*time.Second, fmt.Sprintf("batches waited for seconds, and not just %v", unanswered))
		w.plan.Disk = ms
	})
}

func TestAPrimaryToWhichEveryEdgeLosesPacketsGivesWay(t *testing.T) {
	t.Parallel()
	script(t, threeEdgePlan(1), func(w *World, cast []*machine) {
		w.air.calm = true
		w.longestWait(2 * time.Second)
		for _, e := range w.edges {
			e.pathFault = &pathFault{loss: 0.4, out: true, only: cast[0]}
		}
		w.longestWait(6 * time.Second)
		w.expect(!cast[0].leads() && w.longestWait(10*time.Second) < time.Second, "another replica led, and writes were prompt")
		for _, e := range w.edges {
			e.pathFault = nil
		}
	})
}

func TestAPrimaryThatFewEdgesReachGivesWay(t *testing.T) {
	t.Parallel()
	for _, f := range []pathFault{{loss: 1, out: true, in: true}, {large: true, out: true}, {large: true, in: true}} {
		script(t, threeEdgePlan(1), func(w *World, cast []*machine) {
			w.air.calm, f.only = true, cast[0]
			w.longestWait(4 * time.Second)
			w.edges[0].pathFault = new(f)
			w.longestWait(6 * time.Second)
			w.expect(cast[0].leads(), "the primary stayed while most edges reached it")
			w.edges[1].pathFault = new(f)
			w.longestWait(5 * time.Second)
			heir := w.primary()
			w.expect(heir != nil && heir != cast[0], fmt.Sprintf("with %v another replica led", &f))
			w.longestWait(8 * time.Second)
			w.expect(heir.leads() && w.outdoneEdges() == 0, "that one stayed, and every edge served")
			w.edges[0].pathFault, w.edges[1].pathFault = nil, nil
		})
	}
}
