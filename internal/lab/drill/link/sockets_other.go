//go:build !linux

package link

import (
	"context"
	"errors"
	"net"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/proto/seal"
)

// Sockets makes ordinary sockets.
type Sockets struct {
	// Listen is nil, which leaves datagrams to the client's own sockets.
	Listen func(addr string, receive func(datagram []byte)) (client.PacketConn, error)

	clock *Clock
}

// NewSockets starts nothing here.
func NewSockets(clock *Clock) (*Sockets, error) { return &Sockets{clock: clock}, nil }

// Share opens a socket for the datagrams of many gateways, and calls receive on the clock's goroutine.
func (s *Sockets) Share(_ string, receive func(datagram []byte)) (client.PacketConn, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	enlarge(conn)
	go func() {
		for {
			datagram := make([]byte, seal.MaxDatagram)
			if n, err := conn.Read(datagram); err == nil {
				s.clock.At(0, func() { receive(datagram[:n]) })
			} else if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}()
	return conn, nil
}

// Close does nothing.
func (*Sockets) Close() {}

// Dial connects as a net.Dialer does.
func (*Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, addr)
}
