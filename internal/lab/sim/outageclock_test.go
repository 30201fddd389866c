package sim

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// outage stops the replicas for 25 s, and the gateway of a waiting command too. Their wall clocks are set meanwhile.
// It reports whether the command then ran.
func outage(t *testing.T, within, setBy time.Duration, edgeRuns bool) (ran bool) {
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
		ran = command.commit != 0
	})
	return ran
}

func TestDeadlinesOutlastAnOutageInWhichTheGatewayReboots(t *testing.T) {
	t.Parallel()
	for _, edgeRuns := range []bool{false, true} {
		if outage(t, 15*time.Second, 0, edgeRuns) || !outage(t, time.Minute, 0, edgeRuns) {
			t.Errorf("with right clocks, and the edge running %v, a deadline was misjudged", edgeRuns)
		}
	}
	if outage(t, 15*time.Second, -24*time.Second, true) {
		t.Error("a command ran late though an edge had kept counting")
	}
}

// See journal/bugs/deadlines-outlived-a-fall-of-the-clock.md.
func TestClocksSetBackWhileNothingRunsStretchNoDeadline(t *testing.T) {
	t.Parallel()
	var shown error
	if outage(t, 15*time.Second, -24*time.Second, false) {
		shown = errors.New("a command with a deadline of 15 s ran after 25 s")
	}
	knownbug.Expect(t, shown)
}

// See journal/bugs/timely-write-refused-after-a-jump.md.
func TestClocksSetAheadInAnOutageEndNoDeadlineOfAGatewayThatRebooted(t *testing.T) {
	t.Parallel()
	var shown error
	if !outage(t, 2*time.Minute, time.Hour, true) {
		shown = errors.New("a command with a deadline of 2 minutes was refused after 25 s")
	}
	knownbug.Expect(t, shown)
}
