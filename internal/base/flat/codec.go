package flat

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
)

// flushBytes is how much an Encoder gathers before it writes.
const flushBytes = 256 << 10

// Encoder writes little-endian fields and keeps the first error.
type Encoder struct {
	w       io.Writer
	buf     []byte
	written int64
	err     error
}

// NewEncoder returns an Encoder that writes to w.
func NewEncoder(w io.Writer) *Encoder { return &Encoder{w: w} }

// Uint writes v as an unsigned LEB128 varint.
func (e *Encoder) Uint(v uint64) {
	if len(e.buf) >= flushBytes {
		e.flush()
	}
	e.buf = binary.AppendUvarint(e.buf, v)
}

// Near writes v as its distance from a number that the reader has, which is shorter if they are close.
func (e *Encoder) Near(v, known uint64) {
	distance := int64(v - known)
	e.Uint(uint64(distance<<1 ^ distance>>63))
}

// Uints writes several varints.
func (e *Encoder) Uints(values ...uint64) {
	for _, v := range values {
		e.Uint(v)
	}
}

// Word writes v as eight bytes.
func (e *Encoder) Word(v uint64) { e.buf = binary.LittleEndian.AppendUint64(e.buf, v) }

// Bool writes one byte, 0 or 1.
func (e *Encoder) Bool(v bool) {
	if v {
		e.Uint(1)
	} else {
		e.Uint(0)
	}
}

// Raw writes b as it is.
func (e *Encoder) Raw(b []byte) {
	if len(e.buf) >= flushBytes {
		e.flush()
	}
	e.buf = append(e.buf, b...)
}

// Bytes writes b after its length.
func (e *Encoder) Bytes(b []byte) {
	e.Uint(uint64(len(b)))
	e.Raw(b)
}

// Like writes b as its difference from bytes that the reader has, which is shorter if they begin or end alike.
//
//	| how many bytes they share at the start | how many at the end | length | the bytes between |
func (e *Encoder) Like(b, known []byte) {
	start, end := Shared(b, known)
	e.Uints(uint64(start), uint64(end))
	e.Bytes(b[start : len(b)-end])
}

// Shared returns how many bytes two texts share at the start, and how many more at the end.
func Shared(a, b []byte) (start, end int) {
	most := min(len(a), len(b))
	for start < most && a[start] == b[start] {
		start++
	}
	for start+end < most && a[len(a)-1-end] == b[len(b)-1-end] {
		end++
	}
	return start, end
}

// Embed writes what another encoding makes.
func (e *Encoder) Embed(other io.WriterTo) {
	if e.flush(); e.err == nil {
		var n int64
		n, e.err = other.WriteTo(e.w)
		e.written += n
	}
}

func (e *Encoder) flush() {
	if e.err == nil {
		var n int
		n, e.err = e.w.Write(e.buf)
		e.written += int64(n)
	}
	e.buf = e.buf[:0]
}

// Flush writes what is left, and returns the total written and the first error.
func (e *Encoder) Flush() (int64, error) {
	e.flush()
	return e.written, e.err
}

// Decoder reads what an Encoder wrote. After the first error it returns zeros.
type Decoder struct {
	r     *bufio.Reader
	ahead []byte // what r has buffered
	taken int    // how much of that has been decoded
	key   Key    // scratch
	err   error
}

// NewDecoder returns a Decoder that reads from r.
func NewDecoder(r *bufio.Reader) *Decoder { return &Decoder{r: r} }

// Rest returns the reader, at the first byte that has not been decoded. Decoding goes on after whatever is then read from it.
func (d *Decoder) Rest() *bufio.Reader {
	_, _ = d.r.Discard(d.taken) // it has that many buffered
	d.ahead, d.taken = nil, 0
	return d.r
}

func (d *Decoder) lookAhead() { d.ahead, _ = d.r.Peek(d.r.Buffered()) }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Fail records an error, unless there is one already.
func (d *Decoder) Fail(format string, args ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, args...)
	}
}

func (d *Decoder) note(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	d.err = err
}

// Uint reads a varint.
func (d *Decoder) Uint() uint64 {
	if d.err != nil {
		return 0
	}
	if v, n := binary.Uvarint(d.ahead[d.taken:]); n > 0 {
		d.taken += n
		return v
	}
	v, err := binary.ReadUvarint(d.Rest())
	if err != nil {
		d.note(err)
		return 0
	}
	d.lookAhead()
	return v
}

// Near reads what Encoder.Near wrote.
func (d *Decoder) Near(known uint64) uint64 {
	v := d.Uint()
	return known + (v>>1 ^ -(v & 1))
}

// Like reads what Encoder.Like wrote, of at most limit bytes. It uses the memory of dst, which must not be known's.
func (d *Decoder) Like(dst, known []byte, limit int) []byte {
	most := uint64(min(len(known), limit))
	start := d.AtMost("a shared beginning", most)
	end := d.AtMost("a shared end", most-start)
	between := int(d.AtMost("a length", uint64(limit)-start-end))
	dst = slices.Grow(append(dst[:0], known[:start]...), between)[:int(start)+between]
	d.Raw(dst[start:])
	return append(dst, known[len(known)-int(end):]...)
}

// AtMost reads a varint, and fails in the name of what if it is above limit.
func (d *Decoder) AtMost(what string, limit uint64) uint64 {
	v := d.Uint()
	if v > limit {
		d.Fail("%s is %d, above the limit of %d", what, v, limit)
		return 0
	}
	return v
}

// List reads a count of at most limit, and yields 0, 1, ... up to it or until
// the first error.
func (d *Decoder) List(what string, limit uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		n := d.AtMost("the number of "+what, limit)
		for i := 0; uint64(i) < n && d.err == nil; i++ {
			if !yield(i) {
				return
			}
		}
	}
}

// Bool reads one byte, 0 or 1.
func (d *Decoder) Bool() bool { return d.AtMost("a flag", 1) == 1 }

// Word reads eight bytes.
func (d *Decoder) Word() uint64 {
	d.Raw(d.key[:8])
	return binary.LittleEndian.Uint64(d.key[:])
}

// Key reads sixteen bytes.
func (d *Decoder) Key() Key {
	d.Raw(d.key[:])
	return d.key
}

// Raw fills b.
func (d *Decoder) Raw(b []byte) {
	if len(b) <= len(d.ahead)-d.taken {
		d.taken += copy(b, d.ahead[d.taken:])
	} else if d.err == nil {
		if _, err := io.ReadFull(d.Rest(), b); err != nil {
			d.note(err)
		}
		d.lookAhead()
	}
	if d.err != nil {
		clear(b)
	}
}

// Bytes reads a length of at most limit, and that many bytes into a new slice.
func (d *Decoder) Bytes(what string, limit uint64) []byte {
	b := make([]byte, d.AtMost(what, limit))
	d.Raw(b)
	return b
}
