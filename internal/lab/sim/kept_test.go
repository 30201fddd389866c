package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
)

// Every copy of the kept records that any disk first had is gone by the end.
func TestKeptRecordsOutliveEveryDisk(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*World, *machine){
		"wiped":   func(_ *World, m *machine) { m.fs = vfs.NewMem(1) },
		"old":     (*World).rollBack,
		"corrupt": (*World).flipBits,
	} {
		t.Run(name, func(t *testing.T) {
			p := calmPlan()
			p.Strays, p.Consumers, p.DiskBudget, p.SegmentSize = 1, 1, 48<<10, 1024
			script(t, p, func(w *World, cast []*machine) {
				for round, m := range cast {
					w.keepCopies(m)
					stray := w.devices[1].write("b/1")
					w.until("a stray record was written", func() bool { return stray.told })
					for w.oracle.reference.Floor() < stray.commit {
						w.put()
					}
					w.expect(w.oracle.reference.Stats().KeptRecords > int64(round), "the stray records are kept")
					m.restartOn(func(m *machine) { harm(w, m) })
					w.settle()
					w.auditReplica(m)
				}
				w.expect(w.Paths["kept: parcel renewed"] > 0, "copies were copied again")
			})
		})
	}
}
