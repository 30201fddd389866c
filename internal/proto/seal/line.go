package seal

import "errors"

// A line is a TCP connection to an edge's binary port that carries sealed datagrams, without TLS.
// A carrier's network remembers it for much longer than a UDP flow. The gateway's first byte is
// LineMark, with which no TLS handshake begins. After that each side sends:
//
//	| length 2 | datagram |
//
// A gateway sends an empty datagram to check the line, and the edge answers with one.
const LineMark = 0xd4

const lineHead = 2

// ErrLongDatagram ends a line.
var ErrLongDatagram = errors.New("a datagram on a line is too long")

// AppendToLine appends a datagram as a line carries it.
func AppendToLine(b, datagram []byte) []byte {
	return append(le.AppendUint16(b, uint16(len(datagram))), datagram...)
}

// SplitLine takes the first datagram from a line's bytes. The datagram is nil if b does not hold all of it yet.
func SplitLine(b []byte) (datagram, rest []byte, err error) {
	if len(b) < lineHead {
		return nil, b, nil
	}
	switch end := lineHead + int(le.Uint16(b)); {
	case end > lineHead+MaxDatagram:
		return nil, b, ErrLongDatagram
	case end > len(b):
		return nil, b, nil
	default:
		return b[lineHead:end:end], b[end:], nil
	}
}
