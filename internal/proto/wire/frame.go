// Package wire defines the bytes that gateways, consumers, edges and replicas
// exchange, and the commands that the log stores. Integers are little-endian.
//
// Encoders append to a buffer. Decoders allocate nothing when their target is
// reused, and their byte slices alias the input.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Version is the protocol version that every frame carries.
const Version = 1

// Limits of the protocol.
const (
	MaxWindow  = 16        // writes in flight in one session, and in one Submit
	MaxTopic   = 255       // bytes in a topic or prefix
	MaxName    = 128       // bytes in a credential's or a position's name
	MaxPayload = 256 << 10 // bytes in a payload

	// MaxClientFrame bounds a whole frame sent to an edge.
	MaxClientFrame = MaxPayload + 4096
	// MaxFrame bounds every other frame.
	MaxFrame = 4 << 20
)

// HeaderSize is the size of what precedes a frame's body.
//
//	| length 4 | version 1 | type 1 | body |
//
// The length counts everything after itself.
const HeaderSize = 6

// Type says what a frame's body is.
type Type uint8

// Frames between a client and an edge.
const (
	TypeGreeting Type = iota + 1
	TypeSubmit
	TypeClose
	TypeAnswer
	TypePing
	TypePong
	TypeError
	_ // 8, 9 and 12 were the frames that read before version 0.2.0
	_
	TypePosition
	TypePositioned
)

// Frames between an edge and a replica.
const (
	TypeBatch Type = iota + 64
	TypeAnswers
	TypeState
	TypeRevoked
)

// The causes for which bytes are refused.
var (
	ErrMalformed = errors.New("malformed frame")
	ErrTooLarge  = errors.New("frame too large")
	ErrVersion   = errors.New("unknown protocol version")
)

// A Frame is one whole frame, header included.
type Frame []byte

// Type returns the type of the frame's body.
func (f Frame) Type() Type { return Type(f[5]) }

// Body returns what follows the header.
func (f Frame) Body() []byte { return f[HeaderSize:] }

// Begin appends the header of a frame whose body the caller appends next.
func Begin(b []byte, t Type) []byte { return append(b, 0, 0, 0, 0, Version, byte(t)) }

// End completes the frame that Begin started at b[start].
func End(b []byte, start int) []byte {
	le.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}

// FrameSize checks the first HeaderSize bytes of a frame and returns its whole
// size, which is at most limit.
func FrameSize(header []byte, limit int) (int, error) {
	size := int64(le.Uint32(header)) + 4
	switch {
	case header[4] != Version:
		return 0, fmt.Errorf("%w %d: this side speaks version %d", ErrVersion, header[4], Version)
	case size < HeaderSize:
		return 0, fmt.Errorf("%w: length %d is shorter than a header", ErrMalformed, size-4)
	case size > int64(limit):
		return 0, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, limit)
	}
	return int(size), nil
}

// Split takes the first frame from a stream's bytes. The frame is nil if b
// does not hold all of it yet.
func Split(b []byte, limit int) (f Frame, rest []byte, err error) {
	if len(b) < HeaderSize {
		return nil, b, nil
	}
	size, err := FrameSize(b, limit)
	if err != nil || size > len(b) {
		return nil, b, err
	}
	return Frame(b[:size:size]), b[size:], nil
}

// ReadFrame reads one frame into buf, which it grows if it must.
func ReadFrame(r io.Reader, buf []byte, limit int) (Frame, error) {
	buf = slices.Grow(buf[:0], HeaderSize)[:HeaderSize]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	size, err := FrameSize(buf, limit)
	if err != nil {
		return nil, err
	}
	buf = slices.Grow(buf, size-HeaderSize)[:size]
	if _, err := io.ReadFull(r, buf[HeaderSize:]); err != nil {
		return nil, err
	}
	return buf, nil
}

var le = binary.LittleEndian
