package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A consumer's commit stays in the log until every record before it has been read. In an ordinary frame it
// takes about 170 bytes, so a consumer that commits each small record would fill a disk by reading it.
// An entry that holds only readers' steps, or nothing, is therefore stored as its difference from
// the entries before, if those are of the same sort. This short frame takes about 20 bytes:
//
//	| flags 1 | length of what follows the tag 1 | tag 6 | length 2, if long | time | clock | picks, if flagged | shape, if flagged | edits |
//	shape: | op less commit | numbers | body length |
//	edit:  | bytes to keep × 4 + bytes to replace - 1 | those bytes |
//
// Fields without a size are varints. Time and clock are differences. The edits apply to the last body that was
// not empty, or to the commands that the picks name: see steps.go. The tag is the entry's op plus the XXH3-64 of the frame, with the frame's offset in
// place of the tag, under the segment's seed. So a short frame shows its op even after damage to the frame before.
const (
	shortHeadSize = 8
	shortTagMask  = 1<<48 - 1

	// The low bits of the flags. A marker's first byte is odd, and padding is zero.
	shortSign, shortSignMask = 0b1010, 0b1011
	shortHasPicks            = 1 << 2
	shortAfterSync           = 1 << 4 // the log was durable through the op before
	shortSynced              = 1 << 5 // the log was durable through this op
	shortEmpty               = 1 << 6 // the entry has no body
	shortHasShape            = 1 << 7 // or else the op before was committed, and the body has its base's length, and one command or one for each pick

	// A frame with picks that gives this length has the true one in two bytes after the tag.
	shortLong = 255

	// maxSeriesBytes bounds an ordinary frame and the short ones that depend on it,
	// and so what one damaged byte can take, and how far back a read must begin.
	maxSeriesBytes = 32 << 10
	maxSeriesBody  = 8 << 10
)

func isLong(frame []byte) bool { return frame[0]&shortHasPicks != 0 && frame[1] == shortLong }

// A series is what the next short frame would be relative to. The zero series allows none.
type series struct {
	start int64 // the offset of its ordinary frame
	last  vsr.Header
	body  []byte // the last that was not empty
	steps recentSteps
	hasty bool // a writer's: it shortens only what format 5 would, which takes far less time
}

// takesSteps reports whether rule.ShortSteps holds for an entry.
func (s *series) takesSteps(e *vsr.Entry) bool {
	return !s.hasty && wire.Format(e.Format).Has(rule.ShortSteps)
}

// limits returns maxSeriesBytes and maxSeriesBody, or the lower ones of format 5.
func (s *series) limits(e *vsr.Entry) (bytes int64, body uint32) {
	if !s.takesSteps(e) {
		return 4 << 10, 1 << 10
	}
	return maxSeriesBytes, maxSeriesBody
}

func (s *series) end() {
	s.last, s.body = vsr.Header{}, s.body[:0]
	s.steps.reset()
}

// begin follows an ordinary frame at an offset.
func (s *series) begin(e *vsr.Entry, off int64) {
	s.end()
	if s.takes(e) {
		s.start = off
		s.extend(e)
	}
}

// extend follows a short frame.
func (s *series) extend(e *vsr.Entry) {
	s.last = e.Header
	if e.Length > 0 {
		s.body = append(s.body[:0], e.Body()...)
	}
	if wire.Format(e.Format).Has(rule.ShortSteps) {
		s.steps.add(e.Body())
	}
}

// A shape is the fields of a header that a short frame usually leaves out.
type shape struct{ lag, numbers, length uint64 }

// A base is what a short frame's edits apply to.
type base struct {
	picks    []byte // as the frame has them, or nil for the series' last body
	body     []byte
	commands uint64
}

func (s *series) lastBody() base { return base{body: s.body, commands: 1} }

func (b base) usualShape(flags byte) shape {
	if flags&shortEmpty != 0 {
		return shape{lag: 1}
	}
	return shape{1, b.commands, uint64(len(b.body))}
}

// shorten returns the short frame for an entry at an offset, or nil if the entry needs an ordinary one.
func (s *series) shorten(key frameKey, e *vsr.Entry, off int64, synced vsr.Op) []byte {
	if s.last.Op == 0 || !s.takes(e) {
		return nil
	}
	frame := s.difference(e, synced, s.lastBody())
	if !s.hasty && s.steps.reach() > 0 && e.Length > 0 {
		if other := s.difference(e, synced, s.steps.pick(e.Body())); frame == nil || len(other) < len(frame) {
			frame = other
		}
	}
	if limit, _ := s.limits(e); frame == nil || int64(len(frame)) >= frameSize(&e.Header) || off+int64(len(frame))-s.start > limit {
		return nil
	}
	// The sums are not stored, so this is the only check of them. It also rules out a change of view or format.
	if again, ok := s.expand(frame); !ok || !bytes.Equal(again.Bytes, e.Bytes) {
		return nil
	}
	le.PutUint64(frame, le.Uint64(frame)|(key.shortSum(frame, off)+uint64(e.Op))<<16)
	return frame
}

