package datagramdoor

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
)

// A connected socket, like a firewall, takes replies only from the address that it
// dialled. All of 127.0.0.0/8 is this machine, and the kernel would choose 127.0.0.1.
func TestReplyLeavesFromTheAddressThatWasDialled(t *testing.T) {
	other := net.IPv4(127, 0, 0, 7)
	t.Run("both families", func(t *testing.T) { exchange(t, "udp", nil, other) })
	t.Run("IPv4 alone", func(t *testing.T) { exchange(t, "udp4", nil, other) })
	t.Run("one address", func(t *testing.T) { exchange(t, "udp", other, other) })
	t.Run("IPv6", func(t *testing.T) {
		probe, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
		if err != nil {
			t.Skip(err)
		}
		_ = probe.Close()
		exchange(t, "udp", nil, net.IPv6loopback)
	})
}

func exchange(t *testing.T, network string, own, dialled net.IP) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := New([16]byte{}, [32]byte{}, hub.New(edge.Config{Replicas: 1}, slog.New(slog.DiscardHandler)))
	conn, err := net.ListenUDP(network, &net.UDPAddr{IP: own})
	must(err)
	must(d.adopt(conn))
	defer d.Close()
	gateway, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: dialled, Port: conn.LocalAddr().(*net.UDPAddr).Port})
	must(err)
	defer func() { must(gateway.Close()) }()
	_, err = gateway.Write([]byte("request"))
	must(err)

	s, in, out := d.sockets[0], newBatch(), newBatch()
	_, err = s.receive(in, 0)
	must(err)
	request, route := s.arrival(in, 0)
	nowhere := route
	nowhere.Gateway = (&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}).AddrPort() // port 0 cannot be sent to
	out.address(0, request, nowhere)
	out.address(1, request, route)
	if _, err := s.transmit(out, 2); err == nil {
		t.Error("a datagram to port 0 was sent")
	}
	must(gateway.SetReadDeadline(time.Now().Add(time.Minute)))
	buf := make([]byte, 16)
	n, err := gateway.Read(buf)
	if must(err); string(buf[:n]) != "request" {
		t.Errorf("the reply is %q", buf[:n])
	}
}

// Loopback answers each datagram for a closed port with ICMP at once, which an outlet is told of at its next send.
func TestGatewaysThatAreGoneCostNoOtherItsReply(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		d := newDoor()
		if err := d.Listen(t.Context(), address); err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		gateway, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = gateway.Close() }()
		_ = gateway.SetReadDeadline(time.Now().Add(time.Minute))
		own := gateway.LocalAddr().(*net.UDPAddr).AddrPort()
		for i := range byte(100) {
			gone := datagrams.Route{Gateway: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 2 + i}), own.Port())}
			d.refused.send([]datagrams.Letter{{Datagram: []byte{i}, Route: gone}})
			d.refused.send([]datagrams.Letter{{Datagram: []byte{i}, Route: datagrams.Route{Gateway: own}}})
			var got [1]byte
			if _, err := gateway.Read(got[:]); err != nil || got[0] != i {
				t.Fatalf("reply %d: %v, %v", i, got, err)
			}
		}
	}
}
