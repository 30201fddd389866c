package datagramdoor

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/wire"
)

func newDoor() *Door {
	return New([16]byte{}, [32]byte{}, hub.New(edge.Config{Replicas: 1}, slog.New(slog.DiscardHandler)))
}

// openSocket gives a door another socket, and returns a connection to it.
func openSocket(t *testing.T, d *Door) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err == nil {
		err = d.adopt(conn)
	}
	if err == nil {
		conn, err = net.DialUDP("udp", nil, conn.LocalAddr().(*net.UDPAddr))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEachDatagramReachesTheCoreOnce(t *testing.T) {
	for name, read := range map[string]func(context.Context, *Door){
		"as the load decides": func(ctx context.Context, d *Door) { d.read(ctx) },
		"by teams of each size": func(ctx context.Context, d *Door) {
			for readers, turn := d.newTeam(), 0; ctx.Err() == nil; turn++ {
				briefly, stop := context.WithTimeout(ctx, shift/4)
				readers.work(briefly, 1+turn%len(d.sockets))
				stop()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDoor()
			if d.commands = new(Commands); d.Listen(t.Context(), "127.0.0.1:0") != nil {
				t.Fatal("it cannot listen")
			}
			defer d.Close()
			gateways := []*net.UDPConn{openSocket(t, d), openSocket(t, d), openSocket(t, d)}
			var running sync.WaitGroup
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			running.Go(func() { read(ctx, d) })
			received := func() uint64 {
				d.hub.Lock()
				defer d.hub.Unlock()
				return d.counters()[0].desk.Received
			}
			var sent uint64
			for began := time.Now(); time.Since(began) < 3*shift; {
				for range 2 * batchSize * len(gateways) { // which any socket's buffer holds
					_, _ = gateways[sent%3].Write([]byte("nonsense"))
					sent++
				}
				for received() < sent && ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}
			stop()
			if running.Wait(); received() != sent {
				t.Errorf("the core got %d of %d", received(), sent)
			}
		})
	}
}

func TestAReaderRestsOnlyWhenNobodyWouldNotice(t *testing.T) {
	const ms, µs = time.Millisecond, time.Microsecond
	for name, c := range map[string]struct {
		gateways            int64
		patience, gap, want time.Duration
	}{
		"a lone writer":          {1, 0, 200 * µs, 0},
		"a few meters":           {1000, wire.MaxPatience, 10 * ms, 0},
		"many meters":            {20_000, wire.MaxPatience, 200 * µs, wire.MaxPatience},
		"very many meters":       {1e6, wire.MaxPatience, 5 * µs, timerStep},
		"many, and one is quick": {20_000, 0, 200 * µs, 100 * µs},
	} {
		d := newDoor()
		d.counters()[0].clients.Store(c.gateways)
		d.counters()[0].leeway.Store(int64(100 * µs))
		if d.counters()[0].patience.Store(int64(c.patience)); d.rest(c.gap, 0, true) != c.want {
			t.Errorf("%s: it rests for %v, want %v", name, d.rest(c.gap, 0, true), c.want)
		}
	}
}
