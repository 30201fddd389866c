package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/clock"
)

// outage stops the replicas for 25 s, and the gateway of a waiting command too. Their wall clocks are set meanwhile.
// The command must then be refused for a reason, or run if that is 0.
func outage(t *testing.T, within, setBy time.Duration, edgeRuns bool, reason uint64) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		d, edge := w.devices[0], w.edges[0]
		w.expect(w.runs(time.Second), "a command ran before")
		each(cast, func(m *machine) { m.crash(true) })()
		command := w.valve(within)
		w.runFor(50 * ms)
		if d.powerOff(); !edgeRuns {
			edge.crash()
		}
		w.runFor(25 * time.Second)
		w.setClocks(setBy, cast...)
		each(cast, (*machine).start)()
		if !edgeRuns {
			edge.start()
		}
		w.settle()
		d.bootID = [16]byte{}
		d.boot()
		w.until("the command was answered", func() bool { return command.told })
		if command.refusal != reason || command.not != (reason != 0) {
			w.failf("a command with a deadline of %v got reason %d, and not %d", within, command.refusal, reason)
		}
		w.expect(w.runs(time.Second), "a new command ran")
	})
}

func TestDeadlinesOutlastAnOutageThatAnEdgeCounts(t *testing.T) {
	t.Parallel()
	for _, setBy := range []time.Duration{0, -24 * time.Second} {
		outage(t, 15*time.Second, setBy, true, wire.RefusedLate)
		outage(t, time.Minute, setBy, true, 0)
	}
}

func TestAnOutageThatNobodyCountsEndsEveryDeadline(t *testing.T) {
	t.Parallel()
	for _, within := range []time.Duration{15 * time.Second, time.Minute, wire.MaxDeadline} {
		outage(t, within, 0, false, wire.RefusedTimeUnknown)
	}
}

func TestClocksSetBackWhileNothingRunsStretchNoDeadline(t *testing.T) {
	t.Parallel()
	outage(t, 15*time.Second, -24*time.Second, false, wire.RefusedTimeUnknown)
}

// The replicas see just what they see in the next story.
func TestClocksSetAheadInAnOutageCallNoTimelyWriteLate(t *testing.T) {
	t.Parallel()
	outage(t, 2*time.Minute, time.Hour, true, wire.RefusedTimeUnknown)
}

// The edge's whole machine is frozen, with its clocks, and its count is the only one to survive.
func TestACountFromAFrozenMachineStretchesNoDeadline(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		d, edge := w.devices[0], w.edges[0]
		w.expect(w.runs(time.Second), "a command ran before")
		each(cast, func(m *machine) { m.crash(true) })()
		late := w.valve(15 * time.Second)
		w.runFor(50 * ms)
		d.powerOff()
		edge.proc.paused = true
		w.runFor(25 * time.Second)
		edge.proc.skew -= 25 * time.Second
		edge.proc.resume()
		each(cast, (*machine).start)()
		d.bootID = [16]byte{}
		d.boot()
		w.until("the command was answered", func() bool { return late.told })
		w.expect(late.refusal == wire.RefusedTimeUnknown, "it was refused, since the time is unknown")
		w.expectNoTimeLost()
	})
}

// powerCut stops every replica and edge for a time.
func (w *World) powerCut(length time.Duration, meanwhile func()) {
	each(w.machines, func(m *machine) { m.crash(true) })()
	w.edges[0].crash()
	meanwhile()
	w.runFor(length)
	each(w.machines, (*machine).start)()
	w.edges[0].start()
}

// The gateway keeps running, and sets the new command's deadline by what it read of the clock before the outage.
func TestAReadingFromBeforeAnOutageStretchesNoNewDeadline(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.expect(w.runs(time.Second), "a command ran before")
		stamp := w.oracle.lastClock - w.now
		w.powerCut(3*time.Second, func() { w.setClocks(-2*time.Second, cast...) })
		w.settle()
		w.expect(w.primary().node.Clock().Told().Clock > stamp+w.now+wire.MaxDeadline, "no deadline that is set by that reading holds")
	})
}

func TestARunningGatewayRetriesATimelyWriteAfterALostCount(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		w.expect(w.runs(time.Second), "a command ran before")
		var command *write
		w.powerCut(2*time.Second, func() { command = w.valve(time.Minute) })
		w.until("the command was answered", func() bool { return command.told })
		w.expect(command.commit != 0 && w.oracle.lostCounts == 1, "the count was lost, and the command ran")
	})
}

func TestTheExpiryClockCountsOutagesByTheWallClocksAndNeverFalls(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		cast[1].wallError, cast[2].wallError = year, -year
		for range 2 {
			w.powerCut(30*time.Second, func() {})
			w.put()
			told := time.Duration(w.edges[0].core.Uplink.ExpiryClock(w.edges[0].proc.Now())) * ms
			w.expect((told-epoch-w.now).Abs() < time.Second, "the edge's expiry clock had the true time")
		}
		w.expect(w.oracle.reference.Timing().Skipped == 2*wire.ClockJump, "the log had both jumps")
		before := w.oracle.lastExpiry
		w.powerCut(time.Second, func() { w.setClocks(-time.Hour, cast...) })
		w.put()
		w.expect(w.oracle.lastExpiry >= before, "wall clocks that were set back did not take it back")
	})
}

// The second edge is frozen throughout the first outage and the jump, and is the only node to outlast the second.
func TestACountThatHasMissedAJumpIsNoCount(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges = 2
	script(t, p, func(w *World, cast []*machine) {
		w.runFor(time.Second)
		w.edges[1].proc.paused = true
		w.powerCut(time.Second, func() {})
		w.settle()
		w.setClocks(-year, cast...) // so that they dispute no count
		w.powerCut(5*time.Second, w.edges[1].proc.resume)
		w.settle()
		w.expect(w.oracle.lostCounts == 2, "the count was lost twice")
	})
}

// Another outage would lose the jump, and so add it to every deadline that had been set by it.
func TestNoEdgeIsToldOfAJumpBeforeItIsCommitted(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.powerCut(time.Second, func() {})
		first, edge := w.awaitOpening(), w.edges[0]
		w.runFor(clock.Patience - 50*ms)
		each(cast, func(m *machine) { m.stalledTil = w.now + 200*ms })()
		w.runFor(150 * ms)
		w.expect(first.node.Clock().Now().Skipped == wire.ClockJump && w.oracle.lostCounts == 0, "the jump waited for the disks")
		w.expect(edge.core.Uplink.Clock(edge.proc.Now()) == 0, "the edge had been told no time")
	})
}

// Nobody knows the clock, so the date comes from the wall clocks alone. Their first readings have waited.
func TestAReplicaThatIsFrozenAsItStartsColdKnowsTheDate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.powerCut(time.Second, func() {})
		w.isolate(cast[0].index)
		w.runFor(ms)
		for _, peer := range cast[1:] {
			cast[0].node.Clock().HearWall(peer.index, w.wall().Add(-time.Second))
		}
		w.runFor(50 * ms)
		w.isolate()
		w.runFor(400 * ms)
		w.expect(w.wall().Sub(cast[0].node.Date()).Abs() < 10*ms, "it had the true date")
	})
}
