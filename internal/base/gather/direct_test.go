package gather

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestADirectConnectionIsLikeAnyOther(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer func() { must(l.Close()) }()
	near, err := net.Dial("tcp", l.Addr().String())
	must(err)
	far, err := l.Accept()
	must(err)
	near, far = Direct(near), Direct(far)
	defer func() { must(far.Close()) }()

	must(far.SetReadDeadline(time.Now()))
	_, err = far.Read(make([]byte, 1))
	if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" || !op.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after its deadline, a read fails with %v", err)
	}
	must(far.SetReadDeadline(time.Time{}))

	sent := make([]byte, 16<<20) // more than the kernel takes at once
	rand.Read(sent)
	written := make(chan error, 1)
	go func() {
		_, err := near.Write(sent)
		written <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(far)
	if must(errors.Join(err, <-written)); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came, which are not the %d that were sent", len(got), len(sent))
	}
	if _, err := near.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close, a write fails with %v", err)
	}
}
