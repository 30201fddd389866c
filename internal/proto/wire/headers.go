package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
	"unicode/utf8"
)

const (
	// MaxHeaders is the most bytes that one record's Headers may take. They also count towards MaxPayload.
	MaxHeaders = 16 << 10
	// HeaderOverhead is what each header takes beside its name and value.
	HeaderOverhead = 4
)

// Headers is the names and values that a writer stores beside a payload, encoded in the writer's
// order. A name is UTF-8, may be empty and may repeat. A value is any bytes.
//
//	| name length 2 | name | value length 2 | value | and so on
type Headers []byte

// Add appends a header. If a length overflows, the result is over MaxHeaders, and Check refuses it.
func (h Headers) Add(name, value []byte) Headers {
	h = append(le.AppendUint16(h, uint16(len(name))), name...)
	return append(le.AppendUint16(h, uint16(len(value))), value...)
}

// All yields the names and values, which alias h. It stops at a header that is cut short.
func (h Headers) All() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for c := NewCursor(h); c.Len() > 0; {
			if name, value := c.header(); c.Short() || !yield(name, value) {
				return
			}
		}
	}
}

func (c *Cursor) header() (name, value []byte) {
	name = c.Bytes(int(c.U16()))
	return name, c.Bytes(int(c.U16()))
}

// Check returns an error unless h is whole headers with UTF-8 names, within MaxHeaders.
func (h Headers) Check() error {
	if len(h) > MaxHeaders {
		return fmt.Errorf("headers of %d bytes, and the limit is %d", len(h), MaxHeaders)
	}
	c := NewCursor(h)
	for c.Len() > 0 {
		if name, _ := c.header(); !utf8.Valid(name) {
			return fmt.Errorf("the header name %.40q is not UTF-8", name)
		}
	}
	if c.Short() {
		return fmt.Errorf("the last of %d bytes of headers is cut short", len(h))
	}
	return nil
}

// Extras is what a write or a record may have beside its payload, from format 5 on.
// Each is encoded only if it is set, and a bit beside the payload's length then says so.
//
//	| [expiry 8] | [length of the headers 2 | headers] |
type Extras struct {
	// Expiry is the time from which no gateway is given the payload, or 0 for never. It is in
	// milliseconds on the cluster's expiry clock: see Pong.ExpiryClock.
	Expiry  uint64
	Headers Headers
}

// The bits beside the payload length of a write or a record that say which Extras follow.
const (
	hasHeaders = 1 << 28
	hasExpiry  = 1 << 29
)

// HasExtras reports whether there is an expiry or a header.
func (x *Extras) HasExtras() bool { return x.Expiry != 0 || len(x.Headers) > 0 }

func (x *Extras) extrasFlags() (flags uint32) {
	if x.Expiry != 0 {
		flags = hasExpiry
	}
	if len(x.Headers) > 0 {
		flags |= hasHeaders
	}
	return flags
}

func (x *Extras) extrasSize() (size int) {
	if x.Expiry != 0 {
		size = 8
	}
	if len(x.Headers) > 0 {
		size += 2 + len(x.Headers)
	}
	return size
}

func (x *Extras) appendExtras(b []byte) []byte {
	if x.Expiry != 0 {
		b = le.AppendUint64(b, x.Expiry)
	}
	if len(x.Headers) > 0 {
		b = append(le.AppendUint16(b, uint16(len(x.Headers))), x.Headers...)
	}
	return b
}

func (c *Cursor) extras(flags uint32) (x Extras) {
	if flags&hasExpiry != 0 {
		x.Expiry = c.U64()
	}
	if flags&hasHeaders != 0 {
		x.Headers = c.headers(uint64(c.U16()))
	}
	return x
}

func (c *Cursor) headers(size uint64) Headers {
	if size == 0 {
		return nil
	}
	return c.Bytes(int(min(size, MaxFrame)))
}

// appendPacked appends the form that the log has.
//
//	| expiry, a varint | length of the headers, a varint | headers |
func (x *Extras) appendPacked(b []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, x.Expiry), uint64(len(x.Headers))), x.Headers...)
}

func (c *Cursor) packedExtras() Extras {
	return Extras{Expiry: c.Varint(), Headers: c.headers(c.Varint())}
}
