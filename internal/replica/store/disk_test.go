package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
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

// A race runs both lanes and several readers at once. The committed entries are
// known in advance.
type race struct {
	*rig
	committed, floor atomic.Uint64
}

// logLane also appends and truncates entries of another view.
func (r *race) logLane() (err error) {
	op := vsr.Op(r.committed.Load())
	if op == r.top() {
		return io.EOF
	}
	if op%10 == 0 {
		err = errors.Join(r.Append([]vsr.Entry{child(r.want[op].Header, 9, nil)}), r.Truncate(r.want[op].Header))
	}
	defer r.committed.Add(1)
	return errors.Join(err, r.Append(r.want[op+1:op+2]))
}

func (r *race) bulkLane() error {
	op := vsr.Op(r.committed.Load())
	if op < 50 {
		return nil
	}
	r.floor.Store(uint64(op - 40))
	return errors.Join(r.WriteCheckpoint(r.want[op].Header, bytes.NewReader(r.want[op].Bytes)),
		r.Fill(r.want[op-49:op-45]), r.Trim(op-40))
}

func (r *race) reader() error {
	r.Usage()
	if _, err := r.CheckpointChunk(0, 0, 1000); err != nil && !errors.Is(err, vsr.ErrMissing) {
		return err
	}
	through := vsr.Op(r.committed.Load())
	from := through + 1 - vsr.Op(rand.Uint64N(min(uint64(through), 60)+1))
	entries, err := r.Read(from, 8<<10)
	if errors.Is(err, vsr.ErrMissing) && (from > through || uint64(from) < r.floor.Load()) {
		return nil
	}
	for i, e := range entries {
		if op := from + vsr.Op(i); op <= through && !bytes.Equal(e.Bytes, r.want[op].Bytes) {
			return fmt.Errorf("op %d reads wrong", op)
		}
	}
	return err
}

func TestReadersRaceBothLanes(t *testing.T) {
	for name, fsys := range map[string]vfs.FS{"os": vfs.OS(t.TempDir()), "mem": vfs.NewMem(1)} {
		t.Run(name, func(t *testing.T) {
			r := &race{rig: newRig(t, fsys, 1, Options{SegmentSize: 16 << 10, CacheSize: 4 << 10})}
			for range 600 {
				r.extend(r.rng.IntN(3000))
			}
			group, ctx := errgroup.WithContext(t.Context())
			for _, step := range []func() error{r.logLane, r.bulkLane, r.reader, r.reader, r.reader} {
				group.Go(func() (err error) {
					for ; err == nil && ctx.Err() == nil; runtime.Gosched() {
						err = step()
					}
					return err
				})
			}
			if err := group.Wait(); !errors.Is(err, io.EOF) || vsr.Op(r.committed.Load()) != r.top() {
				t.Fatal(err)
			}
			check(t, r.Close())
			if found := r.open(); found.Damaged || found.Head != r.want[r.top()].Header {
				t.Fatalf("recovered %+v", found)
			}
			r.holds(r.top()-40, r.top())
			check(t, r.Close())
		})
	}
}
