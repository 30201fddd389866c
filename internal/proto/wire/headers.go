package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// MaxHeaders is the most bytes that one record's Headers may take.
const MaxHeaders = 8 << 10

// A Header is a name and a value that a writer stores beside a payload.
type Header struct{ Name, Value []byte }

// Headers is a record's headers in their writer's order, encoded. A name may repeat.
//
//	| name length 1 | name | value length, a varint | value | and so on
type Headers []byte

// Add appends a header, whose name has 1 to 255 bytes.
func (h Headers) Add(name, value []byte) Headers {
	return append(binary.AppendUvarint(AppendText(h, name), uint64(len(value))), value...)
}

// All yields the headers, which alias h. It stops at one that is cut short.
func (h Headers) All() iter.Seq[Header] {
	return func(yield func(Header) bool) {
		for c := NewCursor(h); c.Len() > 0; {
			if header := c.header(); c.Short() || !yield(header) {
				return
			}
		}
	}
}

// Check returns an error unless h is whole headers, each with a name, within MaxHeaders.
func (h Headers) Check() error {
	if len(h) > MaxHeaders {
		return fmt.Errorf("%w: headers of %d bytes, and the limit is %d", ErrTooLarge, len(h), MaxHeaders)
	}
	c := NewCursor(h)
	for c.Len() > 0 {
		if header := c.header(); !c.Short() && len(header.Name) == 0 {
			return fmt.Errorf("%w: a header has no name", ErrMalformed)
		}
	}
	return c.Finish("a header")
}

func (c *Cursor) header() Header {
	return Header{Name: c.Text(), Value: c.Bytes(int(min(c.Varint(), MaxFrame)))}
}

// Extras is what a write or a record may have beside its payload, from format 5 on.
// It is encoded only if it is not empty, and a flag in the write or record then says so.
//
//	| expiry, a varint | length of the headers, a varint | headers |
type Extras struct {
	// Expiry is the time, in Unix milliseconds, after which no gateway is to be given the payload. 0 means never.
	Expiry  uint64
	Headers Headers
}

// HasExtras reports whether there is an expiry or a header.
func (x *Extras) HasExtras() bool { return x.Expiry != 0 || len(x.Headers) > 0 }

// flagExtras returns a payload's length with the flag that says whether extras follow.
func (x *Extras) flagExtras(payload int) uint32 {
	if x.HasExtras() {
		payload |= hasExtras
	}
	return uint32(payload)
}

func (x *Extras) extrasSize() int {
	if !x.HasExtras() {
		return 0
	}
	var room [2 * binary.MaxVarintLen64]byte
	return len(binary.AppendUvarint(binary.AppendUvarint(room[:0], x.Expiry), uint64(len(x.Headers)))) + len(x.Headers)
}

func (x *Extras) appendExtras(b []byte) []byte {
	if !x.HasExtras() {
		return b
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(b, x.Expiry), uint64(len(x.Headers))), x.Headers...)
}

func (c *Cursor) extras() (x Extras) {
	x.Expiry = c.Varint()
	if size := c.Varint(); size > 0 {
		x.Headers = c.Bytes(int(min(size, MaxFrame)))
	}
	return x
}
