// Package polled serves the TLS connections of a door without a goroutine for each. A
// poller reads them in turns, and whoever has an answer writes it without waiting.
package polled

import "time"

// A Client is a door's side of one connection.
type Client interface {
	Socket() *Socket
	// Class is asked only between turns.
	Class() Class
	// TurnEnded follows the Flush of its turn. It gets no other until Poller.Release.
	TurnEnded()
	// End says that the connection has ended. It must call Poller.Remove, and close the socket.
	End()
}

// A Class says when a client is read, if more have input than can be read at once.
type Class int

// The classes, in the order in which they are read.
const (
	Priority Class = iota
	Ordinary
	Backlog
	classCount
)

// An Intake takes what one reader has read from any number of clients.
type Intake[C Client] interface {
	// Arrived says that bytes have come, though TLS may not yield any of them yet.
	Arrived(c C, now time.Time)
	// Feed takes a client's next bytes, which do not change before Flush.
	Feed(c C, data []byte)
	Flush()
}
