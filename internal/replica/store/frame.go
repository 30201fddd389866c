package store

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A segment is frames end to end, in rising order of op.
//
//	| marker 4 | tag 8 | synced 8 | entry |
//
// Little-endian. The marker is the same throughout a segment and finds the next
// frame after damage. The tag is XXH3-64, seeded with the segment's secret, of
// the frame's offset, synced and the entry's sum. So neither a payload that
// holds a frame nor a frame left from the file's earlier use is ever accepted.
// The log was durable through op synced before the frame was written.
const (
	frameHeaderSize = 20
	maxFrameSize    = frameHeaderSize + vsr.HeaderSize + vsr.MaxBody
)

// A frameKey makes and checks one segment's frames.
type frameKey struct {
	seed   uint64
	marker [4]byte
}

func newFrameKey(cluster [16]byte, salt uint64) frameKey {
	h := xxh3.Hash128Seed(cluster[:], salt)
	k := frameKey{seed: h.Hi}
	le.PutUint32(k.marker[:], uint32(h.Lo)|1) // never the zeros that pad a file
	return k
}

func (k frameKey) tag(off int64, synced vsr.Op, entrySum uint64) uint64 {
	var b [24]byte
	le.PutUint64(b[:], uint64(off))
	le.PutUint64(b[8:], uint64(synced))
	le.PutUint64(b[16:], entrySum)
	return xxh3.HashSeed(b[:], k.seed)
}

func (k frameKey) header(off int64, synced vsr.Op, entrySum uint64) (b [frameHeaderSize]byte) {
	copy(b[:], k.marker[:])
	le.PutUint64(b[4:], k.tag(off, synced, entrySum))
	le.PutUint64(b[12:], uint64(synced))
	return b
}

func frameSize(h *vsr.Header) int64 { return frameHeaderSize + int64(h.Size()) }

// A frameScanner finds the good entries in part of a segment.
type frameScanner struct {
	key    frameKey
	data   []byte // what is left
	off    int64  // of data in the file
	synced vsr.Op // the highest seen
	err    error  // an entry of an unknown version
}

// next returns the next good entry whose frame starts before stop, and the
// frame's offset. The entry aliases data.
func (f *frameScanner) next(stop int64) (vsr.Entry, int64, bool) {
	for f.off < stop && len(f.data) >= frameHeaderSize+8 {
		if [4]byte(f.data) != f.key.marker {
			i := bytes.Index(f.data, f.key.marker[:])
			if i < 0 {
				i = len(f.data)
			}
			f.skip(min(int64(i), stop-f.off))
			continue
		}
		off, synced, entry := f.off, vsr.Op(le.Uint64(f.data[12:])), f.data[frameHeaderSize:]
		if le.Uint64(f.data[4:]) == f.key.tag(off, synced, le.Uint64(entry)) {
			f.synced = max(f.synced, synced)
			e, err := vsr.DecodeEntry(entry)
			if err == nil {
				f.skip(frameSize(&e.Header))
				return e, off, true
			}
			if !errors.Is(err, vsr.ErrDamaged) {
				f.err = err
				break
			}
		}
		f.skip(1)
	}
	return vsr.Entry{}, 0, false
}

func (f *frameScanner) skip(n int64) { f.data, f.off = f.data[n:], f.off+n }