// difference returns a short frame that lacks its tag, or nil if it would be too long.
func (s *series) difference(e *vsr.Entry, synced vsr.Op, from base) []byte {
	frame := make([]byte, shortHeadSize, 64)
	frame[0] = shortSign | wire.Flag(synced == e.Op-1, shortAfterSync) | wire.Flag(synced == e.Op, shortSynced) |
		wire.Flag(e.Length == 0, shortEmpty) | wire.Flag(from.picks != nil, shortHasPicks)
	frame = binary.AppendUvarint(binary.AppendUvarint(frame, uint64(e.Time-s.last.Time)), e.Clock-s.last.Clock)
	frame = append(frame, from.picks...)
	if own := (shape{uint64(e.Op - e.Commit), uint64(e.Numbers), uint64(e.Length)}); own != from.usualShape(frame[0]) {
		frame[0] |= shortHasShape
		frame = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(frame, own.lag), own.numbers), own.length)
	}
	frame = appendEdits(frame, from.body, e.Body())
	length := len(frame) - shortHeadSize
	if frame[1] = byte(min(length, shortLong)); isLong(frame) {
		return slices.Insert(frame, shortHeadSize, le.AppendUint16(nil, uint16(length))...)
	} else if length > math.MaxUint8 {
		return nil
	}
	return frame
}

func appendEdits(dst, base, body []byte) []byte {
	differs := func(i int) bool { return i < len(body) && (i >= len(base) || body[i] != base[i]) }
	for done, i := 0, 0; i < len(body); i = max(i+1, done) {
		n := 0
		for n < 4 && differs(i+n) {
			n++
		}
		if n > 0 {
			dst, done = append(binary.AppendUvarint(dst, uint64((i-done)*4+n-1)), body[i:i+n]...), i+n
		}
	}
	return dst
}

// expand returns the entry of a short frame.
func (s *series) expand(frame []byte) (_ vsr.Entry, ok bool) {
	c, h, from := wire.NewCursor(frame[shortHeadSize:]), s.last, s.lastBody()
	if isLong(frame) {
		c.U16()
	}
	h.Time, h.Clock = h.Time+time.Duration(c.Varint()), h.Clock+c.Varint()
	if frame[0]&shortHasPicks != 0 {
		if from, ok = s.steps.readPicks(&c); !ok {
			return vsr.Entry{}, false
		}
	}
	own := from.usualShape(frame[0])
	if frame[0]&shortHasShape != 0 {
		own = shape{c.Varint(), c.Varint(), c.Varint()}
	}
	edits := c.Rest()
	if c.Finish("short frame") != nil || own.length > maxSeriesBody {
		return vsr.Entry{}, false
	}
	h.Parent, h.Op = h.Sum, h.Op+1
	h.Commit, h.Numbers, h.Last = h.Op-vsr.Op(own.lag), uint32(own.numbers), h.Last+wire.Commit(own.numbers)
	buf := make([]byte, vsr.HeaderSize+own.length)
	body := buf[vsr.HeaderSize:]
	copy(body, from.body)
	for len(edits) > 0 {
		edit, size := binary.Uvarint(edits)
		keep, n := edit/4, int(edit%4+1)
		if size <= 0 || size+n > len(edits) || keep+uint64(n) > uint64(len(body)) {
			return vsr.Entry{}, false
		}
		copy(body[keep:], edits[size:size+n])
		body, edits = body[int(keep)+n:], edits[size+n:]
	}
	return vsr.Seal(h, buf), true
}

func (k frameKey) shortSum(frame []byte, off int64) uint64 {
	b := append(make([]byte, 0, shortHeadSize+math.MaxUint8), frame...)
	le.PutUint64(b, uint64(le.Uint16(frame))|uint64(off)<<16)
	return xxh3.HashSeed(b, k.seed)
}

// shortFrame returns what looks like a short frame at the start of data, or nil, and the op that its tag gives.
// The frame is good only if that is the op expected.
func (k frameKey) shortFrame(data []byte, off int64) ([]byte, vsr.Op) {
	if len(data) < shortHeadSize || data[0]&shortSignMask != shortSign || len(data) < shortHeadSize+int(data[1]) {
		return nil, 0
	}
	size := shortHeadSize + int(data[1])
	if isLong(data) {
		size = shortHeadSize + 2 + int(le.Uint16(data[shortHeadSize:]))
	}
	if size > min(len(data), maxSeriesBytes) {
		return nil, 0
	}
	frame := data[:size]
	return frame, vsr.Op((le.Uint64(frame)>>16 - k.shortSum(frame, off)) & shortTagMask)
}

// syncedBefore returns an op that was durable before the short frame of an op was written, or 0.
func syncedBefore(frame []byte, op vsr.Op) vsr.Op {
	switch {
	case frame[0]&shortSynced != 0:
		return op
	case frame[0]&shortAfterSync != 0:
		return op - 1
	}
	return 0
}
