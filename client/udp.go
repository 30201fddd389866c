package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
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
}

// A PacketConn is the sending half of a [net.UDPConn].
type PacketConn interface {
	WriteToUDPAddrPort(b []byte, addr netip.AddrPort) (int, error)
	Close() error
}

// OpenDatagrams implements [DatagramTransport].
func (t *UDPTransport) OpenDatagrams(addr string, receive func(datagram []byte)) (DatagramConn, error) {
	listen := t.Listen
	if listen == nil {
		listen = openSocket
	}
	socket, err := listen(addr, receive)
	if err != nil {
		return nil, err
	}
	return udpConn{socket}, nil
}

type udpConn struct{ PacketConn }

func (c udpConn) SendTo(addr string, datagram []byte) error {
	if to, known := udpAddresses.known(addr); known {
		_, err := c.WriteToUDPAddrPort(datagram, to)
		return err
	}
	datagram = slices.Clone(datagram)
	go func() {
		// If this fails, the edge is silent, and a dial will give the cause.
		if to, err := udpAddresses.lookUp(addr); err == nil {
			_, _ = c.WriteToUDPAddrPort(datagram, to)
		}
	}()
	return nil
}

const (
	// addressLife is how long an edge's name is not looked up again. A lookup
	// costs about as many bytes as a reading.
	addressLife = 6 * time.Hour
)

// udpAddresses is shared by a process's clients, and has an entry for each edge
// that any of them was given.
var udpAddresses addressBook

type addressBook struct{ entries sync.Map } // of *address, by host:port

type address struct {
	netip.AddrPort
	learnt time.Time
}

func (b *addressBook) known(addr string) (netip.AddrPort, bool) {
	if entry, found := b.entries.Load(addr); found && time.Since(entry.(*address).learnt) < addressLife {
		return entry.(*address).AddrPort, true
	}
	to, err := netip.ParseAddrPort(addr)
	if err == nil {
		b.learn(addr, to)
	}
	return to, err == nil
}

func (b *addressBook) learn(addr string, to netip.AddrPort) netip.AddrPort {
	to = netip.AddrPortFrom(to.Addr().Unmap(), to.Port())
	b.entries.Store(addr, &address{to, time.Now()})
	return to
}

// lookUp prefers IPv4, as package net does when it cannot try several addresses.
func (b *addressBook) lookUp(addr string) (netip.AddrPort, error) {
	to, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return b.learn(addr, to.AddrPort()), nil
}

// Dial implements [Transport]. Datagrams then go to the address that answered.
func (t *UDPTransport) Dial(ctx context.Context, addr string, r Receiver) (Conn, error) {
	conn, err := t.TLSTransport.Dial(ctx, addr, r)
	if err == nil && t.DialContext == nil { // another dialler may have reached a proxy
		udpAddresses.learn(addr, conn.(tlsConn).stream.RemoteAddr().(*net.TCPAddr).AddrPort())
	}
	return conn, err
}

// ExportKeyingMaterial implements [KeyExporter].
func (c tlsConn) ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error) {
	state := c.stream.ConnectionState()
	return state.ExportKeyingMaterial(label, context, length)
}
