package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
)

func TestAClusterComesBackByItselfAfterReadErrorsOnEveryReplica(t *testing.T) {
	t.Parallel()
	restarts := map[string]func(w *World){
		"running": func(*World) {},
		"at once": (*World).crashAll,
		"in turn": func(w *World) {
			for _, m := range w.machines {
				m.restartOn(func(*machine) {})
				w.runFor(time.Second)
			}
		},
	}
	for name, restart := range restarts {
		for _, r := range []refusal{{"l", 0, roomyDisk}, {"l", 4096, roomyDisk}, {"c", 0, roomyDisk}, {"m", 0, roomyDisk}, {"lc", 0, roomyDisk}} {
			t.Run(fmt.Sprint(name, r), func(t *testing.T) {
				t.Parallel()
				p := calmPlan()
				p.SegmentSize, p.VSR.Scrub = 16<<10, 20*ms
				script(t, p, func(w *World, _ []*machine) {
					w.churn(150)
					for _, m := range w.machines {
						w.self.after(8*time.Second, m.failReads(r))
					}
					restart(w)
					w.runFor(8 * time.Second)
					w.put()
					w.settle()
				})
			})
		}
	}
}

// No new checkpoint can be written while the last one is of the last entry.
func TestAnIdleReplicaIsWholeOnceItsCheckpointCanBeReadAgain(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.Scrub = 20 * ms
	script(t, p, func(w *World, cast []*machine) {
		w.churn(50)
		w.runFor(2 * p.Limits.Lease) // by when the primary logs nothing more
		end := cast[4].failReads(refusal{"c", 0, roomyDisk})
		w.runFor(3 * time.Second)
		w.expect(!cast[4].node.Status().Whole, "the errors were noticed")
		end()
		w.settle()
	})
}

func (m *machine) lastSegments(count int) []string {
	names, _ := m.fs.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
	return names[len(names)-count:]
}

// hideAWhile makes files unreadable for 5 s, and then tells if the first has been deleted.
func (m *machine) hideAWhile(names []string, deleted func()) {
	end := m.failReads(refusal{})
	m.fs.RefuseReads(func(name string, _, _ int64) bool { return slices.Contains(names, name) })
	m.w.self.after(5*time.Second, func() {
		if left, _ := m.fs.List(); !slices.Contains(left, names[0]) {
			deleted()
		}
		end()
	})
}

// Replicas write their checkpoints at different ops. So one segment can be a hole on some disks, and cut the log short on others.
func TestNoReplicaGivesUpASegmentThatNoneCanRead(t *testing.T) {
	t.Parallel()
	p, deleted := calmPlan(), make([]int, 8)
	p.VSR.CheckpointBytes = 16 << 10
	for age := range deleted {
		script(t, p, func(w *World, cast []*machine) {
			w.churn(170)
			for _, m := range cast {
				m.crash(true)
				names := m.lastSegments(2 + age)
				hidden := []string{names[1]}
				if m.index == 0 { // a log is cut only once a peer can send its next entry
					hidden = append(hidden, names[0])
				}
				m.hideAWhile(hidden, func() { deleted[age]++ })
			}
			each(cast, (*machine).start)()
			w.runFor(6 * time.Second)
		})
	}
	if slices.Max(deleted) > 0 {
		t.Errorf("from the newest segment to older ones, so many replicas deleted it: %v", deleted)
	}
}

// One peer is far behind, and the other has lost a segment. Both count as whole in a cold start.
func TestPassingReadErrorsDoNotCostTheOnlyGoodCopy(t *testing.T) {
	t.Parallel()
	for _, noticedAtOnce := range []bool{true, false} {
		script(t, planOf(3), func(w *World, cast []*machine) {
			cast[2].crash(true)
			w.holdLog(1 << 20)
			w.churn(300)
			each(cast, func(m *machine) { m.crash(true) })()
			name := cast[1].lastSegments(20)[0]
			if cast[1].bad = true; noticedAtOnce {
				w.expect(cast[1].fs.Remove(name) == nil, "a segment was removed")
			} else {
				cast[1].fs.FlipBit(name, 8*200)
			}
			w.self.after(3*time.Second, cast[0].failReads(refusal{"lc", 0, roomyDisk}))
			each(cast, (*machine).start)()
			w.runFor(3 * time.Second)
			w.settle()
		})
	}
}

// Without their logs and checkpoints, the new replicas look as if they had yet to reach the fork.
func TestANewLineupComesBackAfterReadErrorsAtItsStart(t *testing.T) {
	t.Parallel()
	for _, letters := range []string{"lc", "lm"} {
		script(t, planOf(3), func(w *World, _ []*machine) {
			w.churn(50)
			c := w.startResize(5)
			w.awaitResize(c)
			w.put()
			for _, m := range c.machines {
				m.crash(true)
				w.self.after(3*time.Second, m.failReads(refusal{letters, 0, roomyDisk}))
			}
			each(c.machines, (*machine).start)()
			w.runFor(3 * time.Second)
			w.put()
			w.settle()
		})
	}
}

// Each replica lacks another early stretch of the log, so it is sent more bytes than the unreadable segments hide.
func TestReplicasThatAreShortOfRoomKeepSegmentsThatNoneOfThemCanRead(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.DiskBudget = 1 << 20
	script(t, p, func(w *World, cast []*machine) {
		w.holdLog(p.DiskBudget)
		w.churn(700)
		for i, m := range cast {
			m.budget = m.node.Status().DiskUsed * 9 / 8
			m.crash(true)
			names := m.lastSegments(55)
			for _, name := range slices.Concat(names[8*i:8*i+8], []string{"summary"}) {
				w.expect(m.fs.Remove(name) == nil, "a file was removed")
			}
			m.hideAWhile(names[44:47], func() { w.failf("replica %d deleted an unreadable segment", m.index) })
		}
		each(cast, (*machine).start)()
		w.runFor(5 * time.Second)
		w.settle()
		w.releaseAll()
	})
}

func TestReadErrorsUnderRandomFaults(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	run, _ := Focused("read-errors")
	for _, f := range Sweep(run, 1, 300, 1).Failures {
		t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus read-errors -replay %d", f.Err, f.Seed)
	}
}
