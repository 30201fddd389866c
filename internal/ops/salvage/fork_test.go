package salvage

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// logWithFork ends with a split's fork, and then an entry without numbers in each of these views, which commits the fork.
func logWithFork(planned *wire.Map, views ...vsr.View) (log []vsr.Entry) {
	head := vsr.Header{Format: uint8(wire.Format5), View: 1}
	for _, command := range [][]byte{broker.AppendPlanSplit(nil, 0, planned, 0), broker.AppendFork(nil, 1, vsr.Fork{})} {
		head.Commit = head.Op
		e := following(head, 0, 1, append(make([]byte, vsr.HeaderSize), command...))
		log, head = append(log, e), e.Header
	}
	for _, view := range views {
		head.View, head.Commit = view, head.Op
		e := following(head, 0, 0, make([]byte, vsr.HeaderSize))
		log, head = append(log, e), e.Header
	}
	return log
}

func openMem(t *testing.T, log []vsr.Entry) *store.Store {
	folder, id := vfs.NewMem(1), store.Identity{Cluster: [16]byte{1}, Replicas: 3}
	formatting := store.Format(folder, id)
	disk, _, err := store.Open(folder, id, store.Options{SegmentSize: 1 << 20})
	if err == nil && len(log) > 0 {
		err = disk.Append(log)
	}
	if err := errors.Join(formatting, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	return disk
}

func TestALogThatEndsAtAForkCanBeSalvagedAsEitherSide(t *testing.T) {
	split := wire.GroupSplit{Lineup: wire.Lineup{Number: 1, Size: 3, Begun: true}}
	unsplit := &wire.Map{Roots: 1, Commands: []string{"commands/"}}
	planned := unsplit.With(split)
	split.At = 2
	parent, child := Seam{Map: unsplit.With(split)}, Seam{Map: unsplit.With(split), Group: 1, Lineup: 1}
	for name, c := range map[string]struct {
		log  []vsr.Entry
		seam Seam
	}{
		"the child, from the parent's disk": {logWithFork(planned, 1), child},
		"the parent, from the child's disk": {logWithFork(planned, vsr.Lineup(1).FirstView()+1), parent},
		"a child that was resized since":    {logWithFork(planned), Seam{Map: child.Map, Group: 1, Lineup: 3}},
		"a split that nobody confirms":      {logWithFork(planned), Seam{}},
	} {
		t.Run(name, func(t *testing.T) {
			c.seam.Now, c.seam.Random, c.seam.Replicas = time.Now(), rand.Uint64, 3
			target, state := openMem(t, nil), broker.New()
			report, err := Transplant(openMem(t, c.log), vsr.Recovered{Head: c.log[len(c.log)-1].Header}, target, c.seam)
			if err == nil {
				err = scan(target, 1, report.Head.Op, func(entries []vsr.Entry) error {
					for _, e := range entries {
						state.Apply(e, nil)
					}
					return state.Err()
				})
			}
			if got := state.Splits(); err != nil || got.Group != c.seam.Group || got.Map.Version() != c.seam.Map.Version() || !state.Lineage().Unfinished {
				t.Errorf("the new log is of group %d, after %d splits: %v", got.Group, got.Map.Version(), err)
			}
			if got := state.Lineups().Current.Number; got != c.seam.Lineup {
				t.Errorf("the new log is of lineup %d", got)
			}
		})
	}
}
