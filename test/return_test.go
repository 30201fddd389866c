package test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// countedDials is a transport without datagrams that takes only so many dials.
type countedDials struct {
	client.TLSTransport
	left chan struct{}
}

func (t *countedDials) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	select {
	case <-t.left:
		return t.TLSTransport.Dial(ctx, addr, r)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAnEdgeGreetsAWaitingGatewayWhenTheClusterReturns(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	credential := c.clientCredential("gw", pki.RoleGateway)
	c.must(c.EachReplica((*local.Replica).Pause))
	for i, e := range c.Edges {
		c.must(e.Kill(), e.Start())
		c.eventually("the edge listens", func() error { return accepts(c.Gateways()[i]) })
	}
	transport := &countedDials{TLSTransport: client.TLSTransport{Config: credential.TLSConfig()}, left: make(chan struct{}, 2)}
	transport.left <- struct{}{}
	transport.left <- struct{}{}
	gateway, err := client.New(client.Config{Edges: c.Gateways(), Transport: transport})
	c.must(err)
	defer gateway.Kill()
	c.eventually("the gateway knows why it waits", func() error {
		if why := fmt.Sprint(gateway.Trouble()); !strings.Contains(why, "hears from 0 of 3 replicas") {
			return fmt.Errorf("its trouble is %s", why)
		}
		return nil
	})
	c.must(c.EachReplica((*local.Replica).Resume))
	_, err = gateway.Publish(c.ctx(), "t", []byte("back"))
	c.must(err)
}

func accepts(addr string) error {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	return conn.Close()
}
