package recall

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// halfOpen returns a connection whose other end has vanished without a word, as in a power cut.
func halfOpen(t *testing.T, port *net.TCPListener, to string) (*net.TCPConn, Ends) {
	client, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.ParseIP(to), Port: port.Addr().(*net.TCPAddr).Port})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	must(t, client.SetKeepAlive(false)) // its probes would find out too
	server, err := port.AcceptTCP()
	must(t, err)
	raw, err := client.SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
		must(t, server.SetLinger(0), server.Close())
		time.Sleep(50 * time.Millisecond) // for the reset to be dropped
		must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	}))
	return client, Ends{server.LocalAddr().(*net.TCPAddr).AddrPort(), server.RemoteAddr().(*net.TCPAddr).AddrPort()}
}

func TestARecallEndsAConnectionThatOnlyTheClientStillHas(t *testing.T) {
	checkRecall(t, "127.0.0.1", nil)
}

// Linux's connection tracking takes a SYN from the server of an established connection for invalid, and a NAT then passes it no further.
func TestARecallEndsAConnectionBehindANAT(t *testing.T) {
	raw, err := net.Dial("ip4:tcp", "127.0.0.1")
	if err != nil {
		t.Skip("it needs the right to raw sockets:", err)
	}
	must(t, raw.Close())
	checkRecall(t, "127.0.0.1", dropSYNs)
	if l, err := net.Listen("tcp", "[::1]:0"); err == nil {
		must(t, l.Close())
		checkRecall(t, "::1", dropSYNs)
	}
}

const tcpFlagsAt, syn = 13, 2

var dropSYNs = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: tcpFlagsAt}, {Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: syn, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K}, {Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
}

func TestARecallWithoutRawSocketsEndsAConnectionBehindANAT(t *testing.T) {
	knownbug.Expect(t, recalled(t, "127.0.0.1", dropSYNs, time.Second, func() {
		runtime.LockOSThread() // for good, so the thread ends with its goroutine
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			t.Error(err)
		}
	}))
}

func checkRecall(t *testing.T, to string, filter []unix.SockFilter) {
	must(t, recalled(t, to, filter, 30*time.Second, func() {}))
}

// recalled puts the filter, if any, before the client. It calls prepare on the goroutine that recalls.
func recalled(t *testing.T, to string, filter []unix.SockFilter, patience time.Duration, prepare func()) (missed error) {
	port, err := net.ListenTCP("tcp", nil)
	must(t, err)
	t.Cleanup(func() { _ = port.Close() })
	dir := t.TempDir()
	client, ends := halfOpen(t, port, to)
	if filter != nil {
		raw, err := client.SyscallConn()
		must(t, err)
		must(t, raw.Control(func(fd uintptr) {
			must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}))
		}))
	}
	before := NewBook(dir)
	before.Connected(ends)
	before.mustSave(t)

	must(t, client.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the client found out by itself: %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() {
		defer close(done)
		prepare()
		NewBook(dir).Recall(ctx, func() uint32 { return 100 }, Ways{Ports: []*net.TCPListener{port}}, func(_ int, err error) { done <- err })
	}()
	must(t, client.SetReadDeadline(time.Now().Add(patience)))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNRESET) {
		missed = fmt.Errorf("the client's read ended with: %w", err)
	}
	stop()
	must(t, <-done)
	return missed
}
