package polled

import (
	"io"
	"net"
	"testing"
	"time"
)

// No poller runs, so the writer is never told of room, as on a link that drains the kernel's buffer slowly.
func TestAWriteOutlastsItsTimeoutWhileBytesAreAcknowledged(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	raw, err := newRawSocket(near.(*net.TCPConn))
	if err != nil {
		t.Fatal(err)
	}
	defer raw.close()           //nolint:errcheck // nothing depends on it
	go io.Copy(io.Discard, far) //nolint:errcheck // it ends with the test
	if err := raw.writeAll(make([]byte, 16<<20), 500*time.Millisecond); err != nil {
		t.Error(err)
	}
}
