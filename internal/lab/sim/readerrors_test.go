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
			names, _ := m.fs.List()
			names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
			names = names[len(names)-55:]
			for _, name := range slices.Concat(names[8*i:8*i+8], []string{"summary"}) {
				w.expect(m.fs.Remove(name) == nil, "a file was removed")
			}
			end := m.failReads(refusal{})
			w.self.after(5*time.Second, func() {
				left, _ := m.fs.List()
				w.expect(slices.Contains(left, names[44]), "the oldest unreadable segment was kept")
				end()
			})
			m.fs.RefuseReads(func(name string, _, _ int64) bool { return slices.Contains(names[44:47], name) })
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
