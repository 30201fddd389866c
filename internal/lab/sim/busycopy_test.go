package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (m *machine) bytesInFiles() int64 {
	free, _ := m.fs.Free() // a simulated file system always knows
	return roomyDisk - free
}

// keepBusy writes without a pause to a log of a limited size, until stop.
func (w *World) keepBusy(maxBytes int64) (stop func()) {
	w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: maxBytes}, broker.FieldMaxBytes))
	busy := true
	w.self.every(4*ms, func() {
		if busy {
			w.devices[0].write(topics[0])
		}
	})
	return func() { busy = false }
}

// The further away a copy is, the less it gains on the log, and the more of it passes through its disk.
func TestAMoveInABusyGroupStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{5 * ms, 20 * ms, 23 * ms, 26 * ms} {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			t.Parallel()
			p := planOf(3)
			p.DiskBudget = 256 << 10
			script(t, p, func(w *World, cast []*machine) {
				stop := w.keepBusy(p.DiskBudget / 2)
				w.runFor(5 * time.Second)
				v := w.startMove(cast[1])
				v.next.following.distance = distance
				var most int64
				for end := w.now + 40*time.Second; w.now < end && !v.done; w.runFor(10 * ms) {
					most = max(most, v.next.bytesInFiles())
				}
				w.expect(v.done, "it took over under load")
				if most > p.DiskBudget {
					t.Errorf("the copy took %d bytes of %d", most, p.DiskBudget)
				}
				stop()
			})
		})
	}
}

// At this distance a copy gains a few percent on the log, which is less than a checkpoint for each time that the log is replaced.
func TestAMoveEndsThoughItsLinkCarriesLittleMoreThanTheLogGrows(t *testing.T) {
	t.Parallel()
	for start := 5 * time.Second; start < 5500*ms; start += 170 * ms {
		t.Run(fmt.Sprint(start), func(t *testing.T) {
			t.Parallel()
			p := planOf(3)
			p.DiskBudget = 256 << 10
			script(t, p, func(w *World, cast []*machine) {
				stop := w.keepBusy(p.DiskBudget / 2)
				w.runFor(start)
				v := w.startMove(cast[1])
				v.next.following.distance = 29 * ms
				for end := w.now + 26*time.Second; w.now < end && !v.done; w.runFor(10 * ms) {
					w.expect(v.next.bytesInFiles() <= p.DiskBudget, "the copy stayed within its budget")
				}
				w.expect(v.done, "it took over under load")
				stop()
			})
		})
	}
}

// The source has little room to lend, so it releases what follows the second checkpoint unless the copy takes that first.
func TestASlowCopyDoesNotFallOffTheLogAfterItsSecondCheckpoint(t *testing.T) {
	t.Parallel()
	p := planOf(3)
	p.DiskBudget = 80 << 10
	script(t, p, func(w *World, cast []*machine) {
		stop := w.keepBusy(p.DiskBudget / 4)
		w.runFor(3 * time.Second)
		v := w.startMove(cast[1])
		v.next.following.distance = 28 * ms
		w.runFor(14 * time.Second)
		w.expect(v.done, "it took over under load")
		stop()
	})
}

// The group writes more while a checkpoint crosses the link than it retains.
func TestAMoveEndsThoughItsGroupRetainsAlmostNoLog(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{64 << 10, 256 << 10} {
		p := planOf(3)
		p.DiskBudget = budget
		script(t, p, func(w *World, cast []*machine) {
			stop := w.keepBusy(2048)
			w.runFor(5 * time.Second)
			v := w.startMove(cast[1])
			v.next.following.distance = 27 * ms
			for end := w.now + 40*time.Second; w.now < end && !v.done; w.runFor(10 * ms) {
				w.expect(!cast[0].node.Status().Refusing, "no write was refused for the copy's sake")
			}
			w.expect(v.done, "it took over under load")
			stop()
		})
	}
}

// The primary has the larger budget, so it trims its log later than the backups do. A dead backup says nothing of what it lacks.
func TestAResizeEndsThoughOnlyThePrimaryHasWhatANewReplicaLacks(t *testing.T) {
	t.Parallel()
	for dead := range 2 {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			t.Parallel()
			p := planOf(5)
			p.DiskBudget, p.VSR.CheckpointBytes = 96<<10, 1<<30
			script(t, p, func(w *World, old []*machine) {
				old[0].crash(false)
				old[0].budget = 1 << 30
				old[0].start()
				w.settle()
				for !old[0].leads() {
					_ = w.primary().node.StepAside(time.Minute) // one that is refused is tried again
					w.runFor(time.Second)
				}
				stop := w.keepBusy(16 << 10)
				c := w.startResize(3)
				late := c.machines[0]
				for _, m := range c.machines[1:] {
					m.walledIn = true
				}
				w.until("a new replica ran", func() bool { return !late.dead })
				late.paused = true
				w.runFor(3 * time.Second)
				each(old[1:1+dead], func(m *machine) { m.crash(false) })()
				for _, m := range old[1+dead:] {
					_, _, lacks := m.disk.Hole(late.node.Status().Head+1, late.node.Status().Head+1)
					w.expect(lacks, "the backups had trimmed what the new replica lacked")
				}
				late.resume()
				for _, m := range c.machines[1:] {
					m.walledIn = false
				}
				w.awaitResize(c)
				stop()
			})
		})
	}
}

// These new replicas keep up, but always some way behind, as all do in a saturated group.
func TestAResizeEndsThoughItsNewReplicasNeverComeClose(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{220 * ms, 400 * ms} {
		p := planOf(3)
		p.VSR = vsr.Config{ChunkBytes: vsr.MaxChunkBytes}
		script(t, p, func(w *World, _ []*machine) {
			w.self.every(5*ms, func() { w.command(broker.AppendFull(nil, false)) })
			c := w.startResize(3)
			w.until("the new replicas ran", func() bool { return !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.dead }) })
			each(c.machines, func(m *machine) { m.syncTime = sync })()
			w.runFor(15 * time.Second)
			w.awaitResize(c)
			each(c.machines, func(m *machine) { m.syncTime = 0 })()
		})
	}
}
