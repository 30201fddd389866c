package gather

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// A receiver reads a TCP socket as its net.Conn would, with deadlines, but through receiveNow.
type receiver struct {
	raw syscall.RawConn
	try func(fd uintptr) (done bool) // kept, so that a read allocates nothing

	into []byte
	n    int
	err  error
}

func newReceiver(raw syscall.RawConn) *receiver {
	r := &receiver{raw: raw}
	r.try = func(fd uintptr) bool {
		for r.err = syscall.EINTR; errors.Is(r.err, syscall.EINTR); {
			r.n, r.err = receiveNow(fd, r.into)
		}
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	return r
}

func (r *receiver) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	r.into = b
	err := r.raw.Read(r.try)
	switch r.into = nil; {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}
