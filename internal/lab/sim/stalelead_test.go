package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// stopAsTheDateSteps sets the wall clocks ahead, and cuts the replicas' power once they have stored
// the entry with the new lead. No disk says that it was committed, so none applies it before a view opens.
func (w *World) stopAsTheDateSteps(cast []*machine, by time.Duration) {
	w.runFor(2 * time.Second)
	w.setClocks(by, cast...)
	w.until("the lead was committed", func() bool { return w.oracle.reference.Lead() != 0 })
	each(cast, func(m *machine) { m.crash(true) })()
}

// The entry that opens the cold start has a guess by the old lead, and so is ahead of the wall clocks.
// See journal/bugs/cold-start-guessed-by-an-old-lead.md.
func TestAPrimaryDoesNotTakeItsOwnGuessForAnUnknownOutage(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.stopAsTheDateSteps(cast, 2*time.Second)
		w.edges[0].crash()
		w.runFor(time.Second)
		each(cast, (*machine).start)()
		w.edges[0].start()
		w.put()
		w.expectNoTimeLost()
		w.expect(w.primary().gain() < 3*time.Second, "the expiry clock gained no more than the wall clocks had")
	})
}

// The first primary dies before it has applied the log. See journal/bugs/cold-start-guessed-by-an-old-lead.md.
func TestAPrimaryDoesNotTakeAnothersGuessForAnUnknownOutage(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.stopAsTheDateSteps(cast, 2*time.Second)
		w.edges[0].crash()
		w.runFor(time.Second)
		each(cast, (*machine).start)()
		first := w.awaitOpening()
		first.lanes[vsr.LaneApply].work.put(first.process, time.Second, func() {})
		w.runFor(100 * ms)
		first.crash(true)
		w.edges[0].start()
		w.put()
		w.expect(w.primary().gain() < 3*time.Second, "the expiry clock gained no more than the wall clocks had")
	})
}

// One slow clock of three allows any earlier date, such as the one that the old lead gives.
func TestANewPrimaryDoesNotGoBackToTheDateBeforeTheLastLead(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.stopAsTheDateSteps(cast, time.Minute)
		cast[4].wallError = -time.Hour
		each(cast[2:], (*machine).start)()
		w.leaveOut(cast[0], cast[1])
		w.put()
		w.expect((w.oracle.reference.Lead()+time.Minute).Abs() < time.Second, "the date did not fall")
	})
}

// The step enters the clock, and so changes no lead. The next primary's own wall clock has been set again, to a third time.
func TestABackupTakesAStepByWhichAColdStartSetTheClock(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		each(cast, func(m *machine) { m.crash(true) })()
		w.edges[0].crash()
		w.runFor(100 * ms)
		each(cast, (*machine).start)()
		w.edges[0].start()
		first := w.awaitOpening()
		backups := slices.DeleteFunc(slices.Clone(cast), func(m *machine) bool { return m == first })
		w.runFor(200 * ms)
		w.setClocks(year, backups[:3]...)
		w.until("the primary set the clock", func() bool { return first.node.Clock().Now().Clock != 0 })
		w.setClocks(time.Hour, backups[0])
		w.settle()
		w.runFor(100 * ms) // for each backup's next tick
		for _, m := range backups {
			w.expect(m.node.Date().Sub(first.node.Date()).Abs() < time.Second, "every backup had the primary's date")
		}
		w.until("the handover began", func() bool { return first.node.Handover(backups[0].index) == nil })
		w.until("the next primary led", backups[0].leads)
		w.put()
	})
}
