package accept

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestAThinnedPortIgnoresDialsAndKeepsItsConnections(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := Listen(t.Context(), "test", "127.0.0.1:0")
	must(err)
	dial := func(patience time.Duration) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
	}
	must(answerShare(l, 0.5, nil)) // the connection inherits this filter
	var client net.Conn
	for tries := 0; client == nil && tries < 100; tries++ {
		client, _ = dial(500 * time.Millisecond)
	}
	if client == nil {
		t.Fatal("no dial was answered")
	}
	defer func() { _ = client.Close() }()

	others := slices.Repeat([]netip.Addr{netip.MustParseAddr("127.0.0.2")}, maxFavoured-1)
	must(answerShare(l, 0, others))
	if c, err := dial(200 * time.Millisecond); err == nil {
		t.Error("a dial was answered", c.Close())
	}
	var server net.Conn
	for server == nil || server.RemoteAddr().String() != client.LocalAddr().String() {
		server, err = l.Accept()
		must(err)
		t.Cleanup(func() { _ = server.Close() })
	}
	must(server.SetDeadline(time.Now().Add(time.Minute)))
	for range 200 { // a loss of half of these packets would take far longer
		_, err = client.Write([]byte{1})
		must(err)
		_, err = io.ReadFull(server, make([]byte, 1))
		must(err)
	}
	for share, favoured := range map[float64][]netip.Addr{1: nil, 0: slices.Insert(others, 0, netip.MustParseAddr("127.0.0.1"))} {
		must(answerShare(l, share, favoured))
		c, err := dial(time.Minute)
		must(err)
		must(c.Close())
	}
}
