package fault

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/gather"
)

// piece is the most that a capped connection moves in one turn, so that a large transfer
// shares the cap with small messages as it would on a wire.
const piece = 32 << 10

// pace lets bytes through at a rate, in the order in which they asked.
type pace struct {
	mu   sync.Mutex
	free time.Time // when all that was let through has passed
}

// take returns how long n bytes have to wait. A rate of 0 is no limit.
func (p *pace) take(n int, perSecond int64) time.Duration {
	if perSecond == 0 {
		return 0
	}
	// Sleeps overshoot, so a little unused time is kept.
	const credit = 2 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-credit); p.free.Before(earliest) {
		p.free = earliest
	}
	p.free = p.free.Add(time.Duration(n) * time.Second / time.Duration(perSecond))
	return p.free.Sub(now)
}

// bandwidth caps the connections of one process, each way: all of them together, and each alone.
type bandwidth struct {
	total, stream atomic.Int64 // bytes a second
	in, out       pace
}

type cappedConn struct {
	net.Conn
	of      *bandwidth
	in, out pace
}

// wrap hides that c is plain TCP, so it makes the system calls that a node would make on that.
func (b *bandwidth) wrap(c net.Conn) net.Conn { return &cappedConn{Conn: gather.Direct(c), of: b} }

// SyscallConn is as that of conn.
func (c *cappedConn) SyscallConn() (syscall.RawConn, error) { return socketOf(c.Conn) }

// turn is the part of p that may move at once.
func (c *cappedConn) turn(p []byte) []byte {
	if c.of.total.Load() == 0 && c.of.stream.Load() == 0 {
		return p
	}
	return p[:min(len(p), piece)]
}

func (c *cappedConn) wait(n int, all, own *pace) {
	time.Sleep(max(all.take(n, c.of.total.Load()), own.take(n, c.of.stream.Load())))
}

func (c *cappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(c.turn(p))
	c.wait(n, &c.of.in, &c.in)
	return n, err
}

func (c *cappedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		part := c.turn(p[written:])
		c.wait(len(part), &c.of.out, &c.out)
		var n int
		n, err = c.Conn.Write(part)
		written += n
	}
	return written, err
}
