package accept

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/sparselog"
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

func TestALimitOnDialsThinsEveryListener(t *testing.T) {
	a := New(1000, 1000, func() bool { return false }, sparselog.New(slog.New(slog.DiscardHandler)))
	l, err := Listen(t.Context(), "test", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var limit atomic.Int64
	go a.Serve(t.Context(), l, new(tls.Config), nil)
	go a.Thin(t.Context(), nil, func() (int64, bool) { return limit.Load(), false })
	awaitRun := func(answered bool) {
		for inARow, end := 0, time.Now().Add(time.Minute); inARow < 10; inARow++ {
			if time.Now().After(end) {
				t.Fatalf("with a limit of %d, no ten dials in a row had this outcome: answered %v", limit.Load(), answered)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			c, err := new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
			if cancel(); err == nil {
				_ = c.Close()
			}
			if a.dials.Add(100); (err == nil) != answered { // as from a crowd at other listeners
				inARow = -1
			}
			time.Sleep(time.Millisecond)
		}
	}
	limit.Store(mostTurnedAway)
	awaitRun(false)
	limit.Store(0)
	awaitRun(true)
}
