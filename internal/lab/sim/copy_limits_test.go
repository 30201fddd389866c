package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/replica/broker"
)

func (m *machine) bytesInFiles() int64 {
	free, _ := m.fs.Free() // a simulated file system always knows
	return roomyDisk - free
}

func TestAMoveInABusyGroupStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	var shown error
	p := planOf(3)
	p.DiskBudget = 256 << 10
	script(t, p, func(w *World, cast []*machine) {
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: p.DiskBudget / 2}, broker.FieldMaxBytes))
		busy := true
		w.self.every(4*ms, func() {
			if busy {
				w.devices[0].write(topics[0])
			}
		})
		w.runFor(5 * time.Second)
		v := w.startMove(cast[1])
		v.next.following.distance = 20 * ms
		var most, others int64
		for end := w.now + 15*time.Second; w.now < end && !v.done; w.runFor(10 * ms) {
			most, others = max(most, v.next.bytesInFiles()), max(others, cast[0].bytesInFiles())
		}
		if most > p.DiskBudget && others <= p.DiskBudget {
			shown = fmt.Errorf("the copy took %d bytes of %d, and the primary %d", most, p.DiskBudget, others)
		}
		busy = false
		w.awaitMove(v)
	})
	knownbug.Allow(t, shown)
}

// One new replica has the fork, which is committed, so it could give the others all that they lack.
func TestAResizeEndsAfterAPowerCutAtItsForkThoughAnOldMachineStaysDown(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, planOf(3), func(w *World, old []*machine) {
		w.put()
		c := w.startResize(3)
		w.awaitProposal(c, each(c.machines[1:], func(m *machine) { m.crash(true) }))
		w.until("a new replica had the fork", func() bool { return !c.machines[0].dead })
		all := slices.Concat(old, c.machines)
		each(all, func(m *machine) { m.crash(true) })()
		each(all[1:], (*machine).start)()
		if w.runFor(2 * stopPatience); !w.resizedTo(c) {
			shown = errors.New("five sound disks of six have no primary")
		}
		old[0].start()
		w.awaitResize(c)
	})
	knownbug.Expect(t, shown)
}
