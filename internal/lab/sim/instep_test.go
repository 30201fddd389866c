package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// These keep the log growing at a set rate, on links and machines that may not keep up.

func busyPlan() plan {
	p := calmPlan()
	p.VSR = vsr.Config{PipelineBytes: 32 << 10, ChunkBytes: 4 << 10, TailBytes: 8 << 10, CheckpointBytes: 1 << 30}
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

func (w *World) standing(m *machine) health.Verdict {
	return w.primary().node.Status().Health.Verdicts[m.index]
}

func (w *World) gaveWay() (n uint64) {
	for _, m := range w.machines {
		n += m.node.Status().Health.GaveWay
	}
	return n
}

// No one peer can send faster than the log grows.
func TestBackupCatchesUpFromSeveralPeersAndIsSentNothingElse(t *testing.T) {
	t.Parallel()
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
		w.expect(s.Degraded && s.CatchUp > 0 && cast[0].node.Status().Health.Margin == 1, fmt.Sprintf("it was degraded and gaining, not %+v", s))
		w.runFor(s.CatchUp + time.Second)
		w.expect(cast[0].node.Status().Health.Margin == 2, "it was in step by about the time foretold")
		w.expect(needless < 20, fmt.Sprintf("it was not sent %d entries that it could not use", needless))
		w.network.intercept = nil
	})
}

func TestBackupCatchesUpOnALinkWithLittleToSpare(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
		w.expect(s.Commit > before && s.Transfers == 1 && !s.Whole, "writes went on before it had the history")
		w.until("it had the history", func() bool { return behind.node.Status().Whole })
	})
}

// One backup stops passing entries on while it still acknowledges.
func TestEntryThatIsLateComesByAnotherWay(t *testing.T) {
	t.Parallel()
	p := busyPlan()
	p.Disk = 10 * ms // so that several entries are in flight
	script(t, p, func(w *World, cast []*machine) {
		f, dropped := w.feed(4), 0
		w.network.intercept = func(from, _ int, m vsr.Message) bool {
			_, drop := m.(*vsr.Prepare)
			if drop = drop && from == cast[1].index; drop {
				dropped++
			}
			return drop
		}
		w.runFor(time.Second)
		w.expect(dropped > 100 && f.longest < 60*ms, fmt.Sprintf("no write waited %v for the %d entries that were lost", f.longest, dropped))
		for _, m := range cast {
			behind := cast[0].node.Status().Commit - m.node.Status().Commit
			w.expect(behind < 50, fmt.Sprintf("replica %d fetched what it lacked, and was not %d entries behind", m.index, behind))
		}
		w.network.intercept = nil
	})
}

func TestNoWriteWaitsForABackupThatTheQuorumDoesNotNeed(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for name, slow := range map[string]func(*World, *machine){
		"one that nearly keeps up": func(w *World, m *machine) { w.network.narrow[m.index] = feedRate * 98 / 100 },
		"one that is far too slow": func(w *World, m *machine) { w.network.narrow[m.index] = feedRate * 3 / 10 },
		"one that is starved":      func(w *World, m *machine) { w.starve(m.process, 6*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, busyPlan(), func(w *World, cast []*machine) {
				f := w.feed(4)
				slow(w, cast[4])
				w.runFor(6 * time.Second)
				w.expect(f.longest < 30*ms && cast[0].leads(), fmt.Sprintf("no write waited %v", f.longest))
				s := w.standing(cast[4])
				w.expect(s.Starved && name == "one that is starved" || s.Degraded && s.CatchUp < 0, fmt.Sprintf("it was starved, or degraded and not gaining, not %+v", s))
			})
		})
	}
}

func TestPrimaryThatWasFrozenIsNotCalledSlow(t *testing.T) {
	t.Parallel()
	script(t, busyPlan(), func(w *World, cast []*machine) {
		w.feed(4)
		w.isolate(cast[0].index) // so that it wakes to its own timers, not to news of its successor
		w.runFor(10 * ms)
		cast[0].paused = true
		w.runFor(2 * time.Second)
		cast[0].resume()
		w.runFor(time.Second)
		w.expect(w.gaveWay() == 0, "nobody gave way")
	})
}

func TestSlowPrimaryGivesWay(t *testing.T) {
	t.Parallel()
	for cause, slow := range map[string]func(*World, *machine){
		health.Starved: func(w *World, m *machine) { w.starve(m.process, 3*time.Second) },
		health.Queued:  func(w *World, m *machine) { w.network.narrow[m.index] = feedRate / 2 },
		health.Lagging: func(w *World, m *machine) {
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
				w.expect(cast[0].node.Status().Health.Cause == cause, "the cause was not: "+cast[0].node.Status().Health.Cause)
				w.runFor(3 * time.Second)
				w.expect(w.gaveWay() == 1, "its successor stayed")
			})
		})
	}
}

// Its successor needs it for every commit, but a backup has far less to do than a primary.
func TestAStarvedPrimaryGivesWayJustAfterItsSitesLoss(t *testing.T) {
	t.Parallel()
	for lost := 1; lost <= 2; lost++ {
		script(t, busyPlan(), func(w *World, cast []*machine) {
			w.feed(1)
			each(cast[:lost], func(m *machine) { m.crash(true) })()
			w.until("there was a new primary", func() bool { return w.primary() != nil })
			w.runFor(time.Second)
			starved, before := w.primary(), w.gaveWay()
			w.starve(starved.process, 8*time.Second)
			w.runFor(2 * time.Second)
			w.expect(w.primary() != nil && !starved.leads(), fmt.Sprintf("with %d lost, another replica led within 2 s", lost))
			w.runFor(6 * time.Second)
			w.expect(w.gaveWay() == before+1, "its successor stayed")
		})
	}
}

func TestMarginNamesWhatDoesNotCount(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		expect := func(margin int, m *machine, trouble string) {
			w.runFor(time.Second)
			s := cast[0].node.Status().Health
			w.expect(s.Margin == margin && s.Verdicts[m.index].Trouble == trouble, fmt.Sprintf("the margin was %d, not %d: %+v", margin, s.Margin, s.Verdicts))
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
