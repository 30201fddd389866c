package sim

import (
	"testing"
	"time"
)

func (b *billing) awaitEverything() {
	b.w.until("billing had taken and committed everything", func() bool { return b.lacking() == "" })
}

func TestACommitThatCrossesASplitIsMadeInBothGroups(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 8*ms; delay += ms {
		script(t, splitPlan(), func(w *World, _ []*machine) {
			b := w.addBilling(0)
			k := b.hire(b.accounts[0])
			b.awaitEverything()
			k.slow, k.holdsCommits = false, true
			for _, d := range w.devices {
				d.put()
			}
			s := w.startSplit(3)
			w.awaitProposal(s.cast, func() { k.proc.after(delay, k.commit) })
			w.until("the split was done", func() bool { return s.awaited() == "" })
			k.commit()
			k.holdsCommits = false
			b.awaitEverything()
		})
	}
}

func TestBatchesThatWereReadBeforeASplitComeFirst(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		b := w.addBilling(0)
		k := b.hire(b.accounts[0])
		b.awaitEverything()
		s := w.startSplit(3)
		k.busyUntil = time.Hour
		for range 2 {
			s.mover().put()
			w.runFor(30 * ms)
		}
		w.until("the clerk knew of the split", func() bool { return k.merge.Groups() == 2 })
		s.mover().put()
		w.runFor(time.Second)
		k.busyUntil = 0
		k.drive()
		b.awaitEverything()
		w.expect(w.Paths["billing: took a batch from before a split after it"] > 1, "the clerk had read ahead")
	})
}
