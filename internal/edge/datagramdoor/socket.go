package datagramdoor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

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
	// A send may fail with what ICMP has said of an earlier datagram, so it is tried so often.
	sendTries = 4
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
	open := func(count int) error {
		for range count {
			conn, err := config.ListenPacket(ctx, "udp", address)
			if err != nil {
				return err
			}
			address = conn.LocalAddr().String() // a name or port 0 could lead elsewhere the next time
			if err := d.adopt(conn.(*net.UDPConn)); err != nil {
				return err
			}
		}
		return nil
	}
	if err := d.openSockets(ordinary, open); err != nil {
		d.Close()
		d.sockets, d.outlets = nil, nil
		return fmt.Errorf("datagram listener: %w", err)
	}
	if text, err := os.ReadFile("/proc/sys/net/core/rmem_max"); err == nil {
		if most, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && most < socketBuffer {
			d.hub.Log.Warn("a burst of datagrams may be dropped; raise net.core.rmem_max", "is", most, "wanted", socketBuffer)
		}
	}
	return nil
}

// openSockets opens those that are read, and then as many outlets. Only a socket that gets ICMP's errors is told
// of a full interface, and its reader would be woken by each. So the steering gives outlets no datagram, and nobody reads them.
func (d *Door) openSockets(ordinary int, open func(count int) error) error {
	read := ordinary + prioritySockets
	if err := open(read); err != nil {
		return err
	}
	if err := d.sockets[0].steer(ordinary); err != nil {
		d.hub.Log.Warn("priority credentials' datagrams get no socket of their own, and a full interface loses replies", "error", err)
		return nil
	}
	err := open(ordinary * outletsEach)
	d.sockets, d.outlets = d.sockets[:read], d.sockets[read:]
	for _, s := range d.outlets {
		err = errors.Join(err, s.askForRefusals())
	}
	return err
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
	for _, s := range slices.Concat(d.sockets, d.outlets) {
		_ = s.Close() // a datagram socket has nothing to flush
	}
	_, _ = d.stop.Close(), d.stopped.Close() // nor has the pipe
}

// transmit sends the first count messages, and returns how many it is done with. A full interface has refused the next.
// One that cannot be sent is skipped: its address is whatever a stranger wrote.
func (s *socket) transmit(b *batch, count int) (done int, lastErr error) {
	for tries := 1; done < count; tries++ {
		switch sent, err := s.send(b, done, count); {
		case err == nil:
			done, tries = done+sent, 0
		case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ENOBUFS):
			return done, lastErr
		case tries >= sendTries:
			done, tries, lastErr = done+1, 0, err
		}
	}
	return done, lastErr
}
