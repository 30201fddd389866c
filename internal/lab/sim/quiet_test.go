package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (w *World) allRest() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.rests() })
}

// told returns the last State that a replica has sent the first edge, and whether the edge still relies on it.
func (w *World) told(m *machine) (*wire.State, bool) {
	e := w.edges[0]
	return e.core.Uplink.Serving(e.proc.Now(), m.index)
}

// idlePlan has no gateway that writes to keep its lease.
func idlePlan() plan {
	p := calmPlan()
	p.Leasing = 0
	return p
}

func TestAnIdleGroupSaysLittleAndIsStillHeard(t *testing.T) {
	t.Parallel()
	script(t, idlePlan(), func(w *World, cast []*machine) {
		w.until("all replicas rested", w.allRest)
		view, clocks, awake := cast[0].node.Status().View, map[uint64]bool{}, 0
		for range 3 * time.Second / ms {
			w.runFor(ms)
			for _, m := range cast {
				_, heard := w.told(m)
				w.expect(heard, fmt.Sprintf("the edge heard replica %d", m.index))
				w.expect(!w.standing(m).Starved, "no replica counted as starved")
			}
			if !w.allRest() {
				awake++ // the index takes a step after some of the empty entries
			}
			state, _ := w.told(cast[1])
			clocks[state.Clock] = true
		}
		w.expect(awake < 600, fmt.Sprintf("all rested, but some replica was awake for %d ms in 3 s", awake))
		w.expect(len(clocks) <= 31, fmt.Sprintf("a link was quiet, but it carried %d states in 3 s", len(clocks)))
		w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view had lasted")
	})
}

func TestAWriteEndsARestAndIsNewsOnEveryLink(t *testing.T) {
	t.Parallel()
	script(t, idlePlan(), func(w *World, cast []*machine) {
		for phase := range 6 {
			w.until("all replicas rested", w.allRest)
			w.runFor(time.Duration(phase) * 20 * ms)
			w.put()
			commit := cast[0].node.Status().Number
			w.runFor(70 * ms) // for a beat, and a tick each to apply and to tell
			for _, m := range cast {
				state, _ := w.told(m)
				w.expect(!m.rests() && state.Commit >= commit, fmt.Sprintf("replica %d was awake, and had told of commit %d", m.index, commit))
			}
		}
	})
}

// A backup that is still resting when the timeout passes would notice only at its next slow tick.
func TestARestEndsBeforeASilentPrimaryTimesOut(t *testing.T) {
	t.Parallel()
	for phase := range 6 {
		script(t, idlePlan(), func(w *World, cast []*machine) {
			w.until("all replicas rested", w.allRest)
			w.runFor(time.Duration(phase) * 10 * ms)
			began := w.now
			cast[0].paused = true
			w.until("another replica led", func() bool {
				for _, m := range cast[1:] {
					w.expect(!m.rests() || w.now-began < 140*ms, "no backup rested beside a silent primary")
				}
				return slices.ContainsFunc(cast[1:], (*machine).leads)
			})
			w.expect(w.now-began <= 200*ms, fmt.Sprintf("the election was in time, but it took %v", w.now-began))
		})
	}
}
