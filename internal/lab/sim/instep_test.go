package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These keep the log growing at a set rate, on links and machines that may not keep up.

func busyPlan() plan {
	p := calmPlan()
	p.VSR = vsr.Config{PipelineBytes: 32 << 10, ChunkBytes: 4 << 10, TailBytes: 8 << 10, RelayBytes: 1, CheckpointBytes: 1 << 30}
	p.SegmentSize, p.EntryBytes = 1<<16, 1<<10
	return p
}

// A feed offers the primary of the moment so many commands every 4 ms.
type feed struct {
	commands int
	longest  time.Duration // that any has waited for its commit
}

// feedRate is about the bytes of log in a second, for a feed of four commands.
const feedRate = 55_000

// linkRate is about what that takes of a backup's link.
const linkRate = 80_000

func (w *World) feed(commands int) *feed {
	f := &feed{commands: commands}
	w.self.every(4*ms, func() {
		m, due := w.primary(), w.now
		if m == nil || w.healed {
			return
		}
		var batch []byte
		for range f.commands {
			batch = broker.AppendEndSession(batch, "nobody at all", 0)
		}
		m.run(func() {
			m.node.Commit(batch, f.commands, func(wire.Commit, error) { f.longest = max(f.longest, w.now-due) })
		})
	})
	w.runFor(3 * time.Second)
	f.longest = 0
	return f
}

func (w *World) standing(m *machine) vsr.Standing {
	return w.primary().node.Status().Standings[m.index]
}

func (w *World) slowResignations() (n uint64) {
	for _, m := range w.machines {
		n += m.node.Status().SlowResignations
	}
	return n
}

// No one peer can send faster than the log grows.
func TestBackupCatchesUpFromSeveralPeersAndIsSentNothingElse(t *testing.T) {
	script(t, busyPlan(), func(w *World, cast []*machine) {
		behind := cast[4]
		w.feed(4)
		w.isolate(behind.index)
		w.runFor(3 * time.Second)
		var free [vsr.MaxReplicas]time.Duration
		needless := 0
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if p, ok := m.(*vsr.Prepare); ok && to == behind.index && len(p.Entries) > 0 && p.Entries[0].Op > behind.node.Status().Head+300 {
				needless++
			}
			fetched, ok := m.(*vsr.Fetched)
			if ok {
				free[from] = max(free[from], w.now)
				for _, e := range fetched.Entries {
					free[from] += time.Duration(e.Size()) * time.Second / (feedRate * 3 / 4)
				}
				w.self.after(free[from]-w.now, func() { behind.deliver(from, m) })
			}
			return ok
		}
		w.isolate()
		w.runFor(1500 * ms)
		s := w.standing(behind)
		w.expect(s.Degraded && s.CatchUp > 0 && cast[0].node.Status().Margin == 1, fmt.Sprintf("it was degraded and gaining, not %+v", s))
		w.runFor(s.CatchUp + time.Second)
		w.expect(cast[0].node.Status().Margin == 2, "it was in step by about the time foretold")
		w.expect(needless < 20, fmt.Sprintf("it was not sent %d entries that it could not use", needless))
		w.network.intercept = nil
	})
}

func TestBackupCatchesUpOnALinkWithLittleToSpare(t *testing.T) {
	p := busyPlan()
	p.VSR.PipelineBytes = 1 << 20 // many seconds of the log
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.feed(4)
		w.network.narrow[behind.index] = linkRate * 5 / 4
		w.isolate(behind.index)
		w.runFor(time.Second)
		w.isolate()
		w.runFor(6 * time.Second)
		s := w.standing(behind)
		w.expect(s.Trouble == "", fmt.Sprintf("it was in step, not %+v", s))
	})
}

func TestLaggardThatAQuorumNeedsTakesACheckpointFirst(t *testing.T) {
	p := busyPlan()
	p.VSR.CheckpointBytes = 32 << 10
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.put() // nobody reads it, so the log after it is kept
		w.isolate(behind.index)
		w.feed(4)
		w.network.narrow[behind.index] = 2 * feedRate
		w.isolate(cast[1].index, cast[2].index)
		before := cast[0].node.Status().Head
		w.runFor(600 * ms)
		s := behind.node.Status()
		w.expect(w.primary() != nil && w.primary().node.Status().Commit > before && s.Transfers == 1 && !s.Whole, "writes went on before it had the history")
		w.until("it had the history", func() bool { return behind.node.Status().Whole })
	})
}

// Entries are striped, and one backup stops passing them on while it still acknowledges.
func TestEntryThatIsLateComesByAnotherWay(t *testing.T) {
	p := busyPlan()
	p.VSR.StripeBytes = 1
	script(t, p, func(w *World, cast []*machine) {
		f, dropped := w.feed(4), 0
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			_, drop := m.(*vsr.Prepare)
			if drop = drop && from == cast[2].index; drop {
				dropped++
			}
			return drop
		}
		w.runFor(time.Second)
		w.expect(f.longest < 60*ms, fmt.Sprintf("no write waited %v", f.longest))
		dropped = 0
		w.runFor(time.Second)
		w.expect(dropped < 3*250/4/3, fmt.Sprintf("the backup lost most of its turns, and was not given %d", dropped/3))
		w.network.intercept = nil
	})
}

