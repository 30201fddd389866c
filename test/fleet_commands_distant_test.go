package test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// Loopback takes a whole page of recipients at once, and a real network does not.
func TestRecipientsAreListedOverALinkThatTakesLessThanAPageAtOnce(t *testing.T) {
	c := startControlRoom(t, local.Options{Replicas: 3, Edges: 1})
	names := make([]string, 10_000)
	for i := range names {
		names[i] = fmt.Sprintf("water-heater-in-the-north-%d", i)
	}
	c.order(shed("evening", names...))

	credential, err := client.ParseCredential(c.credentials["control@group-0"].PEM())
	c.must(err)
	distant, err := client.NewCommander(client.CommanderConfig{Edges: []string{narrowDownlink(t, c.Gateways()[0])}, Credential: credential})
	c.must(err)
	defer distant.Close()
	lists, err := distant.Recipients(c.ctx(), "evening", client.FatePending)
	if got := lists[client.FatePending]; err != nil || !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(names))) {
		t.Errorf("%d of %d recipients were listed: %v", len(got), len(names), err)
	}
}

// narrowDownlink returns the address of a relay that takes an edge's bytes a few kilobytes at a time.
func narrowDownlink(t *testing.T, edge string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<10)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1400)
		})
	}}
	relay := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		far, err := dialer.DialContext(t.Context(), "tcp", edge)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(far, near)
			_ = far.Close()
		}()
		for ; err == nil; time.Sleep(2 * time.Millisecond) {
			buffer := make([]byte, 4<<10)
			var n int
			n, err = far.Read(buffer)
			_, _ = near.Write(buffer[:n])
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(near)
		}
	}()
	return listener.Addr().String()
}
