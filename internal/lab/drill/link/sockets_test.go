package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

func socketPair(t *testing.T) (ours, theirs net.Conn) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	sockets, err := NewSockets(&Clock{Start: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sockets.Close)
	if ours, err = sockets.Dial(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if theirs, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = ours.Close(), theirs.Close() })
	return ours, theirs
}

// The small echo's last bytes and its end arrive as one event; the large one overfills the buffers.
func TestSocketCarriesAStreamToItsEnd(t *testing.T) {
	for _, size := range []int64{1, 16 << 20} {
		ours, theirs := socketPair(t)
		sent := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = ours.Write(sent) }()
		go func() {
			_, _ = io.CopyN(theirs, theirs, size)
			_ = theirs.Close()
		}()
		if got, err := io.ReadAll(ours); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d of %d bytes came back: %v", len(got), size, err)
		}
	}
}

func TestClosingASocketEndsItsRead(t *testing.T) {
	ours, theirs := socketPair(t)
	time.AfterFunc(10*time.Millisecond, func() { _ = ours.Close() })
	for _, end := range []net.Conn{ours, theirs} {
		if n, err := end.Read(make([]byte, 1)); n > 0 || err == nil {
			t.Errorf("read %d bytes: %v", n, err)
		}
	}
}
