package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// TigerBeetle shipped this fault: clients took every connection slot of a
// restarted replica, and kept its peers out.
func TestGatewaysCannotCrowdOutReplicas(t *testing.T) {
	const crowd = 400 // on each port, which is more than a replica lets wait
	c := start(t, local.Options{})
	primary, backups := c.roles()
	r := backups[0]
	addresses := []string{c.Config.Replicas[r.Index].Peer, c.Config.Replicas[r.Index].Link}
	for _, addr := range addresses {
		conn, err := tls.Dial("tcp", addr, c.issue("meter", pki.RoleGateway).ClientTLS(pki.RoleReplica))
		if err == nil {
			c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
			_, err = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a gateway was not refused at %s: %v", addr, err)
		}
	}

	c.must(r.Kill())
	ctx, disperse := context.WithCancel(t.Context())
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer disperse()
	var arrived atomic.Int64
	for i := range crowd * len(addresses) {
		strangers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
				if conn, err := net.Dial("tcp", addresses[i%2]); err == nil {
					arrived.Add(1)
					stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
					_, _ = io.Copy(io.Discard, conn)
					_, _ = stop(), conn.Close()
				}
			}
		})
	}
	// The peers sleep until the crowd is in.
	peers := func(do func(*local.Replica) error) error {
		return c.EachReplica(func(peer *local.Replica) error {
			if peer == r {
				return nil
			}
			return do(peer)
		})
	}
	c.must(peers((*local.Replica).Pause), r.Start())
	c.eventually("the crowd has arrived", func() error {
		if n := arrived.Load(); n < 2*crowd {
			return fmt.Errorf("%d have", n)
		}
		return nil
	})
	c.must(peers((*local.Replica).Resume))
	c.ready()

	// No write commits without it now.
	c.must(primary.Kill(), backups[1].Kill())
	c.gateway("meter").register(1).write(1, "reading", wire.Applied)
}

// pileUp is the most that a stalled party may make any process hold. The tests
// offer several times as much.
const pileUp = 96 << 20

// flood sends a message over and over without reading, until the edge stops
// taking it or most messages have gone.
func flood(conn net.Conn, m message, most int) error {
	frames := []byte(strings.Repeat(string(m.Append(nil)), 100))
	for range most / 100 {
		if conn.SetWriteDeadline(time.Now().Add(time.Second)) != nil {
			return nil
		}
		if _, err := conn.Write(frames); err != nil {
			return nil
		}
	}
	return fmt.Errorf("the edge took %d messages from a client that reads no answer", most)
}

func (c *cluster) expectBounded(before []local.Usage) {
	c.t.Helper()
	for i, now := range c.Usage() {
		if now.Memory > before[i].Memory+pileUp {
			c.t.Errorf("%s grew from %d to %d MiB", now.Name, before[i].Memory>>20, now.Memory>>20)
		}
	}
}

func TestStalledGatewayAndConsumerHoldUpNobody(t *testing.T) {
	c := start(t, local.Options{Edges: 1})
	l := c.startLoad(lightTraffic)
	g := c.gateway("deaf").register(1)
	for n := range uint64(8) {
		g.write(n+1, strings.Repeat(".", wire.MaxPayload), wire.Applied)
	}
	consumer, err := tls.Dial("tcp", c.Gateways()[0], c.issue("deaf-reader", pki.RoleConsumer).ClientTLS(pki.RoleEdge))
	c.must(err)
	defer consumer.Close()

	before := c.Usage()
	c.must(flood(g.conn, g.writes(9, "again"), 5_000_000))
	c.must(flood(consumer, &wire.Fetch{Prefix: []byte("deaf")}, 5_000_000))
	l.progress()
	c.expectBounded(before)
	l.finish()
}

func TestStalledEdgeAndBackupsHoldUpNobody(t *testing.T) {
	c := start(t, local.Options{Faults: true, DiskBudget: 64 * config.MiB})
	bulk := client.ConsumerConfig{Prefix: "bulk", Name: "sink"}
	sink := c.consumer(bulk)
	_, err := sink.Next(c.ctx())
	c.must(err)
	g, stuck := c.gateway("bulk").register(1), c.gateway("stuck").register(1)
	n, payload := uint64(0), strings.Repeat(".", wire.MaxPayload)
	push := func(bytes int) {
		for range bytes / len(payload) {
			n++
			if reply := g.retry(n, payload); n%16 == 0 {
				c.must(sink.Commit(c.ctx(), uint64(reply.Commit)))
			}
		}
	}

	stuck.connect(1)
	stuck.send(stuck.writes(0))
	_, backups := c.roles()
	c.must(c.Edges[1].Pause(), backups[0].Pause(), backups[1].StallDisk(true))
	push(pileUp) // fills every bounded cache and queue
	before := c.Usage()
	push(2 * pileUp)
	c.expectBounded(before)

	c.must(c.Edges[1].Resume(), backups[0].Resume(), backups[1].StallDisk(false))
	c.ready()
	c.agree()
}
