package accept

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAHelloIsTurnedAwayOnlyIfItFallsBackFromAnEdgeThatDropsDatagrams(t *testing.T) {
	l, err := Listen(t.Context(), "test", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	tcp, err := l.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = client.Close(), tcp.Close() }()
	for _, c := range []struct {
		dropping, fallsBack bool
		want                error
	}{{false, false, nil}, {false, true, nil}, {true, false, nil}, {true, true, errDropping}} {
		a := New(100, 100, func() bool { return false }, nil)
		a.Dropping = func() bool { return c.dropping }
		s := &Socket{TCPConn: tcp}
		s.transport = &handshake{acceptor: a, socket: s}
		hello := &tls.ClientHelloInfo{Conn: s, SupportedProtos: []string{wire.Device(nil, time.Time{})}}
		if c.fallsBack {
			hello.SupportedProtos = append(hello.SupportedProtos, wire.Fallback)
		}
		if _, err := paced(new(tls.Config)).GetConfigForClient(hello); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
