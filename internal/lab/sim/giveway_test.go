package sim

import (
	"testing"
	"time"
)

// withoutLinks runs the world for a while with every link to these replicas refused.
func (w *World) withoutLinks(d time.Duration, machines ...*machine) {
	for end := w.now + d; w.now < end; w.runFor(ms / 4) {
		for _, m := range machines {
			for _, l := range m.links {
				l.sever()
			}
		}
	}
}

func TestPrimaryThatNoEdgeReachesGivesWay(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.withoutLinks(time.Second, cast[0], cast[1])
		w.expect(cast[2].leads() || cast[3].leads() || cast[4].leads(), "a replica with an edge led")
		w.put()
	})
}

func TestPrimaryStaysWhenNoEdgeReachesAnyone(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		w.withoutLinks(3*time.Second, cast...)
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view stayed")
		w.put()
	})
}
