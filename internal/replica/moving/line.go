package moving

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
)

// A source reads requests before it knows that the asker may have anything. So it limits their size, and the
// number of types that one connection describes, which gob keeps.
const (
	maxRequestBytes = 16 << 10
	maxRequestTypes = 16
)

var errOversize = errors.New("the request is larger than any that a follower makes")

// A line carries requests, and their answers in the same order.
type line struct {
	*gob.Encoder
	*gob.Decoder
}

func newLine(conn io.ReadWriter) line { return line{gob.NewEncoder(conn), gob.NewDecoder(conn)} }

// requests is a source's end of a line.
type requests struct {
	decoder *gob.Decoder
	in      *bufio.Reader
	left    int // bytes of the present message
	allowed int // further messages
}

func newRequests(conn io.Reader) *requests {
	r := &requests{in: bufio.NewReader(conn), allowed: maxRequestTypes}
	r.decoder = gob.NewDecoder(r)
	return r
}

func (r *requests) next() (next request, _ error) {
	r.allowed++
	err := r.decoder.Decode(&next)
	return next, err
}

// Read passes on gob's messages, and fails at one that is too long before gob has made room for it.
func (r *requests) Read(b []byte) (n int, err error) {
	if r.left == 0 {
		if r.left, err = r.peekSize(); err != nil {
			return 0, err
		}
	}
	n, err = r.in.Read(b[:min(len(b), r.left)])
	r.left -= n
	return n, err
}

// ReadByte keeps gob from reading ahead.
func (r *requests) ReadByte() (byte, error) {
	var b [1]byte
	_, err := io.ReadFull(r, b[:])
	return b[0], err
}

// peekSize returns that of the next message with its length. The length is one byte below 128,
// or else the negated count of the big-endian bytes that follow.
func (r *requests) peekSize() (int, error) {
	head, err := r.in.Peek(1)
	if r.allowed--; err != nil {
		return 0, err
	}
	size, digits := int(head[0]), 0
	if size >= 128 {
		size, digits = 0, 256-size
	}
	if digits > 2 || r.allowed < 0 {
		return 0, errOversize
	}
	if head, err = r.in.Peek(1 + digits); err != nil {
		return 0, err
	}
	for _, digit := range head[1:] {
		size = size<<8 | int(digit)
	}
	if size > maxRequestBytes {
		return 0, errOversize
	}
	return 1 + digits + size, nil
}
