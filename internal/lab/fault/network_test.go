package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func dialPair(t *testing.T, n *Network) (near, far net.Conn, addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { must(t, l.Close()) }()
	addr = l.Addr().String()
	near, err = n.Dial(t.Context(), "tcp", addr)
	must(t, err)
	far, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(near.Close(), far.Close())) })
	return near, far, addr
}

func send(t *testing.T, c net.Conn, text string) {
	_, err := io.WriteString(c, text)
	must(t, err)
}

func expect(t *testing.T, c net.Conn, want string) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Time{}))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectSilence(t *testing.T, c net.Conn) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, err := c.Read(make([]byte, 16)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func TestOneWayCutDelaysOnlyThatWay(t *testing.T) {
	n := new(Network)
	near, far, addr := dialPair(t, n)
	n.apply(Settings{CutFrom: []string{addr}})
	send(t, far, "late")
	expectSilence(t, near)
	send(t, near, "heard")
	expect(t, far, "heard")
	n.apply(Settings{})
	expect(t, near, "late")
}

func TestCutHidesBytesAndClose(t *testing.T) {
	n := new(Network)
	near, far, addr := dialPair(t, n)
	n.apply(Settings{CutTo: []string{addr}})
	send(t, near, "last ")
	send(t, near, "words")
	must(t, near.Close())
	expectSilence(t, far)
	n.apply(Settings{})
	expect(t, far, "last words")
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("after healing: %v, want EOF", err)
	}
}
