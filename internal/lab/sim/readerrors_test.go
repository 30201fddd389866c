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
func TestOnlyAMinorityGivesUpASegmentThatNoReplicaCanRead(t *testing.T) {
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
	if most := slices.Max(deleted); most == 0 || most > p.Replicas/2 {
		t.Errorf("from the newest segment to older ones, so many replicas deleted it: %v", deleted)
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
