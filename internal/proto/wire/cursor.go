package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// A Cursor reads fields from the front of a buffer. Past the end it returns
// zeros and remembers, so a decoder checks once, with Finish.
type Cursor struct {
	b     []byte
	short bool
}

// NewCursor returns a cursor at the start of b.
func NewCursor(b []byte) Cursor { return Cursor{b: b} }

// Bytes returns the next n bytes.
func (c *Cursor) Bytes(n int) []byte {
	if uint(n) > uint(len(c.b)) {
		c.b, c.short = nil, true
		return nil
	}
	out := c.b[:n:n]
	c.b = c.b[n:]
	return out
}

var zeros [16]byte

func (c *Cursor) fixed(n int) []byte {
	if len(c.b) < n {
		c.b, c.short = nil, true
		return zeros[:n]
	}
	out := c.b[:n]
	c.b = c.b[n:]
	return out
}

// U8 reads one byte.
func (c *Cursor) U8() uint8 { return c.fixed(1)[0] }

// U16 reads two bytes.
func (c *Cursor) U16() uint16 { return le.Uint16(c.fixed(2)) }

// U32 reads four bytes.
func (c *Cursor) U32() uint32 { return le.Uint32(c.fixed(4)) }

// U64 reads eight bytes.
func (c *Cursor) U64() uint64 { return le.Uint64(c.fixed(8)) }

// Varint reads an unsigned LEB128 number.
func (c *Cursor) Varint() uint64 {
	if len(c.b) >= 8 { // commit numbers and times take six or seven bytes, which are read without a loop
		word := le.Uint64(c.b)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			c.b = c.b[bits.TrailingZeros64(ends)/8+1:]
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	v, n := binary.Uvarint(c.b)
	if n <= 0 {
		c.b, c.short = nil, true
		return 0
	}
	c.b = c.b[n:]
	return v
}

// ID reads sixteen bytes.
func (c *Cursor) ID() [16]byte { return [16]byte(c.fixed(16)) }

// Text reads a one-byte length and that many bytes.
func (c *Cursor) Text() []byte { return c.Bytes(int(c.U8())) }

// Rest reads all that is left.
func (c *Cursor) Rest() []byte { return c.Bytes(len(c.b)) }

// Len returns the number of unread bytes.
func (c *Cursor) Len() int { return len(c.b) }

// Short reports whether a read went past the end.
func (c *Cursor) Short() bool { return c.short }

// Finish returns an error, naming what, unless the buffer was read exactly.
func (c *Cursor) Finish(what string) error {
	switch {
	case c.short:
		return fmt.Errorf("%w: %s is cut short", ErrMalformed, what)
	case len(c.b) > 0:
		return fmt.Errorf("%w: %s has %d bytes too many", ErrMalformed, what, len(c.b))
	}
	return nil
}

// AppendText appends what Cursor.Text reads. The text has at most 255 bytes.
func AppendText[T ~string | ~[]byte](b []byte, text T) []byte {
	return append(append(b, byte(len(text))), text...)
}

// Flag returns bit if set is true, and otherwise 0.
func Flag(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}
