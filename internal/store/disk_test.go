package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/vfs"
	"corvale.example/harrowgate/internal/vsr"
)

func TestLargeEntriesOnARealDisk(t *testing.T) {
	r := newRig(t, vfs.OS(t.TempDir()), 1, Options{SegmentSize: 20 << 20, CacheSize: -1})
	for range 12 {
		check(t, r.Append(r.extend(vsr.MaxBody, 0, r.rng.IntN(vsr.MaxBody), r.rng.IntN(5000))))
	}
	r.checkpoint(40, string(noise(r.rng, 3<<20)))
	check(t, r.Close())
	r.flip(13, 2) // the scan must find its way across a window's end
	if found := r.open(); found.Damaged || found.Head != r.want[48].Header || len(must(r.state())) != 3<<20 {
		t.Fatalf("recovered %+v", found)
	}
	r.holds(1, 12)
	r.lacks(13, 13)
	r.holds(14, 48)
	check(t, r.Close())
	if _, err := r.Read(1, 1); !errors.Is(err, ErrClosed) {
		t.Fatalf("read after close: %v", err)
	}
}

func TestSmallLogTakesLittleSpace(t *testing.T) {
	r := newRig(t, vfs.OS(t.TempDir()), 1, Options{})
	r.add(100)
	check(t, r.Close())
	size := 0
	for _, b := range snapshot(r.fs) {
		size += len(b)
	}
	if size > 512<<10 {
		t.Fatalf("%d bytes", size)
	}
}

// The lanes and several readers run at once. Committed entries are known in
// advance; the log lane also appends and truncates entries of other views.
func TestReadersRaceBothLanes(t *testing.T) {
	for name, fsys := range map[string]vfs.FS{"os": vfs.OS(t.TempDir()), "mem": vfs.NewMem(1)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, fsys, 1, Options{SegmentSize: 16 << 10, CacheSize: 4 << 10})
			for range 600 {
				r.extend(r.rng.IntN(3000))
			}
			var committed, floor atomic.Uint64
			ctx, stop := context.WithCancel(t.Context())
			var group errgroup.Group
			repeat := func(step func() error) {
				group.Go(func() (err error) {
					defer stop()
					for err == nil && ctx.Err() == nil {
						err = step()
					}
					return err
				})
			}
			repeat(func() error {
				op := vsr.Op(committed.Load())
				if op == r.top() {
					stop()
					return nil
				}
				var err error
				if op%10 == 0 {
					err = errors.Join(r.Append([]vsr.Entry{child(r.want[op].Header, 9, nil)}), r.Truncate(r.want[op].Header))
				}
				defer committed.Add(1)
				return errors.Join(err, r.Append(r.want[op+1:op+2]))
			})
			repeat(func() error {
				op := vsr.Op(committed.Load())
				if op < 50 {
					return nil
				}
				floor.Store(uint64(op - 40))
				return errors.Join(r.WriteCheckpoint(r.want[op].Header, bytes.NewReader(r.want[op].Bytes)),
					r.Fill(r.want[op-49:op-45]), r.Trim(op-40))
			})
			for range 3 {
				repeat(func() error {
					through := vsr.Op(committed.Load())
					from := through + 1 - vsr.Op(rand.Uint64N(min(uint64(through), 60)+1))
					entries, err := r.Read(from, 8<<10)
					if errors.Is(err, vsr.ErrMissing) && (from > through || uint64(from) < floor.Load()) {
						return nil
					}
					for i, e := range entries {
						if op := from + vsr.Op(i); op <= through && !bytes.Equal(e.Bytes, r.want[op].Bytes) {
							return fmt.Errorf("op %d reads wrong", op)
						}
					}
					r.Usage()
					if _, err := r.CheckpointChunk(0, 0, 1000); err != nil && !errors.Is(err, vsr.ErrMissing) {
						return err
					}
					return err
				})
			}
			check(t, errors.Join(group.Wait(), r.Close()))
			if found := r.open(); found.Damaged || found.Head != r.want[r.top()].Header {
				t.Fatalf("recovered %+v", found)
			}
			r.holds(r.top()-40, r.top())
			check(t, r.Close())
		})
	}
}
