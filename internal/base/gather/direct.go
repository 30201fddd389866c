package gather

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// A direct connection makes its system calls as a Socket does, without waking Go's monitoring thread.
type direct struct {
	*net.TCPConn
	raw syscall.RawConn
	in  *receiver
}

// Direct returns conn with cheaper reads and writes, if it is plain TCP. Only one
// goroutine at a time may read it, and only one write it, as TLS does.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return &direct{tcp, raw, newReceiver(raw)}
}

func (d *direct) Read(b []byte) (int, error) {
	n, err := d.in.Read(b)
	if err == nil || err == io.EOF { //nolint:errorlint // the receiver does not wrap it
		return n, err
	}
	if raw, ok := errors.AsType[*net.OpError](err); ok {
		err = raw.Err
	}
	return n, &net.OpError{Op: "read", Net: "tcp", Source: d.LocalAddr(), Addr: d.RemoteAddr(), Err: err} // net/http looks for this
}

// Write leaves it to the connection to wait, and to report any error.
func (d *direct) Write(b []byte) (sent int, _ error) {
	_ = d.raw.Write(func(fd uintptr) bool {
		n, _ := sendNow(fd, b)
		sent = max(n, 0)
		return true
	})
	if sent == len(b) {
		return sent, nil
	}
	rest, err := d.TCPConn.Write(b[sent:])
	return sent + rest, err
}
