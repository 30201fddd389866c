package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// See journal/bugs/write-commits-after-deadline.md.
func TestAWriteWhosePrimaryDiesIsNotCommittedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, calmPlan(), func(w *World, cast []*machine) {
		command := w.order(time.Second, func() { cast[0].paused = true })
		w.runFor(20 * ms)
		cast[0].crash(true)
		each(cast[1:], freeze)()
		w.runFor(4 * time.Second)
		w.expect(command.commit == 0, "the write waited past its deadline")
		each(cast[1:], (*machine).resume)()
		w.until("the write was answered", func() bool { return command.told })
		if command.commit != 0 {
			shown = fmt.Errorf("it was committed %v after its deadline", command.at-command.due)
		}
	})
	knownbug.Expect(t, shown)
}

func TestGatewaysWhoseDatagramsAreBlockedSoonLeaveAnEdgeWhoseBatchesDoNotArrive(t *testing.T) {
	t.Parallel()
	var shown error
	p := tempoPlan()
	p.Edges, p.ClockRate = 2, 1
	script(t, p, func(w *World, cast []*machine) {
		w.longestGap(time.Second)
		w.edges[0].blockedFrom, w.air.blocked = cast[0], true
		var writes []*write
		for _, d := range w.devices {
			writes = append(writes, d.write(topics[0]))
		}
		served := func() bool { return !slices.ContainsFunc(writes, func(wr *write) bool { return !wr.told }) }
		if w.runFor(10 * time.Second); !served() {
			shown = errors.New("a gateway still waits after 10 s")
		}
		w.until("every gateway was served", served)
		w.edges[0].blockedFrom, w.air.blocked = nil, false
	})
	knownbug.Expect(t, shown)
}
