package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// copyingPlan has busy gateways, and small batches, which simulated edges always copy.
func copyingPlan() plan {
	p := calmPlan()
	p.WriteEvery, p.VSR.TailBytes = 5*ms, 1<<20
	p.BatchBytes = 96
	return p
}

// A spreadCount is what replicas have sent each other.
type spreadCount struct{ outlines, whole, fetches int }

func (w *World) countSpread() *spreadCount {
	c := new(spreadCount)
	w.network.intercept = func(_, _ int, m vsr.Message) bool {
		switch m := m.(type) {
		case *vsr.Outline:
			c.outlines++
		case *vsr.Prepare:
			c.whole += len(m.Entries)
		case *vsr.Fetch:
			c.fetches++
		}
		return false
	}
	return c
}

func TestBackupsPutEntriesTogetherFromTheEdgesCopies(t *testing.T) {
	t.Parallel()
	script(t, copyingPlan(), func(w *World, _ []*machine) {
		w.runFor(time.Second)
		c := w.countSpread()
		w.runFor(time.Second)
		w.expect(c.outlines > 100 && c.whole < c.outlines/4 && c.fetches == 0, fmt.Sprintf("nearly every entry went as an outline, not %+v", *c))
		w.network.intercept = nil
	})
}

func TestAnEdgeWhoseCopiesDoNotArriveStopsSendingThem(t *testing.T) {
	t.Parallel()
	script(t, copyingPlan(), func(w *World, cast []*machine) {
		w.runFor(time.Second)
		withheld := 0
		w.network.withholdCopy = func(*edgeHost, int) bool {
			withheld++
			return true
		}
		for range 4 {
			before := cast[0].node.Status().Commit
			w.runFor(35 * ms)
			w.expect(cast[0].node.Status().Commit > before, "commits went on while the backups waited for copies")
		}
		w.expect(withheld > 0, "there were copies to withhold")
		w.runFor(100 * ms)
		c := w.countSpread()
		w.runFor(time.Second)
		w.expect(c.outlines == 0 && c.whole > 100 && c.fetches == 0, fmt.Sprintf("entries went whole, not %+v", *c))
		w.network.intercept, w.network.withholdCopy = nil, nil
	})
}

func TestABackupThatNoEdgeReachesGetsEntriesFromAnother(t *testing.T) {
	t.Parallel()
	p := copyingPlan()
	p.Disk = 10 * ms // so that several entries are in flight
	script(t, p, func(w *World, cast []*machine) {
		apart := cast[3]
		w.network.withholdCopy = func(_ *edgeHost, to int) bool { return to == apart.index }
		w.runFor(time.Second)
		var direct, relayed int
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if p, ok := m.(*vsr.Prepare); ok && to == apart.index && from == cast[0].index {
				direct += len(p.Entries)
			} else if ok && to == apart.index {
				relayed += len(p.Entries)
			}
			return false
		}
		w.runFor(time.Second)
		w.expect(relayed > 50 && direct < relayed/4, fmt.Sprintf("other backups sent it nearly all, not %d beside the primary's %d", relayed, direct))
		w.network.intercept, w.network.withholdCopy = nil, nil
	})
}

// As after a lost packet, the copies of one edge stop reaching a backup that every commit needs.
func TestABackupAsksOnlyForTheCopiesThatAreLate(t *testing.T) {
	t.Parallel()
	script(t, copyingPlan(), func(w *World, cast []*machine) {
		cast[3].crash(false)
		cast[4].crash(false)
		w.runFor(2 * time.Second)
		c, withheld := w.countSpread(), 0
		var unlucky *edgeHost
		w.network.withholdCopy = func(from *edgeHost, to int) bool {
			unlucky = cmp.Or(unlucky, from)
			if from != unlucky || to != cast[1].index {
				return false
			}
			withheld++
			return true
		}
		w.runFor(60 * ms)
		head := cast[0].node.Status().Head
		w.runFor(30 * ms)
		w.expect(withheld > 2 && c.fetches == 0 && cast[0].node.Status().Commit >= head, fmt.Sprintf("commits went on without %d copies, and no entry was fetched: %+v", withheld, *c))
		w.network.intercept, w.network.withholdCopy = nil, nil
	})
}
