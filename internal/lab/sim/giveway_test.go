package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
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
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.withoutLinks(time.Second, cast[0], cast[1])
		w.expect(cast[2].leads() || cast[3].leads() || cast[4].leads(), "a replica with an edge led")
		w.put()
	})
}

func TestPrimaryStaysWhenNoEdgeReachesAnyone(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		w.withoutLinks(3*time.Second, cast...)
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view stayed")
		w.put()
	})
}

// A late tick makes the backups patient with their primary for longer than an edge is.
func TestPatientBackupsSendNoGatewayAwayFromAFrozenPrimary(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		for _, m := range cast {
			m.paused = true
		}
		w.runFor(280 * ms)
		for _, m := range cast {
			m.resume()
		}
		w.put()
		view, e, frozen := cast[1].node.Status().View, w.edges[0], w.now
		cast[0].paused = true
		w.until("the backups gave up", func() bool {
			outlook, _ := e.core.Uplink.Outlook(e.proc.Now())
			w.expect(outlook == uplink.AsGood, "the edge took itself for as good as any")
			return cast[1].node.Status().View > view
		})
		w.expect(w.now-frozen > 1200*ms, "the backups were patient")
	})
}

func TestPrimaryWithAStalledDiskGivesWayToAFullBackup(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.shrink(cast[1:]...)
		allFull := func() bool {
			return !slices.ContainsFunc(cast[1:], func(m *machine) bool { return !m.node.Status().DiskFull })
		}
		for !allFull() {
			for !allFull() {
				if !cast[0].node.Status().Refusing {
					w.devices[0].write(topics[0]) // only unread records keep them full
				}
				w.churn(1)
			}
			w.runFor(3 * time.Second) // at first they find something to free
		}
		w.expect(cast[0].leads(), "the replica with room led")
		cast[0].stalledTil = w.now + 5*time.Second
		w.churn(1)
		w.runFor(2 * time.Second)
		w.expect(!cast[0].leads(), "it gave way")
		w.releaseAll()
	})
}
