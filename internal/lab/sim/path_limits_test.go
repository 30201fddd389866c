package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// keepsLeading returns an error if a primary keeps its role while the paths of some edges to it alone have a fault.
func keepsLeading(t *testing.T, edges, faulty int, f pathFault) (shown error) {
	p := threeEdgePlan(1)
	p.Edges = edges
	script(t, p, func(w *World, cast []*machine) {
		w.air.calm, f.only = true, cast[0]
		w.longestWait(4 * time.Second)
		for _, e := range w.edges[:faulty] {
			e.pathFault = new(f)
		}
		if w.longestWait(20 * time.Second); cast[0].leads() {
			shown = fmt.Errorf("it still leads after 20 s with %v at %d of %d edges", &f, faulty, edges)
		}
		for _, e := range w.edges {
			e.pathFault = nil
		}
	})
	return shown
}

// See journal/bugs/one-edge-kept-a-primary.md.
func TestAPrimaryThatAnEdgeNeverReachesGivesWayToOneThatAllReach(t *testing.T) {
	t.Parallel()
	for _, edges := range []int{2, 5} {
		if err := keepsLeading(t, edges, 1, pathFault{loss: 1, out: true, in: true}); err != nil {
			t.Error(err)
		}
	}
}

func TestTheOnlyReplicaThatAllEdgesReachStillGivesWayWhenItIsStarved(t *testing.T) {
	t.Parallel()
	script(t, threeEdgePlan(1), func(w *World, cast []*machine) {
		w.air.calm = true
		w.longestWait(4 * time.Second)
		w.edges[0].pathFault = &pathFault{loss: 1, out: true, in: true, but: cast[0]}
		w.longestWait(15 * time.Second)
		w.starve(cast[0].process, 25*time.Second)
		w.runFor(4 * time.Second)
		w.expect(!cast[0].leads(), "it gave way")
		w.runFor(20 * time.Second)
		w.expect(w.gaveWay() == 1, "its successor stayed")
		w.edges[0].pathFault = nil
	})
}

func TestAPrimaryThatLosesATenthOfTheEdgesPacketsGivesWay(t *testing.T) {
	t.Parallel()
	for _, f := range []pathFault{{loss: 0.1, out: true}, {loss: 0.1, in: true}} {
		if err := keepsLeading(t, 3, 3, f); err != nil {
			t.Error(err)
		}
	}
}

// A primary's paths carry more packets than a backup's, and so lose more.
func TestLightLossOnEveryPathChangesFewPrimaries(t *testing.T) {
	t.Parallel()
	script(t, threeEdgePlan(1), func(w *World, _ []*machine) {
		w.air.calm = true
		w.longestWait(4 * time.Second)
		for _, e := range w.edges {
			e.pathFault = &pathFault{loss: 0.03, out: true}
		}
		w.longestWait(45 * time.Second)
		w.expect(w.gaveWay() <= 2, "at most two primaries gave way")
		for _, e := range w.edges {
			e.pathFault = nil
		}
	})
}

// An edge that is outdone disconnects its MQTT subscribers.
func TestNoEdgeIsOutdoneWhileAllHaveLostThePrimaryAlike(t *testing.T) {
	t.Parallel()
	script(t, threeEdgePlan(1), func(w *World, cast []*machine) {
		w.air.calm = true
		w.longestWait(4 * time.Second)
		for _, e := range w.edges {
			e.pathFault = &pathFault{loss: 1, out: true, in: true, only: cast[0]}
		}
		for end := w.now + 2*time.Second; w.now < end; w.runFor(10 * ms) {
			w.expect(w.outdoneEdges() == 0, "no edge takes another to be better")
		}
		for _, e := range w.edges {
			e.pathFault = nil
		}
	})
}

// See journal/bugs/large-writes-stall-when-every-link-is-slow.md.
func TestALargeEntryChangesNoViewThoughBeatsQueueBehindIt(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, calmPlan(), func(w *World, _ []*machine) {
		const rate = 125_000 // bytes a second
		var free [vsr.MaxReplicas]time.Duration
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if free[from] < w.now+linkSilence {
				free[from] = max(free[from], w.now) + time.Duration(sizeOf(m))*time.Second/rate
				w.self.after(free[from]-w.now, func() { w.machines[to].deliver(from, m) })
			}
			return true
		}
		view := w.primary().node.Status().View
		w.command(broker.AppendAudit(nil, "operator", 1, make([]byte, 60<<10)))
		if w.runFor(10 * time.Second); w.machines[0].node.Status().View != view {
			shown = errors.New("one entry of 60 KiB changed the view")
		}
		w.network.intercept = nil
	})
	knownbug.Expect(t, shown)
}

// Each replica is heard by one other, and hears only the third.
func TestWritesGoOnThoughOneWayCutsMakeARing(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, planOf(3), func(w *World, _ []*machine) {
		w.network.intercept = func(from, to int, _ vsr.Message) bool { return to != (from+1)%3 }
		if !w.commitsWithin(stopPatience) {
			shown = errors.New("nothing was committed")
		}
		w.network.intercept = nil
	})
	knownbug.Expect(t, shown)
}
