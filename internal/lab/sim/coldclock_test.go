package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// The first primary of a cold start dies before its check of the clock has spread, and the next is long in coming.
func TestCountThatWaitedLosesNoTimeIfTheFirstPrimaryDies(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			p := calmPlan()
			p.Disk = 20 * ms
			script(t, p, func(w *World, cast []*machine) {
				waited := cast[0].node.Counted()
				for _, m := range cast {
					m.crash(true)
				}
				late := w.valve(20 * time.Second)
				w.runFor(50 * ms)
				w.edges[0].crash()
				w.runFor(25 * time.Second)
				for _, m := range cast {
					m.start()
				}
				cast[1].node.HearClock(waited)
				var first *machine
				w.until("a view was opened", func() bool {
					for _, m := range cast {
						if m.node.Status().ViewsOpened > 0 {
							first = m
						}
					}
					return first != nil
				})
				// Its apply lane is slow, so that the backups serve before it does.
				l := &first.lanes[vsr.LaneApply]
				l.work.put(first.process, 300*ms, func() {})
				w.runFor(250 * ms)
				first.crash(true)
				var rest []int
				for _, m := range cast {
					if m != first {
						rest = append(rest, m.index)
					}
				}
				w.isolate(rest[:2]...)
				w.runFor(gap)
				w.isolate()
				w.edges[0].start()
				w.until("the late command was answered", func() bool { return late.told })
				w.expect(late.commit == 0, "the late command did not run")
			})
		})
	}
}

// The backups may serve at any moment around the step, with or without the lead that the primary logs for it.
func TestWallClocksThatStepDuringAColdStartRaiseNoBackupsClock(t *testing.T) {
	for delay := time.Duration(0); delay < 60*ms; delay += 10 * ms {
		p := calmPlan()
		p.Disk = 20 * ms
		script(t, p, func(w *World, cast []*machine) {
			for _, m := range cast {
				m.crash(true)
			}
			for _, m := range cast {
				m.start()
			}
			var first *machine
			w.until("a view was opened", func() bool {
				for _, m := range cast {
					if m.node.Status().ViewsOpened > 0 {
						first = m
					}
				}
				return first != nil
			})
			for _, m := range cast {
				if m != first {
					m.lanes[vsr.LaneApply].work.put(m.process, 150*ms+delay, func() {})
				}
			}
			w.until("the primary served", func() bool { return first.node.Status().IsPrimary && first.node.Status().Applied > 0 })
			w.runFor(100 * ms)
			w.setClocks(2*time.Second, cast...)
			w.runFor(time.Second)
			w.expect(time.Duration(first.node.Counted())-epoch-w.now < time.Second, "the clock kept to real time")
		})
	}
}
