//go:build !linux

package link

import (
	"context"
	"net"

	"corvale.example/harrowgate/client"
)

// Sockets makes ordinary sockets.
type Sockets struct{}

// NewSockets needs no clock here.
func NewSockets(*Clock) (*Sockets, error) { return &Sockets{}, nil }

// Close does nothing.
func (*Sockets) Close() {}

// Dial connects as a net.Dialer does.
func (*Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, addr)
}

// Listen opens a socket for datagrams.
func (*Sockets) Listen(string) (client.PacketConn, error) { return net.ListenUDP("udp", nil) }
