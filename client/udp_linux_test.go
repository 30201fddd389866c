package client

import (
	"net"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A callback that ran there and waited would keep replies from the process's other clients.
func TestNoCallbackRunsOnTheGoroutineThatClientsShare(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 3}), localtest.Context(t)
	c, err := New(Config{Edges: cluster.Gateways(), Credential: issue(t, cluster.Authority, "gw", pki.RoleGateway)})
	check(t, err)
	defer c.Kill()
	onlyDatagrams := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.datagrams.socket != nil && len(c.conns) == 0
	}
	for byDatagram := 0; byDatagram < 3; time.Sleep(50 * time.Millisecond) { // a client that writes quickly keeps its connection
		if onlyDatagrams() {
			byDatagram++
		}
		stacks := make(chan string, 1)
		check(t, c.PublishAsync(ctx, Write{Topic: "t"}, func(Result, error) { stacks <- string(debug.Stack()) }))
		check(t, c.Flush(ctx))
		if stack := <-stacks; strings.Contains(stack, "descriptor.") {
			t.Fatalf("a callback ran on the poller's goroutine:\n%s", stack)
		}
		_, err = c.Publish(ctx, "t", nil)
		check(t, err)
	}
}

// A reply may make its client open a socket, which takes the set's lock.
func TestClosingTheLastSocketDoesNotHoldItsSetWhileAReplyIsServed(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	_, err = conn.WriteTo([]byte("reply"), conn.LocalAddr())
	check(t, err)
	s, closed := &polledSocket{set: new(pollSet)}, make(chan error, 1)
	s.receive = func([]byte) {
		go func() { closed <- s.Close() }()
		for stopping := false; !stopping; runtime.Gosched() {
			s.set.Lock()
			stopping = s.set.poller == nil
			s.set.Unlock()
		}
	}
	s.Socket, err = descriptor.Take(conn)
	check(t, err)
	check(t, s.watch(true))
	select {
	case err := <-closed:
		check(t, err)
	case <-localtest.Context(t).Done():
		t.Fatal("closing and the reply wait for each other")
	}
}
