package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// impostor returns the address of a listener that treats each connection so.
func impostor(t *testing.T, serve func(net.Conn)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			serve(conn)
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	return l.Addr().String()
}

func TestPassingErrorsAreOutlasted(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Options{})
	stranger, err := pki.NewAuthority(false)
	check(t, err)
	foreignEdge, err := stranger.Issue(pki.Identity{Name: "edge-0", Role: pki.RoleEdge})
	check(t, err)
	portal := impostor(t, func(c net.Conn) { _, _ = io.WriteString(c, "HTTP/1.1 302 Found\r\n\r\n") })
	foreign := impostor(t, func(c net.Conn) { _ = tls.Server(c, foreignEdge.ServerTLS(pki.RoleGateway)).Handshake() })

	// transport reaches the cluster only after a while.
	transport := func(name, instead string, lasts time.Duration) *TLSTransport {
		ends := time.Now().Add(lasts)
		config := issue(t, cluster.Authority, name, pki.RoleGateway).TLSConfig()
		config.Time = func() time.Time {
			if instead == "" && time.Now().Before(ends) {
				return time.Now().AddDate(-1, 0, 0)
			}
			return time.Now()
		}
		return &TLSTransport{Config: config, DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if instead != "" && time.Now().Before(ends) {
				addr = instead
			}
			return wideDialer.DialContext(ctx, network, addr)
		}}
	}
	results := make(chan error)
	cases := map[string]*TLSTransport{
		"clock":           transport("clock", "", mismatchGrace*3/2),
		"portal":          transport("portal", portal, mismatchGrace*3/2),
		"another cluster": transport("another", foreign, mismatchGrace/4),
	}
	for name, transport := range cases {
		go func() {
			c, err := Dial(localtest.Context(t), Config{Edges: cluster.Gateways(), Transport: transport})
			if err == nil {
				_, err = c.Publish(localtest.Context(t), name, nil)
				c.Kill()
			}
			results <- err
		}()
	}

	// A rejection that lasts fails writes, but does not stop the client.
	c, err := New(Config{Edges: cluster.Gateways(), Transport: transport("patient", foreign, 2*mismatchGrace+time.Second)})
	check(t, err)
	defer c.Kill()
	_, err = c.Publish(localtest.Context(t), "t", nil)
	for wantError(t, err, DidNotRun, ErrRejected); errors.Is(err, ErrRejected) && localtest.Context(t).Err() == nil; {
		time.Sleep(100 * time.Millisecond)
		c.LinkUp()
		if _, err = c.Publish(localtest.Context(t), "t", nil); c.Stats().Connects == 0 && c.stoppedNow() {
			t.Fatal("the client has stopped")
		}
	}
	check(t, err)
	for range cases {
		check(t, <-results)
	}
}

func (c *Client) stoppedNow() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cause != nil
}
