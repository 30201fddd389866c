package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// awaitOpening returns the replica that opens the next view.
func (w *World) awaitOpening() (first *machine) {
	w.until("a view was opened", func() bool {
		i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.node.Status().ViewsOpened > 0 })
		if i >= 0 {
			first = w.machines[i]
		}
		return i >= 0
	})
	return first
}

// stopPastADeadline keeps every node down until a command is overdue. It also returns the last count of the clock.
func (w *World) stopPastADeadline(cast []*machine) (waited clock.Count, late *write) {
	waited = cast[0].node.Clock().Told()
	for _, m := range cast {
		m.crash(true)
	}
	late = w.valve(20 * time.Second)
	w.runFor(50 * ms)
	w.edges[0].crash()
	w.runFor(25 * time.Second)
	return waited, late
}

// loseTheFirstPrimary starts cold from a count that has waited, and the first primary dies before it has checked that.
// A command that is overdue must not run under the next. before precedes the start, and apart keeps the survivors from a quorum.
func loseTheFirstPrimary(t *testing.T, before, apart func(w *World, cast []*machine)) {
	p := calmPlan()
	p.Disk = 20 * ms
	script(t, p, func(w *World, cast []*machine) {
		waited, late := w.stopPastADeadline(cast)
		before(w, cast)
		for _, m := range cast {
			m.start()
		}
		cast[1].node.Clock().Hear(waited)
		// Its apply lane is slow, so that the backups serve before it does.
		first := w.awaitOpening()
		first.lanes[vsr.LaneApply].work.put(first.process, 300*ms, func() {})
		w.runFor(250 * ms)
		first.crash(true)
		apart(w, cast)
		w.isolate()
		w.edges[0].start()
		w.until("the late command was answered", func() bool { return late.told })
		w.expect(late.commit == 0, "the late command did not run")
		w.expectNoTimeLost()
	})
}

// gain returns how far a replica's expiry clock is ahead of the true time.
func (m *machine) gain() time.Duration {
	m.w.until("it knew the clock", func() bool { return m.node.Clock().Told().Clock != 0 })
	count := m.node.Clock().Told()
	return count.Clock - count.Skipped - epoch - m.w.now
}

// expectNoTimeLost looks at the clock itself. A gateway that kept running hides a slow one, since it marks its overdue writes.
func (w *World) expectNoTimeLost() {
	w.expect(-w.primary().gain() < time.Second, "the cluster's clock lost no time")
}

func TestCountThatWaitedLosesNoTimeIfTheFirstPrimaryDies(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{time.Second, 3 * time.Second} {
		loseTheFirstPrimary(t, func(*World, []*machine) {}, func(w *World, cast []*machine) {
			rest := slices.DeleteFunc(slices.Clone(cast), func(m *machine) bool { return m.dead })
			w.isolate(rest[0].index, rest[1].index)
			w.runFor(gap)
		})
	}
}

// The next primary has a slow wall clock. As a backup it heard only the first primary, or else all but one, of whom another is slow.
func TestSlowWallClocksPassNoLowCount(t *testing.T) {
	t.Parallel()
	for _, twoAreSlow := range []bool{false, true} {
		loseTheFirstPrimary(t, func(w *World, cast []*machine) {
			unheard := cast[2:]
			cast[0].wallError = -time.Minute
			if twoAreSlow {
				cast[2].wallError, unheard = -time.Minute, cast[3:4]
			}
			for _, m := range unheard {
				w.network.cut[m.index][cast[0].index] = true
			}
		}, func(w *World, cast []*machine) {
			for a := range cast {
				for b := range cast {
					w.network.cut[a][b] = a != b
				}
			}
			w.runFor(3 * time.Second)
			for i := range cast {
				w.network.cut[i][cast[0].index], w.network.cut[cast[0].index][i] = false, false
			}
			w.until("it led", func() bool { return cast[0].node.Status().IsPrimary })
		})
	}
}

// The backups may serve at any moment around the step, with or without the lead that the primary logs for it.
func TestWallClocksThatStepDuringAColdStartRaiseNoBackupsClock(t *testing.T) {
	t.Parallel()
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
			first := w.awaitOpening()
			for _, m := range cast {
				if m != first {
					m.lanes[vsr.LaneApply].work.put(m.process, 150*ms+delay, func() {})
				}
			}
			w.until("the primary served", func() bool { return first.node.Status().IsPrimary && first.node.Status().Applied > 0 })
			w.runFor(100 * ms)
			w.setClocks(2*time.Second, cast...)
			w.runFor(time.Second)
			w.expect(first.gain() < time.Second, "the clock kept to real time")
		})
	}
}

// See journal/bugs/write-ran-late-just-after-a-cold-start.md.
func TestAWriteJustAfterAColdStartDoesNotRunLate(t *testing.T) {
	t.Parallel()
	if err := Run(280437015, nil).Err; err != nil {
		t.Error(err)
	}
}
