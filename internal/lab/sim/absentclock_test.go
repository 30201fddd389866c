package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// leaveOut has the replicas that run start without the others.
func (w *World) leaveOut(absent ...*machine) {
	w.runFor(time.Second)
	var gone [vsr.MaxReplicas]bool
	for _, m := range absent {
		m.bad, gone[m.index] = true, true
	}
	w.expect(w.giveLeave(gone) == nil, "the start was accepted")
}

// One of the three machines that return has no battery, and goes on from the time at which it stopped.
func TestOneSlowClockOfThreeDoesNotSetTheDate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.stopPastADeadline(cast)
		cast[4].wallError = -24 * time.Second
		for _, m := range cast[2:] {
			m.start()
		}
		w.edges[0].start()
		w.leaveOut(cast[0], cast[1])
		w.expectRightDate()
	})
}

func TestOneFastClockEndsNoDeadlineThatAnEdgeKeptCounting(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(2 * time.Second)
		cast[4].wallError = time.Hour
		for _, m := range cast {
			m.crash(true)
		}
		command := w.valve(time.Minute)
		for _, m := range cast[2:] {
			m.start()
		}
		w.leaveOut(cast[0], cast[1])
		w.until("the command was answered", func() bool { return command.told })
		w.expect(command.commit != 0 && w.primary().gain() < time.Second, "it ran, and the clock kept to real time")
	})
}

// Half of the clocks that remain are wrong, though they are a minority of all.
func TestNoMinorityOfClocksStretchesADeadlineAfterAStartWithout(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{-24 * time.Second, 24 * time.Second} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			cast[3].wallError, cast[4].wallError = wrong, wrong
			_, late := w.stopPastADeadline(cast)
			for _, m := range cast[1:] {
				m.start()
			}
			w.edges[0].start()
			w.leaveOut(cast[0])
			w.until("the late command was answered", func() bool { return late.told })
			w.expect(late.commit == 0, "the late command did not run")
			w.expectNoTimeLost()
			w.runFor(time.Second)
			w.expect(w.runs(time.Minute), "a timely one ran")
		})
	}
}

func TestNoMinorityOfClocksSetsTheDateWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			cast[3].wallError, cast[4].wallError = wrong, wrong
			cast[0].crash(true)
			for _, m := range cast[1:] {
				w.runFor(2 * time.Second)
				m.crash(true)
				m.start()
			}
			w.runFor(10 * time.Second)
			w.expectRightDate()
			for _, m := range cast[1:] {
				w.expect(m.node.Date().Sub(w.wall()).Abs() < time.Second, "every replica has the true date")
			}
		})
	}
}

// The next two primaries do not hear one of the three clocks that are set.
func TestNoRecordsTimeFallsAfterAStepThatSomeReplicasMissed(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(time.Second)
		deaf := &w.network.cut[cast[4].index]
		deaf[cast[1].index], deaf[cast[2].index] = true, true
		w.runFor(100 * ms)
		w.setClocks(time.Minute, cast[0], cast[3], cast[4])
		w.runFor(8 * time.Second)
		w.put()
		cast[0].crash(true)
		w.put()
		records := w.primary().since(time.Unix(0, 1))
		w.expect(deaf[w.primary().index], "a replica that missed the step leads")
		w.expect(slices.IsSortedFunc(records, func(a, b wire.Record) int { return cmp.Compare(a.Time, b.Time) }), "no time fell")
	})
}

