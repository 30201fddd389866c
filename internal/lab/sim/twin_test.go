package sim

import (
	"testing"
	"time"
)

func TestAReaderOfADeletedPositionDoesNotCommitToItsSuccessor(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	script(t, p, func(w *World, _ []*machine) {
		f := w.consumers[0]
		w.runFor(2 * time.Second)
		w.put()
		w.until("it had the record", func() bool { return f.position >= w.oracle.lastRecord() })
		f.proc.paused = true // before its commit
		f.startTwin()
		w.until("the position was made anew", func() bool { return f.twin.proc.dead })
		f.proc.resume()
		w.until("its commit was logged", func() bool { return w.Paths["position: advance of a deleted one"] > 0 })
	})
}
