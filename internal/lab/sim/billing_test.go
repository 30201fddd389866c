package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/gateway/consumer"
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

// Its fetch waits at the edge all through the split.
func TestAReaderIsNotToldThatItHasCaughtUpPastASplitThatItMissed(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		b := w.addBilling(0)
		k := b.hireWith(b.accounts[0], func(c *consumer.Config) { c.KeepAlive = 3 * time.Second })
		b.awaitEverything()
		k.slow, k.holdsCommits = false, true // a commit would tell it of the split
		s := w.startSplit(3)
		w.until("the split was done", func() bool { return s.awaited() == "" })
		s.mover().put()
		written := w.now
		w.runFor(reads.MaxStale + 100*ms)
		k.started = written + ms // so from now on, "caught up" must cover that record
		w.runFor(6 * time.Second)
		k.holdsCommits = false
	})
}

// Another reader keeps the log from before the split in the parent's feed, with the records that are now the child's.
func TestAReaderThatResumesAfterASplitGetsAMovedGatewaysRecordOnce(t *testing.T) {
	t.Parallel()
	script(t, splitPlan(), func(w *World, _ []*machine) {
		b, side := w.addBilling(0), w.edges[0].reads
		side.core = reads.New(reads.Config{Replicas: w.plan.Replicas}, side) // with a feed of the default size
		d := b.accounts[0]
		d.ownsCursor = true
		catchUp := func() { // without a name, since a named reader's first answer comes from a replica
			k := b.hireWith(d, func(c *consumer.Config) { c.Name = "" })
			k.holdsCommits = true
			w.until("the clerk had caught up", func() bool { return k.caughtUp })
			k.stop()
		}
		w.self.every(100*ms, func() { side.readBare(crewPrefix, w.oracle.lastRecord()) })
		w.runFor(time.Second)
		w.put()
		catchUp()
		s := w.startSplit(3)
		s.mover().put()
		w.until("the split was done", func() bool { return s.awaited() == "" })
		catchUp()
		b.hire(d)
	})
}
