package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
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
	knownbug.Allow(t, keepsLeading(t, 3, 3, pathFault{loss: 0.1, out: true}))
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
