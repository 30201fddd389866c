//go:build !linux

package link

import (
	"context"
	"net"

	"corvale.example/harrowgate/client"
)

// Sockets makes ordinary sockets.
type Sockets struct {
	// Listen is nil, which leaves datagrams to the client's own sockets.
	Listen func(addr string, receive func(datagram []byte)) (client.PacketConn, error)
}

// NewSockets needs no clock here.
func NewSockets(*Clock) (*Sockets, error) { return &Sockets{}, nil }

// Close does nothing.
func (*Sockets) Close() {}

// Dial connects as a net.Dialer does.
func (*Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, addr)
}
