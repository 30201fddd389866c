//go:build !linux

package link

import (
	"context"
	"net"
)

// Sockets makes ordinary TCP connections.
type Sockets struct{}

// NewSockets needs no clock here.
func NewSockets(*Clock) (*Sockets, error) { return &Sockets{}, nil }

// Close does nothing.
func (*Sockets) Close() {}

// Dial connects as a net.Dialer does.
func (*Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, addr)
}
