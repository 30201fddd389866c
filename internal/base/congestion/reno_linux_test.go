package congestion

import (
	"net"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheChoiceNeedsNoPrivilege(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(err)
	defer func() { _ = listener.Close() }()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must(err)
	defer func() { _ = conn.Close() }()

	// Capabilities belong to a thread. This one stays locked, so it ends with the test.
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	must(unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
	Unpace(conn)

	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(err)
	must(raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != "reno" {
			t.Errorf("the connection uses %q (%v)", got, err)
		}
	}))
}
