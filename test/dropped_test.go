package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

func TestAWriteAfterAPauseDidNotRunIfTheClusterDroppedIt(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"a full disk": (*cluster).fillDisk,
		"a revoked credential": func(c *cluster) {
			twin := c.sealer(c.issue("meter", pki.RoleGateway))
			c.command(argv("credential revoke meter --allow-unknown"))
			twin.awaitReply(0, seal.Answered, wire.TypeError)
		},
		"no replicas": func(c *cluster) { c.must(local.Each(c.Replicas, (*local.Replica).Kill)) },
	} {
		for _, way := range []string{"datagrams", "TLS"} {
			t.Run(name+", by "+way, func(t *testing.T) {
				c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
				cfg := client.Config{Edges: c.Gateways(), Credential: c.clientCredential("meter", pki.RoleGateway)}
				if way == "TLS" {
					cfg.Transport = &client.TLSTransport{Config: cfg.Credential.TLSConfig()}
				}
				meter, err := client.New(cfg)
				c.must(err)
				t.Cleanup(meter.Kill)
				c.publish(meter, "meters/7", "first")
				c.publish(meter, "meters/7", "by now it has a ticket")
				if way != "TLS" {
					meter.LinkUp() // which closes its connection, as a longer pause would
				}
				trouble(c)
				time.Sleep(session.TakeoverIdle) // the pause, after which only its voucher lets a write go at once
				ctx, cancel := context.WithCancel(c.ctx())
				defer cancel()
				go func(heard uint64) { // its caller gives up soon after the edge has spoken
					for ctx.Err() == nil && meter.Stats().FramesReceived == heard {
						time.Sleep(10 * time.Millisecond)
					}
					time.AfterFunc(3*time.Second, cancel)
				}(meter.Stats().FramesReceived)
				_, err = meter.Publish(ctx, "meters/7", []byte("second"))
				if client.OutcomeOf(err) != client.DidNotRun || name == "a revoked credential" && !errors.Is(err, client.ErrRejected) {
					t.Errorf("it ended with %v, after %+v", err, meter.Stats())
				}
			})
		}
	}
}

func TestAWriteThatNeverLeftTheGatewayDidNotRun(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	for _, size := range []int{10, 3000} { // the second goes in pieces
		credential, modem := c.clientCredential(fmt.Sprint("meter-", size), pki.RoleGateway), new(modem)
		meter, err := client.New(client.Config{Edges: c.Gateways(), Transport: &client.UDPTransport{
			TLSTransport: client.TLSTransport{Config: credential.TLSConfig(), DialContext: modem.dial},
			Listen:       func(string, func([]byte)) (client.PacketConn, error) { return nil, syscall.ENETUNREACH },
		}})
		c.must(err)
		t.Cleanup(meter.Kill)
		c.publish(meter, "meters/7", "first")
		c.publish(meter, "meters/7", "by now it has a ticket")
		modem.off.Store(true)
		meter.LinkUp()
		time.Sleep(session.TakeoverIdle) // the pause
		ctx, cancel := context.WithTimeout(c.ctx(), time.Second)
		if _, err = meter.Publish(ctx, "meters/7", make([]byte, size)); client.OutcomeOf(err) != client.DidNotRun {
			t.Errorf("a write of %d bytes ended with %v", size, err)
		}
		cancel()
	}
}

type modem struct{ off atomic.Bool }

func (m *modem) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if m.off.Load() {
		return nil, syscall.ENETUNREACH
	}
	return new(net.Dialer).DialContext(ctx, network, addr)
}
