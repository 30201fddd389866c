package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

var testID = Identity{Cluster: [16]byte{1, 2, 3}, Replica: 2}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one that says %q", err, text)
	}
}

// child returns the entry after parent. Some entries use no commit number.
func child(parent vsr.Header, view vsr.View, body []byte) vsr.Entry {
	numbers := uint32(len(body) % 4)
	return vsr.Seal(vsr.Header{
		Parent: parent.Sum, View: view, Op: parent.Op + 1, Kind: vsr.KindBatch,
		Last: parent.Last + wire.Commit(numbers), Numbers: numbers,
	}, append(make([]byte, vsr.HeaderSize, vsr.HeaderSize+len(body)), body...))
}

func noise(rng *rand.Rand, n int) []byte {
	b := make([]byte, n+8)
	for i := 0; i < n; i += 8 {
		le.PutUint64(b[i:], rng.Uint64())
	}
	return b[:n]
}

// A rig is a store and the log that it should hold.
type rig struct {
	*Store
	t    testing.TB
	fs   vfs.FS
	mem  *vfs.Mem
	opts Options
	rng  *rand.Rand
	view vsr.View
	want []vsr.Entry // by op, from the zero entry

	commits bool        // most entries are consumers' commits
	steps   map[int]int // unless nil, those commits are gateways' steps, and this counts them
}

func newRig(t testing.TB, fsys vfs.FS, seed uint64, opts Options) *rig {
	r := &rig{t: t, fs: fsys, opts: opts, rng: rand.New(rand.NewPCG(seed, 1)), want: []vsr.Entry{{}}}
	r.mem, _ = fsys.(*vfs.Mem)
	r.opts.Random = rand.New(rand.NewPCG(seed, 2)).Uint64
	check(t, Format(fsys, testID))
	r.open()
	return r
}

// memRig's segments hold five entries of the size that add makes.
func memRig(t testing.TB) *rig {
	return newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1000, CacheSize: -1})
}

const testFrame = frameHeaderSize + vsr.HeaderSize + 101

func (r *rig) open() vsr.Recovered {
	r.t.Helper()
	s, found, err := Open(r.fs, testID, r.opts)
	check(r.t, err)
	r.Store = s
	return found
}

// crash cuts the power and expects the given outcome.
func (r *rig) crash(head vsr.Op, damaged bool) vsr.Recovered {
	r.t.Helper()
	r.mem.PowerCut()
	found := r.open()
	if found.Head != r.want[head].Header || found.Damaged != damaged || damaged && found.Meta.Whole {
		r.t.Fatalf("recovered %+v, want head %d and damaged %v", found, head, damaged)
	}
	r.want = r.want[:head+1]
	return found
}

func (r *rig) top() vsr.Op { return vsr.Op(len(r.want) - 1) }

// extend adds entries with bodies of the given sizes to the expected log.
func (r *rig) extend(sizes ...int) []vsr.Entry {
	for _, size := range sizes {
		if r.steps != nil && size%8 != 7 {
			r.Economize(size%5 != 0)
			r.extendBySteps(wire.Format7, 9, size%8+size%2*(size%20))
			continue
		}
		if r.commits && size%8 != 7 {
			r.extendByCommit(size)
			continue
		}
		r.want = append(r.want, child(r.want[r.top()].Header, r.view, noise(r.rng, size)))
	}
	return r.want[len(r.want)-len(sizes):]
}

// add appends n entries, one at a time.
func (r *rig) add(n int) {
	r.t.Helper()
	for range n {
		check(r.t, r.Append(r.extend(101)))
	}
}

func (r *rig) checkpoint(op vsr.Op, state string) {
	r.t.Helper()
	check(r.t, r.WriteCheckpoint(r.want[op].Header, strings.NewReader(state)))
}

func (r *rig) state() (string, error) {
	var b strings.Builder
	err := r.ReadCheckpoint(func(in io.Reader) error { _, err := io.Copy(&b, in); return err })
	return b.String(), err
}

// holds reads ops and compares them with the expected log.
func (r *rig) holds(from, through vsr.Op) {
	r.t.Helper()
	for from <= through {
		entries, err := r.Read(from, 1<<20)
		check(r.t, err)
		r.same(from, entries)
		from += vsr.Op(len(entries))
	}
}

func (r *rig) same(from vsr.Op, entries []vsr.Entry) {
	r.t.Helper()
	for i, e := range entries {
		if op := from + vsr.Op(i); op > r.top() || e.Header != r.want[op].Header || !bytes.Equal(e.Bytes, r.want[op].Bytes) {
			r.t.Fatalf("op %d is not what was written: %+v", op, e.Header)
		}
	}
}

func (r *rig) lacks(first, last vsr.Op) {
	r.t.Helper()
	for op := first; op <= last; op++ {
		if _, err := r.Read(op, 1); !errors.Is(err, vsr.ErrMissing) {
			r.t.Fatalf("reading op %d: %v, want it missing", op, err)
		}
	}
	if a, b, ok := r.Hole(first, max(last, r.top())); !ok || a != first || b != last {
		r.t.Fatalf("the hole is %d to %d (%v), want %d to %d", a, b, ok, first, last)
	}
}

func (r *rig) files(prefix string) (names []string) {
	for _, name := range must(r.fs.List()) {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names
}

func readFile(fsys vfs.FS, name string) []byte {
	f := must(fsys.Open(name, 0))
	defer f.Close()
	b := make([]byte, must(f.Size()))
	must(f.ReadAt(b, 0))
	return b
}

func writeFile(t testing.TB, fsys vfs.FS, name string, b []byte) {
	f := must(fsys.Open(name, vfs.Create))
	must(f.WriteAt(b, 0))
	check(t, errors.Join(f.Sync(), f.Close(), fsys.SyncDir()))
}

// flip damages one byte of op's frame, in the first file that holds it.
func (r *rig) flip(op vsr.Op, at int) {
	r.t.Helper()
	for _, name := range r.files(segmentPrefix) {
		if b := readFile(r.fs, name); bytes.Contains(b, r.want[op].Bytes) {
			b[bytes.Index(b, r.want[op].Bytes)-frameHeaderSize+at] ^= 0x10
			writeFile(r.t, r.fs, name, b)
			return
		}
	}
	r.t.Fatalf("op %d is in no file", op)
}

// sendCheckpoint copies a checkpoint in chunks, and verifies it at the far end.
func sendCheckpoint(from, to *Store, chunkSize int) (at vsr.Header, state []byte, err error) {
	var c vsr.Chunk
	for offset := int64(0); offset == 0 || offset < c.Size; offset += int64(len(c.Data)) {
		if c, err = from.CheckpointChunk(c.Op, offset, chunkSize); err != nil {
			return at, nil, err
		}
		if err := to.ReceiveCheckpoint(c); err != nil {
			return at, nil, err
		}
	}
	at, err = to.ReadReceived(func(r io.Reader) (err error) { state, err = io.ReadAll(r); return err })
	return at, state, err
}