// The next primary last read two of the three clocks just before they were set, and those readings still count.
func TestNoRecordsTimeFallsAfterAStepThatOldReadingsDeny(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(time.Second)
		w.setClocks(time.Minute, cast[0], cast[3], cast[4])
		// So that it keeps reading them as they were.
		stale := func() {
			for _, m := range cast[3:] {
				cast[1].node.Clock().HearWall(m.index, w.wall())
			}
		}
		for _, m := range cast[3:] {
			w.network.cut[m.index][cast[1].index] = true
		}
		for range 55 {
			stale()
			w.runFor(100 * ms)
		}
		w.put()
		w.expect(w.oracle.reference.Lead() != 0, "the first primary had followed the step")
		w.until("the handover began", func() bool { return cast[0].node.Handover(cast[1].index) == nil })
		w.until("the next primary led", cast[1].leads)
		w.put()
		w.isolate()
		records := w.primary().since(time.Unix(0, 1))
		w.expect(slices.IsSortedFunc(records, func(a, b wire.Record) int { return cmp.Compare(a.Time, b.Time) }), "no time fell")
	})
}

func TestAReadFromATimeFindsRecordsThatWereDatedAhead(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.setClocks(time.Minute, cast...)
		w.runFor(8 * time.Second)
		w.put()
		w.setClocks(0, cast...)
		w.runFor(8 * time.Second)
		w.expectRightDate()
	})
}

// The entry that opens the cold start has the count's time, by which the two right clocks would be behind the log.
func TestACountThatIsAheadDoesNotLeaveOneFastClockToDecide(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(2 * time.Second)
		cast[4].wallError = 18 * time.Hour
		w.jumped += time.Minute
		w.edges[0].proc.skew += time.Minute
		each(cast, func(m *machine) { m.crash(true) })()
		each(cast[2:], (*machine).start)()
		w.leaveOut(cast[0], cast[1])
		w.put()
		w.expect(w.primary().gain() < 2*time.Minute, "the clock gained no more than the count had")
	})
}

// Its readings of the other wall clocks are too old by the time that it first looks at them.
func TestAPrimaryThatIsFrozenInAColdStartDoesNotGoByItsOwnClock(t *testing.T) {
	t.Parallel()
	for _, edgeCounts := range []bool{true, false} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			w.runFor(2 * time.Second)
			if !edgeCounts {
				w.edges[0].crash()
			}
			each(cast, func(m *machine) { m.crash(true) })()
			each(cast, (*machine).start)()
			first := w.awaitOpening()
			first.lanes[vsr.LaneApply].work.put(first.process, 100*ms, func() {})
			w.runFor(50 * ms)
			w.isolate(first.index)
			each(cast, freeze)()
			first.wallError = 18 * time.Hour
			w.runFor(4 * time.Second)
			first.resume()
			w.runFor(50 * ms)
			w.isolate()
			each(cast, (*machine).resume)()
			if !edgeCounts {
				w.edges[0].start()
			}
			w.put()
			w.settle()
			w.expect(w.primary().gain() < time.Second, "the clock kept to real time")
		})
	}
}

// Monotonic clocks jump, and date the log ahead of the right wall clocks. See journal/bugs/fast-clock-decides-behind-a-log-dated-ahead.md.
func TestOneFastClockDoesNotDecideThoughTheLogIsDatedAhead(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(2 * time.Second)
		cast[4].wallError = 5 * time.Hour
		w.jumped += 2 * time.Second
		each(cast, func(m *machine) { m.skew += 2 * time.Second })()
		w.put()
		w.put()
		each(cast, func(m *machine) { m.crash(true) })()
		each(cast[2:], (*machine).start)()
		w.leaveOut(cast[0], cast[1])
		w.put()
		w.expect(w.primary().gain() < 3*time.Second, "the expiry clock gained no more than the wall clocks had")
	})
}

// The replicas see what they see in the story above, but here the one clock that is ahead is right.
func TestTwoClocksBehindTheLogDoNotOutvoteTheRightOne(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.put()
		waited, _ := w.stopPastADeadline(cast)
		cast[2].wallError, cast[3].wallError = -time.Minute, -time.Minute
		each(cast[2:], (*machine).start)()
		cast[2].node.Clock().Hear(waited)
		w.edges[0].start()
		w.leaveOut(cast[0], cast[1])
		w.put()
		w.expectNoTimeLost()
	})
}
