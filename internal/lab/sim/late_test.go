package sim

import (
	"testing"
	"time"
)

// valve hands the first device a command that must run within a time.
func (w *World) valve(within time.Duration) *write {
	d := w.devices[0]
	return d.queue(w.oracle.newWrite(d, topics[0]), within)
}

// An entry that got its time as the write arrived would commit after the outage, and look punctual.
func TestDeadlineCountsTheTimeWithoutAQuorum(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		punctual := w.valve(time.Second)
		w.until("a command ran in time", func() bool { return punctual.told })
		w.runFor(50 * ms)
		for _, m := range cast[1:] {
			m.stalledTil = w.now + 3*time.Second
		}
		late := w.valve(2 * time.Second)
		w.until("the late command was answered", func() bool { return late.told })
		w.expect(punctual.commit != 0 && late.not, "only the first command ran")
	})
}

// Had the primary logged the command, the cold start would have to commit it.
func TestADeadlineHoldsThoughAPrimaryWithoutAQuorumLosesPower(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.expect(w.runs(time.Second), "a command ran before")
		each(cast[1:], func(m *machine) { m.crash(true) })()
		w.runFor(20 * ms)
		late := w.valve(time.Second)
		w.runFor(50 * ms)
		cast[0].crash(true)
		w.runFor(3 * time.Second)
		each(cast, (*machine).start)()
		w.until("the command was answered", func() bool { return late.told })
		w.expect(late.not, "it did not run")
	})
}

// A primary whose peers have all died must not be left with its own clock.
func TestOneWrongClockDoesNotSetTheLogsTime(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		cast[0].wallError = 24 * time.Hour
		for _, m := range cast[1:] {
			m.crash(false)
		}
		w.runFor(5 * ms)
		orphan := w.devices[1].write(topics[0])
		w.runFor(20 * ms)
		for _, m := range cast[1:] {
			m.start()
		}
		w.until("the write was acknowledged", func() bool { return orphan.told })
		command := w.valve(10 * time.Second)
		w.until("a command was answered", func() bool { return command.told })
		w.expect(command.commit != 0, "the command ran")
		w.expectRightDate()
	})
}

// A step is believed once it has lasted, so these clocks are wrong for long.
func TestOneWrongClockDoesNotSetTheDate(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		cast[0].wallError = 24 * time.Hour
		w.runFor(10 * time.Second)
		w.expectRightDate()
		for _, m := range cast[1:] {
			m.crash(false)
		}
		w.runFor(10 * time.Second)
		w.expect(cast[0].node.Date().Sub(w.wall()).Abs() < time.Second, "a replica that is left alone keeps the date")
	})
}

// The edge takes a write while it is cut off, and so has not heard of the revocation.
func TestRevokedWriteWaitsAtAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		edge, d := w.edges[0], w.devices[0]
		edge.strand(cast[4])
		forged := d.write(topics[0])
		w.runFor(100 * ms)
		d.proc.paused = true
		w.revokeNow(d.cred)
		w.until("the revocation was committed", func() bool { return d.cred.revokedBefore != 0 })
		edge.strandedWith = nil
		w.isolate()
		w.runFor(time.Second)
		w.expect(forged.commit == 0, "the write did not run")
	})
}
