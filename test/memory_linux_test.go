package test

import (
	"bufio"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

var crowd = flag.Int("crowd", 4000, "unfinished uploads in the tests of an edge's memory; a quarter as many consumers stall")

// startCapped starts a cluster whose one edge is refused memory beyond 1 GiB by
// the kernel. It would crash then, which fails the test.
func startCapped(t *testing.T) *cluster {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil || files.Cur < uint64(*crowd)+2000 {
		t.Skipf("the open-file limit is %d", files.Cur)
	}
	c := &cluster{localtest.Start(t, local.Options{Replicas: 3, Edges: 1}), t}
	edge := c.Edges[0]
	// Each thread's stack counts in full, used or not, so those are made small.
	edge.Command = append([]string{"sh", "-c", `ulimit -s 256 && ulimit -d 1048576 && exec "$@"`, "sh"}, edge.Command...)
	c.must(edge.Stop(), edge.Start())
	c.ready()
	t.Cleanup(func() { t.Logf("the edge's peak was %d MiB", edge.Usage().PeakMemory>>20) })
	return c
}

// gather has count clients connect, each with a credential of its own, and act.
func (c *cluster) gather(count int, role pki.Role, address string, act func(*tls.Conn)) {
	var group errgroup.Group
	group.SetLimit(64)
	for i := range count {
		config := c.issue(fmt.Sprint("crowd-", i), role).ClientTLS(pki.RoleEdge)
		config.CurvePreferences = []tls.CurveID{tls.X25519}
		group.Go(func() error {
			conn, err := tls.DialWithDialer(&net.Dialer{Timeout: localtest.Patience}, "tcp", address, config)
			if err == nil {
				c.t.Cleanup(func() { _ = conn.NetConn().Close() })
				_ = conn.SetWriteDeadline(time.Now().Add(localtest.Patience))
				act(conn)
			}
			return err
		})
	}
	c.must(group.Wait())
}

func TestUnfinishedUploadsDoNotFillAnEdge(t *testing.T) {
	most := make([]byte, wire.MaxPayload-100)
	for _, door := range []struct {
		name    string
		address func(*cluster) string
		head    []byte
		refusal func(*tls.Conn) string
	}{{
		"binary", func(c *cluster) string { return c.Gateways()[0] },
		wire.End(append(wire.Begin(nil, wire.TypeSubmit), make([]byte, wire.MaxPayload)...), 0)[:wire.HeaderSize],
		func(conn *tls.Conn) string {
			for {
				frame, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
				var reason wire.Error
				if err != nil || frame.Type() == wire.TypeError && reason.Decode(frame.Body()) == nil && reason.Code == wire.CodeBusy {
					return reason.Text
				}
			}
		},
	}, {
		"HTTPS", func(c *cluster) string { return strings.TrimPrefix(c.HTTP()[0], "https://") },
		fmt.Appendf(nil, "PUT /v1/sessions/2/requests/1?topic=t HTTP/1.1\r\nHost: e\r\nContent-Length: %d\r\n\r\n", wire.MaxPayload),
		func(conn *tls.Conn) string {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil || response.StatusCode != http.StatusServiceUnavailable {
				return ""
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return string(text)
		},
	}} {
		t.Run(door.name, func(t *testing.T) {
			c := startCapped(t)
			var told atomic.Int64
			c.gather(*crowd, pki.RoleGateway, door.address(c), func(conn *tls.Conn) {
				go func() {
					if strings.Contains(door.refusal(conn), "no room for more unfinished uploads") {
						told.Add(1)
					}
				}()
				_, _ = conn.Write(door.head)
				_, _ = conn.Write(most)
			})
			const fit = 128 << 20 / wire.MaxPayload
			c.eventually("the excess has been told why it is refused", func() error {
				if n := int(told.Load()); n < *crowd-fit {
					return fmt.Errorf("%d of %d have", n, *crowd)
				}
				return nil
			})
			g := c.gateway("honest").register(1)
			g.write(1, "small", wire.Applied)
			g.write(2, strings.Repeat("x", wire.MaxPayload), wire.Applied)
		})
	}
}

func TestConsumersThatStopReadingDoNotFillAnEdge(t *testing.T) {
	reads := (&wire.Fetch{ID: 100, Wait: 60_000, Ahead: wire.Unasked}).Append(nil)
	for _, door := range []struct {
		name    string
		address func(*cluster) string
		request []byte
	}{
		{"binary", func(c *cluster) string { return c.Gateways()[0] }, reads},
		{
			"HTTPS", func(c *cluster) string { return strings.TrimPrefix(c.HTTP()[0], "https://") },
			[]byte("GET /v1/records HTTP/1.1\r\nHost: e\r\n\r\n"),
		},
	} {
		t.Run(door.name, func(t *testing.T) {
			const records = 128 // of 128 KiB, which is more than a connection's buffers hold
			c := startCapped(t)
			c.publishAt(c.Gateways()[0], "writer", records, 128<<10)
			c.gather(*crowd/4, pki.RoleConsumer, door.address(c), func(conn *tls.Conn) { _, _ = conn.Write(door.request) })
			c.publishAt(c.Gateways()[0], "later", records, 128<<10)
			began := time.Now()
			if n, err := readToEnd(c.ctx(), c.consumer(client.ConsumerConfig{})); n != 2*records || err != nil {
				t.Errorf("beside them a consumer read %d of %d records: %v", n, 2*records, err)
			}
			t.Logf("a consumer that reads took %v", time.Since(began).Round(time.Millisecond))
		})
	}
}

func TestMQTTSubscribersThatStopReadingDoNotFillAnEdge(t *testing.T) {
	const records = 16
	c := startCapped(t)
	for i := range *crowd / 2 {
		p := c.connectMQTTAs(c.issue(fmt.Sprint("crowd-", i), pki.RoleConsumer), 0, "reader", false)
		p.ask(p.Subscribe(1, 0, "#"), mqtt.SubAck)
	}
	c.publishAt(c.Gateways()[0], "writer", records, 250<<10)
	if n, err := readToEnd(c.ctx(), c.consumer(client.ConsumerConfig{})); n != records || err != nil {
		t.Errorf("beside them a consumer read %d of %d records: %v", n, records, err)
	}
}
