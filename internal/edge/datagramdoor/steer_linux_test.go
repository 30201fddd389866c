package datagramdoor

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/proto/seal"
)

// Both gateways are behind one address and port, so the kernel's own choice would give them one socket.
func TestAPriorityDatagramIsKeptThoughOthersOverflowTheDoor(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := newDoor()
	must(d.Listen(t.Context(), "127.0.0.1:0"))
	defer d.Close()
	own, err := unix.Getsockname(d.sockets[0].FD())
	must(err)
	gateway, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: own.(*unix.SockaddrInet4).Port})
	must(err)
	defer func() { must(gateway.Close()) }()
	ring := new(seal.Ring).Draw(1, random)
	request := func(priority bool) []byte {
		var pass seal.Pass
		pass.Ticket, _ = ring.Issue(1, &seal.Holder{Name: "gateway", Priority: priority}, &pass.Keys, random)
		return seal.NewSender(pass, 1, random).Seal(nil, seal.Clock{}, 0, make([]byte, 1000))
	}
	ordinary, urgent := request(false), request(true)
	for ; !d.Dropping(); d.countDrops() {
		_, err = gateway.Write(ordinary)
		must(err)
	}
	_, err = gateway.Write(urgent)
	must(err)

	s, in := d.sockets[len(d.sockets)-1], newBatch()
	for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // it is an Errno
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(s.FD()), Events: unix.POLLIN}}, 60_000)
	}
	_, err = s.receive(in, 0)
	must(err)
	if got, _ := s.arrival(in, 0); string(got) != string(urgent) {
		t.Error("an ordinary datagram is ahead of it")
	}
}
