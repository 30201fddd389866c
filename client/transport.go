package client

import "context"

// A Transport carries whole frames between a client and an edge. The default
// is a [UDPTransport]; another can wrap it to delay, drop or count frames.
type Transport interface {
	// Dial connects to the edge at addr. ctx bounds the dial alone. The
	// connection may call r before Dial returns.
	Dial(ctx context.Context, addr string, r Receiver) (Conn, error)
}

// A Conn is the sending half of a connection.
type Conn interface {
	// Send sends one frame, and must not keep it. Calls do not overlap.
	Send(frame []byte) error
	// Close ends the connection and unblocks Send. It may be called at any
	// time and more than once, and must not wait for a call on the Receiver.
	Close() error
}

// A Receiver takes what arrives on one connection. It may be called from any
// goroutine, and from several at once. It does its work on the caller's
// goroutine, so it may call Send and the callbacks of finished writes: hold no
// lock that those need.
type Receiver interface {
	// Frame delivers one frame, which the Receiver does not keep. A [Client]
	// accepts frames in any order and number.
	Frame(frame []byte)
	// Closed reports that the connection has ended.
	Closed(err error)
}

// isOwn reports whether a transport is one of this package's. Those never
// send a frame twice, and have sent nothing of a datagram for which they return an error.
func isOwn(t Transport) bool {
	switch t.(type) {
	case *TLSTransport, *UDPTransport:
		return true
	}
	return false
}
