package datagramdoor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/procs"
)

const (
	// The kernel shares the gateways among up to maxSockets sockets, each with its own
	// buffer: one for each processor.
	maxSockets = 8
	// socketBuffer holds a burst of some thousands of datagrams. Linux grants no
	// more than net.core.rmem_max and wmem_max.
	socketBuffer = 4 << 20
	roomWait     = 20 * time.Millisecond
	// controlSize is room for the address that a datagram was sent to.
	controlSize = 64
)

// Listen opens the door at a UDP address. It comes before any other use of the door.
func (d *Door) Listen(ctx context.Context, address string) (err error) {
	if d.stopped, d.stop, err = os.Pipe(); err != nil {
		return fmt.Errorf("datagram listener: %w", err)
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(controlErr, err)
	}}
	ordinary := min(procs.Most(), maxSockets)
	for range ordinary + prioritySockets {
		conn, err := config.ListenPacket(ctx, "udp", address)
		if err == nil {
			address = conn.LocalAddr().String() // a name or port 0 could lead elsewhere the next time
			err = d.adopt(conn.(*net.UDPConn))
		}
		if err != nil {
			d.Close()
			d.sockets = nil
			return fmt.Errorf("datagram listener: %w", err)
		}
	}
	if text, err := os.ReadFile("/proc/sys/net/core/rmem_max"); err == nil {
		if most, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && most < socketBuffer {
			d.hub.Log.Warn("a burst of datagrams may be dropped; raise net.core.rmem_max", "is", most, "wanted", socketBuffer)
		}
	}
	if err := d.sockets[0].steer(ordinary); err != nil {
		d.hub.Log.Warn("priority credentials' datagrams get no socket of their own", "error", err)
	}
	return nil
}

func (d *Door) adopt(conn *net.UDPConn) error {
	err := errors.Join(conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer))
	raw, takeErr := descriptor.Take(conn)
	if takeErr != nil {
		return takeErr
	}
	s, setErr := newSocket(conn, raw)
	d.sockets = append(d.sockets, s)
	return errors.Join(err, setErr)
}

// Close closes the sockets.
func (d *Door) Close() {
	for _, s := range d.sockets {
		_ = s.Close() // a datagram socket has nothing to flush
	}
	_, _ = d.stop.Close(), d.stopped.Close() // nor has the pipe
}

// transmit sends the first count messages. One that cannot be sent is skipped:
// its address is whatever a stranger wrote.
func (s *socket) transmit(b *batch, count int) (lastErr error) {
	for first := 0; first < count; {
		sent, err := s.send(b, first, count)
		switch {
		case errors.Is(err, unix.EAGAIN) && s.awaitRoom():
			sent = 0
		case err != nil:
			sent, lastErr = 1, err
		}
		first += sent
	}
	return lastErr
}

// awaitRoom reports whether a full buffer has drained in time for a reply to be of use.
func (s *socket) awaitRoom() (room bool) {
	_ = s.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(roomWait/time.Millisecond))
		room = ready > 0
	})
	return room
}
