// Package accept takes clients' TCP connections for an edge's doors, and runs
// their TLS handshakes.
package accept

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/sparselog"
)

const (
	// handshakeTimeout allows two round trips of a ten-second link.
	handshakeTimeout = 25 * time.Second
	// roomPoll is how often a listener without room looks again.
	roomPoll = 2 * time.Millisecond
	// acceptBackoff is the pause after accept itself fails.
	acceptBackoff = 20 * time.Millisecond
)

// useTLS answers a peer that does not speak TLS, most likely an http:// URL.
const useTLS = "HTTP/1.0 400 Bad Request\r\n\r\nThis is a Harrowgate edge: use TLS (https://) and a client certificate.\n"

// An Acceptor admits connections on all of an edge's listeners and runs their TLS
// handshakes under three separate limits:
//
//   - open sockets, so that the process never runs out of files;
//   - unfinished handshakes, which bounds their memory;
//   - handshakes computing at this instant, so that a storm leaves processors
//     for established connections. Waiting for the peer does not count.
type Acceptor struct {
	maxSockets    int64
	maxHandshakes int64
	processors    chan struct{}
	turnstile     chan struct{} // see claim
	log           *sparselog.Log

	sockets    atomic.Int64
	handshakes atomic.Int64

	mu      sync.Mutex
	waiting [stageCount]list.List // of *handshake, longest wait first

	full, resumed, failed, evicted, refused atomic.Uint64
}

// keepAlive finds a connection whose peer is gone within about five minutes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Minute, Interval: 15 * time.Second, Count: 4}

// Listen returns a listener that is closed when ctx ends. name is for errors.
func Listen(ctx context.Context, name, address string) (*net.TCPListener, error) {
	lc := net.ListenConfig{KeepAliveConfig: keepAlive}
	lc.SetMultipathTCP(false)
	l, err := lc.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s listener: %w", name, err)
	}
	context.AfterFunc(ctx, func() { _ = l.Close() })
	return l.(*net.TCPListener), nil
}

// New returns an acceptor with the given limits.
func New(maxSockets, maxHandshakes int, log *sparselog.Log) *Acceptor {
	return &Acceptor{
		maxSockets:    int64(maxSockets),
		maxHandshakes: int64(maxHandshakes),
		processors:    make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		turnstile:     make(chan struct{}, 1),
		log:           log,
	}
}

// Serve accepts from l until it is closed, and hands each authenticated
// connection to admit. It returns when the last handshake has ended.
func (a *Acceptor) Serve(ctx context.Context, l *net.TCPListener, config *tls.Config, admit func(*tls.Conn, *Socket)) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		tcp, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			a.log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		if a.sockets.Load() >= a.maxSockets && !a.evictStalled() {
			a.refused.Add(1)
			a.log.Warn("refused a connection: the edge is at its connection limit; add an edge", "limit", a.maxSockets)
			_ = tcp.SetLinger(0)
			_ = tcp.Close()
			continue
		}
		// Later arrivals wait in the kernel's backlog, in order.
		for a.handshakes.Load() >= a.maxHandshakes && !a.evictStalled() && ctx.Err() == nil {
			time.Sleep(roomPoll)
		}
		s := a.newSocket(tcp)
		a.handshakes.Add(1)
		running.Go(func() {
			if conn := a.shake(ctx, s, config); conn != nil {
				admit(conn, s)
			}
		})
	}
}

// shake returns nil, with the socket closed, if the handshake fails.
func (a *Acceptor) shake(ctx context.Context, s *Socket, config *tls.Config) *tls.Conn {
	defer a.handshakes.Add(-1)
	defer context.AfterFunc(ctx, func() { _ = s.TCPConn.Close() })()

	_ = s.SetDeadline(time.Now().Add(handshakeTimeout))
	h := &handshake{acceptor: a, socket: s}
	s.transport = h
	conn := tls.Server(s, config)
	err := conn.Handshake() //nolint:noctx // AfterFunc above ends it without a goroutine per handshake.
	h.yield()
	s.transport = s.TCPConn
	if err != nil {
		if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
			_, _ = s.Write([]byte(useTLS))
		}
		a.failed.Add(1)
		a.log.Warn("TLS handshake failed", "from", s.RemoteAddr().String(), "error", err)
		_ = s.Close()
		return nil
	}
	_ = s.SetDeadline(time.Time{})
	if conn.ConnectionState().DidResume {
		a.resumed.Add(1)
	} else {
		a.full.Add(1)
	}
	return conn
}

// evictStalled closes a handshake that is stalled, if there is one.
func (a *Acceptor) evictStalled() bool {
	var stalled *handshake
	a.mu.Lock()
	for stage := range a.waiting {
		front := a.waiting[stage].Front()
		if front != nil && time.Since(front.Value.(*handshake).waitingSince) >= stalledAfter[stage] {
			stalled = a.waiting[stage].Remove(front).(*handshake)
			break
		}
	}
	a.mu.Unlock()
	if stalled != nil {
		a.evicted.Add(1)
		_ = stalled.socket.TCPConn.Close()
	}
	return stalled != nil
}

// Counts are an acceptor's state at one moment, and its counts since it started.
type Counts struct {
	Sockets           int64  `json:"sockets"` // connections and unfinished handshakes
	MaxSockets        int64  `json:"max_sockets"`
	Handshakes        int64  `json:"handshakes"` // unfinished
	FullHandshakes    uint64 `json:"full_handshakes"`
	ResumedHandshakes uint64 `json:"resumed_handshakes"`
	FailedHandshakes  uint64 `json:"failed_handshakes"`
	EvictedHandshakes uint64 `json:"evicted_handshakes"`
	RefusedSockets    uint64 `json:"refused_sockets"`
}

// Counts returns the acceptor's state and counts.
func (a *Acceptor) Counts() Counts {
	return Counts{
		Sockets: a.sockets.Load(), MaxSockets: a.maxSockets, Handshakes: a.handshakes.Load(),
		FullHandshakes: a.full.Load(), ResumedHandshakes: a.resumed.Load(), FailedHandshakes: a.failed.Load(),
		EvictedHandshakes: a.evicted.Load(), RefusedSockets: a.refused.Load(),
	}
}
