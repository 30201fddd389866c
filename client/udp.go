package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// A DatagramTransport can also carry datagrams, which the client seals itself.
// A client uses TLS alone unless its Transport is one, and its Conns are
// [KeyExporter]s.
type DatagramTransport interface {
	Transport
	// OpenDatagrams opens a socket, whose first datagram will go to addr. It must
	// not wait for the network. It calls receive as a connection calls its
	// [Receiver], with a datagram that receive may change and does not keep.
	OpenDatagrams(addr string, receive func(datagram []byte)) (DatagramConn, error)
}

// A DatagramConn is the sending half of a socket.
type DatagramConn interface {
	// SendTo sends a datagram to the edge at addr, and must neither keep it nor
	// wait for the network. Calls do not overlap.
	SendTo(addr string, datagram []byte) error
	// Close is as for a [Conn].
	Close() error
}

// A KeyExporter is a [Conn] that gives the keys for datagrams.
type KeyExporter interface {
	// ExportKeyingMaterial is that of the connection's [tls.ConnectionState].
	ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error)
}

// A UDPTransport is a [TLSTransport] that carries datagrams too, to the UDP port
// of the same number. It is a publishing client's default.
type UDPTransport struct {
	TLSTransport
	// Listen opens the underlying socket, whose first datagram will go to the edge
	// at addr, and gives receive whatever arrives there. A reply proves itself, so
	// it does not matter where it came from. The default takes any free port.
	Listen func(addr string, receive func(datagram []byte)) (PacketConn, error)

	choices choices
}

// A PacketConn is the sending half of a [net.UDPConn].
type PacketConn interface {
	WriteToUDPAddrPort(b []byte, addr netip.AddrPort) (int, error)
	Close() error
}

// OpenDatagrams implements [DatagramTransport].
func (t *UDPTransport) OpenDatagrams(addr string, receive func(datagram []byte)) (DatagramConn, error) {
	if t.Listen == nil {
		return t.adopt(openSocket(receive, false))
	}
	return t.adopt(t.Listen(addr, receive))
}

func (t *UDPTransport) adopt(socket PacketConn, err error) (DatagramConn, error) {
	if err != nil {
		return nil, err
	}
	return udpConn{socket, &t.choices}, nil
}

type udpConn struct {
	PacketConn
	choices *choices
}

func (c udpConn) SendTo(addr string, datagram []byte) error {
	if to, known := c.choices.of(addr); known {
		_, err := c.WriteToUDPAddrPort(datagram, to)
		return err
	}
	datagram = slices.Clone(datagram)
	go func() {
		// If this fails, the edge is silent, and a dial will give the cause.
		if _, err := resolve(context.Background(), addr); err == nil {
			to, _ := c.choices.of(addr)
			_, _ = c.WriteToUDPAddrPort(datagram, to)
		}
	}()
	return nil
}

// A mover is a transport that may know several addresses for an edge's name.
type mover interface {
	moveOn(addr string) (moved bool)
}

func (t *UDPTransport) moveOn(addr string) bool { return t.choices.moveOn(addr) }

// Dial implements [Transport]. Datagrams then go to the address that answered.
func (t *UDPTransport) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	conn, err := t.TLSTransport.Dial(ctx, addr, r)
	if err == nil && t.DialContext == nil { // another dialler may have reached a proxy
		to := conn.(tlsConn).stream.RemoteAddr().(*net.TCPAddr).AddrPort()
		t.choices.set(addr, unmapped(to.Addr(), to.Port()))
	}
	return conn, err
}

// ExportKeyingMaterial implements [KeyExporter].
func (c tlsConn) ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error) {
	state := c.stream.ConnectionState()
	return state.ExportKeyingMaterial(label, context, length)
}