func TestBulkTrafficWaitsForABackupForAtMostHalfTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		share       float64 // of the log's rate, that the backup takes
		least, most time.Duration
	}{
		"a backup that keeps up":   {3, 0, 0},
		"one that nearly does":     {0.98, time.Second, 3100 * ms},
		"one that is far too slow": {0.3, 0, 300 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, busyPlan(), func(w *World, cast []*machine) {
				f := w.feed(4)
				w.network.narrow[cast[4].index] = int(c.share * feedRate)
				var held time.Duration
				for range 12 {
					before := held
					w.runFor(500 * ms)
					held = cast[0].node.Status().BulkHeld
					w.expect(held-before <= (500*ms+130*ms)/2, fmt.Sprintf("bulk was not held for %v of 500 ms", held-before))
				}
				w.expect(held >= c.least && held <= c.most, fmt.Sprintf("bulk was held for %v to %v, not %v", c.least, c.most, held))
				w.expect(f.longest < 30*ms && cast[0].leads(), "other writes did not wait")
				s := w.standing(cast[4])
				w.expect(c.share > 0.5 || s.Degraded && s.CatchUp < 0, fmt.Sprintf("it was degraded and not gaining, not %+v", s))
			})
		})
	}
}

func TestBulkTrafficDoesNotWaitForABackupThatGainsByItself(t *testing.T) {
	script(t, busyPlan(), func(w *World, cast []*machine) {
		behind := cast[4]
		w.feed(4)
		w.isolate(behind.index)
		w.runFor(2 * time.Second)
		w.isolate()
		w.network.narrow[behind.index] = feedRate * 5 / 4
		w.runFor(time.Second)
		w.network.narrow[behind.index] = 3 * feedRate
		w.until("it was in step", func() bool { return w.standing(behind).Trouble == "" })
		held := cast[0].node.Status().BulkHeld
		w.expect(held <= 130*ms, fmt.Sprintf("bulk was not held for %v", held))
	})
}

func TestBulkTrafficDoesNotWaitForAStarvedBackup(t *testing.T) {
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		w.starve(cast[4].process, 3*time.Second)
		w.runFor(3 * time.Second)
		held := cast[0].node.Status().BulkHeld
		w.expect(held <= 130*ms, fmt.Sprintf("bulk was not held for %v", held))
	})
}

func TestPrimaryThatWasFrozenIsNotCalledSlow(t *testing.T) {
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		w.isolate(cast[0].index) // so that it wakes to its own timers, not to news of its successor
		w.runFor(10 * ms)
		cast[0].paused = true
		w.runFor(2 * time.Second)
		cast[0].resume()
		w.runFor(time.Second)
		w.expect(w.slowResignations() == 0, "nobody gave way")
	})
}

func TestSlowPrimaryGivesWay(t *testing.T) {
	for cause, slow := range map[string]func(*World, *machine){
		vsr.SlowProcessor: func(w *World, m *machine) { w.starve(m.process, 3*time.Second) },
		vsr.SlowFlow:      func(w *World, m *machine) { w.network.narrow[m.index] = feedRate / 2 },
		vsr.SlowDisk: func(w *World, m *machine) {
			for at := time.Duration(0); at < 3*time.Second; at += 450 * ms {
				w.self.after(at, func() { m.stalledTil = w.now + 450*ms })
			}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			script(t, busyPlan(), func(w *World, cast []*machine) {
				w.feed(4)
				slow(w, cast[0])
				w.runFor(2 * time.Second)
				w.expect(slices.ContainsFunc(cast[1:], (*machine).leads), "another replica led within 2 s")
				w.expect(cast[0].node.Status().WasSlow == cause, "the cause was not: "+cast[0].node.Status().WasSlow)
				w.runFor(3 * time.Second)
				w.expect(w.slowResignations() == 1, "its successor stayed")
			})
		})
	}
}

func TestPrimaryStaysWhenNoOtherWouldDoBetter(t *testing.T) {
	everyLink := func(w *World, rate int) {
		for i := range w.machines {
			w.network.narrow[i] = rate
		}
	}
	for name, c := range map[string]struct {
		trouble func(*World, *feed)
		most    uint64
	}{
		"too much is offered": {func(w *World, f *feed) { everyLink(w, 3*feedRate); f.commands *= 8 }, 0},
		"every processor is slow": {func(w *World, _ *feed) {
			for _, m := range w.machines {
				w.starve(m.process, 10*time.Second)
			}
		}, 0},
		"every disk is slow": {func(w *World, _ *feed) { w.plan.Disk = 200 * ms }, 0},
		// The first primary cannot tell this from a fault of its own. Its successor can.
		"every link is slow": {func(w *World, _ *feed) { everyLink(w, feedRate/2) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, busyPlan(), func(w *World, _ []*machine) {
				c.trouble(w, w.feed(4))
				w.runFor(10 * time.Second)
				w.expect(w.slowResignations() <= c.most, fmt.Sprintf("%d primaries gave way at most, not %d", c.most, w.slowResignations()))
				w.plan.Disk = ms
			})
		})
	}
}

func TestMarginNamesWhatDoesNotCount(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		expect := func(margin int, m *machine, trouble string) {
			w.runFor(time.Second)
			s := cast[0].node.Status()
			w.expect(s.Margin == margin && s.Standings[m.index].Trouble == trouble, fmt.Sprintf("the margin was %d, not %d: %+v", margin, s.Margin, s.Standings))
		}
		expect(2, cast[1], "")
		w.network.cut[cast[1].index][cast[2].index], w.network.cut[cast[1].index][cast[3].index] = true, true
		expect(1, cast[1], fmt.Sprint("it is out of touch with replica ", max(cast[2].index, cast[3].index)))
		w.isolate(cast[2].index)
		expect(1, cast[2], "it is silent")
		cast[3].stalledTil = w.now + 3*time.Second
		expect(0, cast[3], "its disk has stalled")
	})
}
