package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A trickle reads 2,000 bytes a second once the handshake has passed, so that one TLS record
// takes longer than a consumer's patience.
type trickle struct {
	net.Conn
	read int
}

func (c *trickle) Read(b []byte) (int, error) {
	if c.read > 4000 {
		time.Sleep(100 * time.Millisecond)
	}
	n, err := c.Conn.Read(b[:min(len(b), 200)])
	c.read += n
	return n, err
}

func TestAConsumerStaysWhileItsAnswerIsArriving(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 3, Edges: 1}), localtest.Context(t)
	publisher, err := Dial(ctx, Config{Edges: cluster.Gateways(), Credential: issue(t, cluster.Authority, "gw", pki.RoleGateway)})
	check(t, err)
	defer publisher.Kill()
	_, err = publisher.Publish(ctx, "t", make([]byte, 16_000))
	check(t, err)

	var dials atomic.Int32
	transport := &TLSTransport{Config: issue(t, cluster.Authority, "reader", pki.RoleConsumer).TLSConfig()}
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		dials.Add(1)
		return &trickle{Conn: conn}, err
	}
	c, err := NewConsumer(ConsumerConfig{Edges: cluster.Gateways(), Transport: transport})
	check(t, err)
	defer func() { _ = c.Close() }()
	for got := 0; got == 0; {
		batch, err := c.Next(ctx)
		check(t, err)
		got = len(batch.Records)
	}
	if dials.Load() > 1 {
		t.Errorf("it connected %d times", dials.Load())
	}
}
