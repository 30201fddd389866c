package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/replica/healing"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// stopPatience is many times what any start of a story's group takes.
const stopPatience = 5 * time.Second

// stopped returns an error if the group commits nothing, with what a replica says of that.
func (w *World) stopped(witness *machine) error {
	if w.commitsWithin(stopPatience) {
		return nil
	}
	return fmt.Errorf("nothing was committed in %v, and replica %d says %q", stopPatience, witness.index, witness.node.Status().Reason)
}

// stoppedWithoutRemedy is stopped for a stop that may need an operator, who starts without the replicas that the witness waits for.
func (w *World) stoppedWithoutRemedy(witness *machine) error {
	if w.stopped(witness) == nil {
		return nil
	}
	var gone [vsr.MaxReplicas]bool
	for _, i := range witness.node.Status().Waiting {
		gone[i], w.machines[i].bad = true, true
	}
	w.giveLeave(gone)
	return w.stopped(witness)
}

// unfenced returns an error if a site is not excused within four times the fence's delay.
func (w *World) unfenced(site []*machine) error {
	w.commitLargeEntries(4 * w.plan.VSR.FenceAfter)
	if w.excuses(site) {
		return nil
	}
	return fmt.Errorf("the site was not fenced in %v", 4*w.plan.VSR.FenceAfter)
}

// hangDisks returns what frees them, which in the simulator takes a restart.
func hangDisks(machines ...*machine) (free func()) {
	each(machines, func(m *machine) { m.stalledTil = m.w.now + time.Hour })()
	return func() { cutPower(machines) }
}

// lateFenceScript fences only after a stalled connection has been replaced.
func lateFenceScript(t *testing.T, story func(w *World, cast []*machine)) {
	t.Helper()
	p := calmPlan()
	p.VSR.FenceAfter = 2 * linkSilence
	script(t, p, story)
}

func TestAnUnreadableLogBesideAFenceStopsNoWrites(t *testing.T) {
	t.Parallel()
	var shown error
	fenceScript(t, 5, func(w *World, cast []*machine) {
		w.holdLog(1 << 20)
		w.churn(50)
		w.fence(false, cast[3:]...)
		cast[2].crash(true)
		mend := cast[2].failReads(refusal{"l", 0, roomyDisk})
		cast[2].start()
		shown = w.stopped(cast[0])
		mend()
	})
	knownbug.Expect(t, shown)
}

// See journal/bugs/half-working-site-was-never-fenced.md.
func TestARestartJustAfterASitesDisksHangHasARemedy(t *testing.T) {
	t.Parallel()
	var shown error
	lateFenceScript(t, func(w *World, cast []*machine) {
		free := hangDisks(cast[3:]...)
		w.commitLargeEntries(w.plan.VSR.FenceAfter / 3)
		cutPower(cast[2:3])
		shown = w.stoppedWithoutRemedy(cast[0])
		free()
	})
	knownbug.Expect(t, shown)
}

// See journal/bugs/fences-that-come-late-or-never.md.
func TestAHalfWorkingSiteIsFencedThoughOneOfItsReplicasIsHeardOnlyByTheOther(t *testing.T) {
	t.Parallel()
	var shown error
	lateFenceScript(t, func(w *World, cast []*machine) {
		neighbour, hidden := cast[3].index, cast[4].index
		w.impairSite(pathFault{large: true, in: true, out: true}, neighbour, hidden)
		w.network.intercept = func(from, to int, _ vsr.Message) bool {
			return (from == hidden || to == hidden) && from != neighbour && to != neighbour
		}
		shown = w.unfenced(cast[3:])
		w.network.site, w.network.intercept = nil, nil
	})
	knownbug.Expect(t, shown)
}

// See journal/bugs/fences-that-come-late-or-never.md.
func TestWritesResumeWhenASiteReturnsThoughADiskHungJustAfterItsLoss(t *testing.T) {
	t.Parallel()
	var shown error
	lateFenceScript(t, func(w *World, cast []*machine) {
		back := w.lose(true, cast[3:]...)
		w.commitLargeEntries(w.plan.VSR.FenceAfter / 3)
		free := hangDisks(cast[2])
		w.commitLargeEntries(w.plan.VSR.FenceAfter)
		back()
		shown = w.stoppedWithoutRemedy(cast[0])
		free()
	})
	knownbug.Expect(t, shown)
}

// See journal/bugs/slow-disks-are-fenced.md.
func TestDisksThatAreOnlySlowAreNotFenced(t *testing.T) {
	t.Parallel()
	var shown error
	fenceScript(t, 5, func(w *World, cast []*machine) {
		each(cast[3:], func(m *machine) { m.writeRate = feedRate / 4 })()
		f := w.feed(4)
		w.runFor(stopPatience)
		if w.Paths["fence: made"] > 0 {
			shown = errors.New("disks that store a quarter of what the log gains were fenced")
		}
		f.commands = 0
		each(cast[3:], func(m *machine) { m.writeRate = 0 })()
	})
	knownbug.Expect(t, shown)
}

func TestFencedReplicasThatReturnWithHungDisksStopNoStart(t *testing.T) {
	t.Parallel()
	var shown error
	fenceScript(t, 5, func(w *World, cast []*machine) {
		back := w.fence(true, cast[3:]...)
		each(cast[:3], func(m *machine) { m.crash(true) })()
		w.runFor(time.Second)
		back()
		free := hangDisks(cast[3:]...)
		each(cast[:3], (*machine).start)()
		shown = w.stopped(cast[0])
		free()
	})
	knownbug.Expect(t, shown)
}

func TestReplicasThatKeepExitingAtTheirFirstWriteAreFenced(t *testing.T) {
	t.Parallel()
	var shown error
	lateFenceScript(t, func(w *World, cast []*machine) {
		free, failing := hangDisks(cast[3:]...), true
		w.self.every(300*ms, func() {
			if failing {
				cutPower(cast[3:])
				hangDisks(cast[3:]...)
			}
		})
		shown, failing = w.unfenced(cast[3:]), false
		free()
	})
	knownbug.Expect(t, shown)
}

func TestHealingTurnsFromASpareThatDiesSoonAfterEachStart(t *testing.T) {
	t.Parallel()
	var shown error
	healScript(t, "a5 a6", func(w *World, h *ward) {
		w.lose(false, w.machines[3])
		w.until("a spare had the seat", func() bool { return h.seat(3).Stage == healing.Copying })
		dying := h.spares[slices.IndexFunc(h.spares, func(s *spare) bool { return s.Name == h.seat(3).Spare })]
		h.refuses = true // a simulated take-over is so quick that no death could come between the copy and it
		for end := w.now + 1400*healPeriod; w.now < end && h.seat(3).Spare == dying.Name; w.runFor(10 * healPeriod) {
			dying.kill(2 * healPeriod)
		}
		if h.refuses = false; h.seat(3).Spare == dying.Name {
			shown = errors.New("it kept its seat for longer than one that gains nothing, beside a free spare")
		}
		w.until("the replica was rebuilt", func() bool { return w.machines[3].seated })
	})
	knownbug.Expect(t, shown)
}
