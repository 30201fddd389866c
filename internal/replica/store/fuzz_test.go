package store

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// FuzzOpen replaces one file of a good folder with any bytes. The folder must
// open, show nothing that was not written, admit any loss, and take appends.
func FuzzOpen(f *testing.F) {
	golden := goldenFiles(f)
	names := slices.Sorted(maps.Keys(golden))
	for i, name := range names {
		f.Add(uint8(i), golden[name])
		f.Add(uint8(i+1), golden[name])
		f.Add(uint8(i), golden[name][:100])
	}
	f.Fuzz(func(t *testing.T, which uint8, contents []byte) {
		r, files := goldenRig(t), maps.Clone(golden)
		files[names[int(which)%len(names)]] = contents
		r.mem = folderOf(t, files)
		r.fs = r.mem
		found := r.open()
		if found.Meta.View != 3 || found.Damaged != (found.Head.Op != 7 || found.Checkpoint.Op != 4) {
			t.Fatalf("recovered %+v", found)
		}
		r.want = r.want[:found.Head.Op+1]
		r.add(1)
		r.crash(r.top(), false)
		r.holds(found.Checkpoint.Op+1, r.top())
	})
}

func FuzzMeta(f *testing.F) {
	f.Add(goldenFiles(f)[metaNames[0]])
	f.Fuzz(func(t *testing.T, b []byte) {
		if b = slices.Clone(b); len(b) >= metaSize {
			le.PutUint64(b, xxh3.Hash(b[8:metaSize]))
		}
		m, err := decodeMeta(b)
		if err != nil {
			return
		}
		b = make([]byte, metaSize)
		if m.encode(b); must(decodeMeta(b)) != m {
			t.Fatalf("%+v does not survive encoding", m)
		}
	})
}

// FuzzReceivedCheckpoint mends the page sums, as a faulty peer would.
func FuzzReceivedCheckpoint(f *testing.F) {
	f.Add(goldenFiles(f)[checkpointName(4)], uint16(1000))
	f.Add([]byte(checkpointMagic), uint16(1))
	f.Fuzz(func(t *testing.T, file []byte, chunkSize uint16) {
		file = slices.Clone(file)
		for off := 0; off+8 < len(file); off += pageSize {
			end := min(off+pageSize, len(file)) - 8
			le.PutUint64(file[end:], pageSum(4, int64(off), file[off:end]))
		}
		r, offset := memRig(t), 0
		for data := range slices.Chunk(file, int(chunkSize)+1) {
			check(t, r.ReceiveCheckpoint(vsr.Chunk{Op: 4, Offset: int64(offset), Size: int64(len(file)), Data: data}))
			offset += len(data)
		}
		var state bytes.Buffer
		at, err := r.ReadReceived(func(in io.Reader) error { _, err := state.ReadFrom(in); return err })
		if !errors.Is(err, vsr.ErrMissing) && (err != nil || at.Op != 4 || state.String() != goldenState) {
			t.Fatalf("op %d with %d bytes of state: %v", at.Op, state.Len(), err)
		}
	})
}
