package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/store"
)

// requireQuickStart starts all replicas that are down. They must elect a primary before any has begun to check its log.
func (w *World) requireQuickStart() {
	began := w.now
	each(w.machines, (*machine).start)()
	w.until("a primary was elected", func() bool { return w.primary() != nil })
	elected := w.now - began
	w.put()
	w.expect(elected < 500*ms && w.now-began < 2*time.Second, fmt.Sprintf("the start was quick: the election took %v, and the first write %v", elected, w.now-began))
}

// The replica with the errors may not save a view until the others have checked their logs, and the one that is behind has caught up.
func TestOneDisksReadErrorsDoNotDelayAColdStart(t *testing.T) {
	t.Parallel()
	for _, letters := range []string{"l", "c", "m"} {
		script(t, planOf(3), func(w *World, cast []*machine) {
			w.holdLog(1 << 20)
			w.churn(150)
			cast[2].crash(true)
			w.churn(50)
			each(cast, func(m *machine) { m.crash(true) })()
			end := cast[1].failReads(refusal{letters, 0, roomyDisk})
			w.requireQuickStart()
			end()
		})
	}
}

// flipLastEntryOf damages this machine's copy of the entry that ends another's log.
func (m *machine) flipLastEntryOf(other *machine) {
	disk, found, err := store.Open(other.fs.Clone(1), other.identity(), store.Options{SegmentSize: m.w.plan.SegmentSize})
	m.w.expect(err == nil, "the other disk opens")
	last, err := disk.Read(found.Head.Op, 1)
	m.w.expect(err == nil, "its last entry can be read")
	for _, name := range m.segments() {
		f, _ := m.fs.Open(name, 0)
		data := make([]byte, 1<<16)
		n, _ := f.ReadAt(data, 0)
		if at := bytes.Index(data[:n], last[0].Bytes); f.Close() == nil && at >= 0 {
			m.fs.FlipBit(name, int64(8*at))
			m.bad = true
		}
	}
	m.w.expect(m.bad, "the entry was found")
}

// The newest log has a hole. The replica that can fill it learns only from the next view that its copy is committed.
func TestReadErrorsBesideAHoleDoNotStopAColdStart(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		w.holdLog(1 << 20)
		w.churn(20)
		cast[2].crash(true)
		w.churn(100)
		each(cast, func(m *machine) { m.crash(true) })()
		cast[0].flipLastEntryOf(cast[2])
		end := cast[1].failReads(refusal{"l", 0, roomyDisk})
		w.requireQuickStart()
		end()
	})
}

// The disk with the errors has entries that no other has. Its replica cannot lead, so the others must not wait for it to.
func TestAColdStartPassesOverTheNewestLogIfThatCannotBeWrittenTo(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		w.holdLog(1 << 20)
		w.churn(150)
		cast[2].crash(true)
		w.churn(50)
		cast[1].crash(true)
		head := cast[0].node.Status().Head
		w.devices[1].write(topics[0])
		w.until("the primary had stored another entry", func() bool { return cast[0].node.Status().Synced > head })
		cast[0].crash(true)
		end := cast[0].failReads(refusal{"m", 0, roomyDisk})
		w.requireQuickStart()
		end()
	})
}

// The last write is only on the two disks that hide it, so their votes must not make a view.
func TestUnsavedVotesCountAsDamagedDisks(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		w.churn(20)
		cast[2].crash(true)
		w.put()
		for _, m := range cast[:2] {
			m.crash(true)
			w.self.after(3*time.Second, m.failReads(refusal{"lc", 0, roomyDisk}))
		}
		each(cast, (*machine).start)()
		w.runFor(2 * time.Second)
		w.expect(w.primary() == nil, "the cluster waited")
		w.put()
	})
}

func TestANewcomersReadErrorsHoldUpNoResizeOrSplit(t *testing.T) {
	t.Parallel()
	forks := map[string]func(*World) (*cast, func() bool){
		"resize": func(w *World) (*cast, func() bool) {
			c := w.startResize(3)
			return c, func() bool { return w.resizedTo(c) }
		},
		"split": func(w *World) (*cast, func() bool) {
			s := w.startSplit(3)
			return s.cast, func() bool { return s.awaited() == "" }
		},
	}
	// A disk that never reads back its log or its checkpoint cannot hold a copy, so only the errors of the meta files last.
	for _, errs := range []struct {
		letters string
		last    bool
	}{{"m", true}, {"m", false}, {"l", false}, {"lc", false}, {"lm", false}} {
		for name, fork := range forks {
			t.Run(fmt.Sprint(name, errs), func(t *testing.T) {
				t.Parallel()
				script(t, splitPlan(), func(w *World, _ []*machine) {
					w.holdLog(1 << 20)
					w.churn(100)
					c, done := fork(w)
					sick, late := c.machines[0], c.machines[1]
					late.retired = true // so that the fork waits
					w.until("a newcomer had its copy", func() bool { return !sick.dead })
					w.churn(50)
					end := sick.failReads(refusal{errs.letters, 0, roomyDisk})
					sick.restartOn(func(*machine) {})
					if w.runFor(time.Second); !errs.last {
						end()
					}
					late.retired = false
					late.start()
					began := w.now
					w.until("the new replicas had taken over", done)
					w.expect(w.now-began < 5*time.Second, fmt.Sprint("that took under 5 s, and not ", w.now-began))
					end()
				})
			})
		}
	}
}

// A primary that was frozen before the fork still believes that none has been logged. If the new replicas took its word,
// they would all replace the logs that they cannot read by copies of its own.
func TestNewReplicasKeepUnreadableFoldersAgainstADeposedPrimarysWord(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, old []*machine) {
		c := w.newCast(3)
		w.self.after(0, func() { w.orderResize(c) })
		c.machines[0].retired = true
		w.runFor(time.Second)
		old[0].paused, c.machines[0].retired = true, false
		c.machines[0].start()
		w.awaitResize(c)
		w.put()
		for _, m := range old[1:] {
			m.retired = true
			m.crash(true)
		}
		for _, m := range c.machines {
			m.crash(true)
			w.self.after(3*time.Second, m.failReads(refusal{}))
			hidden := m.lastSegments(1)[0]
			m.fs.RefuseReads(func(name string, _, _ int64) bool { return name == hidden || name[0] == 'm' })
		}
		each(c.machines, (*machine).start)()
		old[0].resume()
		w.runFor(3 * time.Second)
		w.put()
	})
}
