package store

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A segment is frames end to end, in rising order of op. See series.go for short frames. An ordinary one is:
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

func framesSize(entries []vsr.Entry) (size int64) {
	for i := range entries {
		size += frameSize(&entries[i].Header)
	}
	return size
}

// A frameScanner finds the good entries in part of a segment.
type frameScanner struct {
	key    frameKey
	data   []byte // what is left
	off    int64  // of data in the file
	from   int64  // earlier frames are read only for the short frames that depend on them
	synced vsr.Op // the highest seen
	err    error  // an entry of an unknown version

	series  series
	lastOp  vsr.Op // of the last good frame
	lastEnd int64
}

// next returns the next good entry whose frame starts before stop, and the
// frame's offset. The frame ends at f.off. The entry may alias data.
func (f *frameScanner) next(stop int64) (vsr.Entry, int64, bool) {
	for f.off < stop && len(f.data) > 0 && f.err == nil {
		off := f.off
		e, ok := f.takeOrdinary()
		if !ok {
			e, ok = f.takeShort()
		}
		if !ok {
			f.skipToMarker(stop)
			continue
		}
		f.lastOp, f.lastEnd = e.Op, f.off
		if off >= f.from {
			return e, off, true
		}
	}
	return vsr.Entry{}, 0, false
}

func (f *frameScanner) takeOrdinary() (vsr.Entry, bool) {
	if len(f.data) < frameHeaderSize+8 || [4]byte(f.data) != f.key.marker {
		return vsr.Entry{}, false
	}
	synced, entry := vsr.Op(le.Uint64(f.data[12:])), f.data[frameHeaderSize:]
	if le.Uint64(f.data[4:]) != f.key.tag(f.off, synced, le.Uint64(entry)) {
		return vsr.Entry{}, false
	}
	f.synced = max(f.synced, synced)
	e, err := vsr.DecodeEntry(entry)
	if err != nil {
		if !errors.Is(err, vsr.ErrDamaged) {
			f.err = err
		}
		return vsr.Entry{}, false
	}
	f.series.begin(&e, f.off)
	f.skip(frameSize(&e.Header))
	return e, true
}

func (f *frameScanner) takeShort() (vsr.Entry, bool) {
	frame, op := f.key.shortFrame(f.data, f.off)
	if f.series.last.Op == 0 || op != f.series.last.Op+1 {
		return vsr.Entry{}, false
	}
	e, ok := f.series.expand(frame)
	if ok {
		f.synced = max(f.synced, syncedBefore(frame, op))
		f.series.extend(&e)
		f.skip(int64(len(frame)))
	}
	return e, ok
}

// skipToMarker passes bytes that are no good frame. Short frames among them have lost
// what they depend on, but still show that it was synced, and so was not a torn write.
func (f *frameScanner) skipToMarker(stop int64) {
	f.series.end()
	n := int64(len(f.data))
	if i := bytes.Index(f.data[1:], f.key.marker[:]); i >= 0 {
		n = int64(i) + 1
	}
	n = min(n, stop-f.off)
	for i := range min(n, f.lastEnd+maxFrameSize+maxSeriesBytes-f.off) {
		if f.data[i]&shortSignMask == shortSign {
			f.noteOrphan(f.data[i:], f.off+i)
		}
	}
	f.skip(n)
}

// noteOrphan believes a short frame whose op lies just after the last good one, or just before that of the next frame.
func (f *frameScanner) noteOrphan(data []byte, off int64) {
	frame, op := f.key.shortFrame(data, off)
	if frame == nil {
		return
	}
	following, next := f.key.shortFrame(data[len(frame):], off+int64(len(frame)))
	isNear := f.lastOp != 0 && off-f.lastEnd < maxSeriesBytes && op > f.lastOp && int64(op-f.lastOp) <= 1+(off-f.lastEnd)/shortHeadSize
	switch {
	case next == op+1:
		f.synced = max(f.synced, syncedBefore(frame, op), syncedBefore(following, next))
	case isNear:
		f.synced = max(f.synced, syncedBefore(frame, op))
	}
}

func (f *frameScanner) skip(n int64) { f.data, f.off = f.data[n:], f.off+n }
