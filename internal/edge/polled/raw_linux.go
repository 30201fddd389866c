package polled

import (
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/nowait"
)

// errDrained ends a turn of reading. crypto/tls takes it as temporary, and
// keeps the part of a record that it has.
var errDrained error = unix.EAGAIN

// A rawSocket is a socket that Go's own poller no longer watches.
type rawSocket struct {
	*descriptor.Socket
	// inbox is what the poller has read and TLS has yet to take.
	inbox []byte
	// writable is set while writeAll waits for room.
	writable atomic.Pointer[chan struct{}]
}

func newRawSocket(tcp *net.TCPConn) (*rawSocket, error) {
	taken, err := descriptor.Take(tcp)
	return &rawSocket{Socket: taken}, err
}

func (d *rawSocket) read(p []byte) (int, error) {
	if len(d.inbox) == 0 {
		return 0, errDrained
	}
	n := copy(p, d.inbox)
	d.inbox = d.inbox[n:]
	return n, nil
}

// fill reads what has arrived into buffer, as the inbox. It returns 0 and no
// error at the end of the stream.
func (d *rawSocket) fill(buffer []byte) (int, error) {
	n, err := d.Receive(buffer)
	d.inbox = buffer[:n]
	return n, err
}

// tryWrite writes as much as the kernel takes now.
func (d *rawSocket) tryWrite(p []byte) (int, error) { return d.Send(p) }

// acknowledge has TCP acknowledge what has arrived, when no answer will do so.
// Left to its timer, Linux would conclude that this peer gets no answers, and
// spend a packet of its own on acknowledging the next request too.
func (d *rawSocket) acknowledge() {
	const nowAndThenDelay = 2
	_ = d.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, nowAndThenDelay)
	})
}

func (d *rawSocket) acked() uint64 { return acked.Bytes(d) }

// writeAll fails if the peer takes nothing for as long as timeout.
func (d *rawSocket) writeAll(p []byte, timeout time.Duration) error {
	writable := make(chan struct{}, 1)
	d.writable.Store(&writable)
	defer d.writable.Store(nil)
	expired := time.NewTimer(timeout)
	defer expired.Stop()
	for before := d.acked(); ; {
		n, err := d.tryWrite(p)
		p = p[n:]
		if err != nil || len(p) == 0 {
			return err
		}
		if n > 0 {
			expired.Reset(timeout)
		}
		select {
		case <-writable:
		case <-expired.C:
			now := d.acked()
			if now <= before {
				return os.ErrDeadlineExceeded
			}
			before = now
			expired.Reset(timeout)
		}
	}
}

func (d *rawSocket) wakeWriter() {
	if writable := d.writable.Load(); writable != nil {
		nowait.Send(*writable)
	}
}

func (d *rawSocket) close() error {
	defer d.wakeWriter()
	return d.Close()
}
