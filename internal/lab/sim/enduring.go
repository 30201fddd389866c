package sim

import (
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
)

// Most faults undo themselves, so a cluster that only waits for their end passes. An enduring fault stays
// after all others have stopped, and is lifted only when the cluster has shown that it can go on in spite of it.
type enduring struct {
	cutEdge *edgeHost // it reaches no replica
}

// An enduringFault begins among the other faults. The function that it returns is called after those have
// healed. That checks the cluster's progress, and then lifts the fault. It is nil if the fault does not suit the plan.
type enduringFault func(w *World, r *rand.Rand) (check func())

// runFaults runs the time with faults, and any enduring fault that the seed chooses.
func (w *World) runFaults(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0x6c61_7374))
	fault := pick[enduringFault](r, nil, nil, nil, nil, nil, halfWorkingSiteForGood, halfWorkingEdgeForGood, cutEdgeForGood, crowdForGood, lowerBudgetsForGood)
	if w.ward != nil {
		fault = machinesLostForGood
	} else if fault == nil && w.plan.VSR.FenceAfter != 0 {
		fault = lostSiteForGood
	}
	if fault == nil || len(w.cluster.groups) > 1 {
		w.runFor(w.plan.Length)
		return
	}
	before := time.Duration(r.Int64N(int64(w.plan.Length)))
	w.runFor(before)
	check := fault(w, r)
	w.runFor(w.plan.Length - before)
	if check != nil {
		w.heal()
		check()
	}
}

// cutEdgeForGood requires that every gateway is served by the other edge.
func cutEdgeForGood(w *World, r *rand.Rand) (check func()) {
	if len(w.edges) < 2 {
		return nil
	}
	pick(r, w.edges...).cutOff()
	return func() {
		w.awaitGateways("one edge is cut off")
		w.count("enduring: gateways served beside an edge that was cut off", 1)
		w.enduring.cutEdge = nil
	}
}

// awaitGateways requires that every gateway is served, in spite of a fault.
func (w *World) awaitGateways(fault string) {
	w.await(healLimit, func() string {
		for _, d := range w.devices {
			if what := d.lacking(); what != "" {
				return fault + ", and " + what
			}
		}
		return ""
	})
}

func (e *edgeHost) cutOff() {
	e.w.logf("an edge is cut off from every replica")
	e.w.enduring.cutEdge = e
	for _, l := range e.links {
		if l != nil {
			l.sever()
		}
	}
	e.reads.sever(func(reads.Link) bool { return true })
}
