package test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A helloWatcher notes a hello that offers wire.Fallback, which crosses the network in the clear.
type helloWatcher struct {
	net.Conn
	seen *atomic.Bool
}

func (w helloWatcher) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(wire.Fallback)) {
		w.seen.Store(true)
	}
	return w.Conn.Write(p)
}

func TestAGatewayWhoseDatagramsAreBlockedSaysWhyItDialsAndIsServed(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential, err := client.ParseCredential(c.issue("meter", pki.RoleGateway).PEM())
	c.must(err)
	d, seen := &device{cluster: c, firewall: new(firewall)}, new(atomic.Bool)
	d.firewall.Config = credential.TLSConfig()
	d.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return helloWatcher{conn, seen}, err
	}
	d.client, err = client.Dial(c.ctx(), client.Config{Edges: c.Gateways(), Credential: credential, Transport: d.firewall})
	c.must(err)
	defer d.client.Kill()
	if seen.Load() {
		t.Error("a first contact says that it falls back")
	}
	d.writeUntilDatagrams()
	d.noUDP.Store(true)
	if d.write(0); !seen.Load() {
		t.Error("no hello said that it falls back")
	}
}
