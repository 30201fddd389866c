package edgeserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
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

// The stages at which a handshake waits for its peer.
const (
	awaitingHello    = iota // it follows the connection at once
	awaitingFinished        // it takes a round trip, and the edge has done its part
	stageCount
)

// stalledAfter is how long a handshake may wait at each stage before a newcomer
// that finds no room takes its place. If the second were below a slow link's
// round trip, a storm would evict every handshake and never end.
var stalledAfter = [stageCount]time.Duration{250 * time.Millisecond, 11 * time.Second}

// A door admits connections on all of an edge's listeners and runs their TLS
// handshakes under three separate limits:
//
//   - open sockets, so that the process never runs out of files;
//   - unfinished handshakes, which bounds their memory;
//   - handshakes computing at this instant, so that a storm leaves processors
//     for established connections. Waiting for the peer does not count.
type door struct {
	maxSockets    int64
	maxHandshakes int64
	processors    chan struct{}
	turnstile     chan struct{} // see claim
	log           *sparseLog

	sockets    atomic.Int64
	handshakes atomic.Int64

	mu      sync.Mutex
	waiting [stageCount]list.List // of *handshake, longest wait first

	full, resumed, failed, evicted, refused atomic.Uint64
}

func newDoor(maxSockets, maxHandshakes int, log *sparseLog) *door {
	return &door{
		maxSockets:    int64(maxSockets),
		maxHandshakes: int64(maxHandshakes),
		processors:    make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		turnstile:     make(chan struct{}, 1),
		log:           log,
	}
}

// serve accepts from l until it is closed, and hands each authenticated
// connection to admit. It returns when the last handshake has ended.
func (d *door) serve(ctx context.Context, l *net.TCPListener, config *tls.Config, admit func(*tls.Conn, *socket)) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		tcp, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			d.log.warn("cannot accept a connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		if d.sockets.Load() >= d.maxSockets && !d.evictStalled() {
			d.refused.Add(1)
			d.log.warn("refused a connection: the edge is at its connection limit; add an edge", "limit", d.maxSockets)
			_ = tcp.SetLinger(0)
			_ = tcp.Close()
			continue
		}
		// Later arrivals wait in the kernel's backlog, in order.
		for d.handshakes.Load() >= d.maxHandshakes && !d.evictStalled() && ctx.Err() == nil {
			time.Sleep(roomPoll)
		}
		s := newSocket(tcp, &d.sockets)
		d.handshakes.Add(1)
		running.Go(func() {
			if conn := d.shake(ctx, s, config); conn != nil {
				admit(conn, s)
			}
		})
	}
}

// shake returns nil, with the socket closed, if the handshake fails.
func (d *door) shake(ctx context.Context, s *socket, config *tls.Config) *tls.Conn {
	defer d.handshakes.Add(-1)
	defer context.AfterFunc(ctx, func() { _ = s.TCPConn.Close() })()

	_ = s.SetDeadline(time.Now().Add(handshakeTimeout))
	h := &handshake{door: d, socket: s}
	s.handshake = h
	conn := tls.Server(s, config)
	err := conn.Handshake() //nolint:noctx // AfterFunc above ends it without a goroutine per handshake.
	h.yield()
	s.handshake = nil
	if err != nil {
		if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
			_, _ = s.Write([]byte(useTLS))
		}
		d.failed.Add(1)
		d.log.warn("TLS handshake failed", "from", s.RemoteAddr().String(), "error", err)
		_ = s.Close()
		return nil
	}
	_ = s.SetDeadline(time.Time{})
	if conn.ConnectionState().DidResume {
		d.resumed.Add(1)
	} else {
		d.full.Add(1)
	}
	return conn
}

// evictStalled closes a handshake that is stalled, if there is one.
func (d *door) evictStalled() bool {
	var stalled *handshake
	d.mu.Lock()
	for stage := range d.waiting {
		front := d.waiting[stage].Front()
		if front != nil && time.Since(front.Value.(*handshake).waitingSince) >= stalledAfter[stage] {
			stalled = d.waiting[stage].Remove(front).(*handshake)
			break
		}
	}
	d.mu.Unlock()
	if stalled != nil {
		d.evicted.Add(1)
		_ = stalled.socket.TCPConn.Close()
	}
	return stalled != nil
}

// A handshake holds a processor except while it is blocked on its socket.
type handshake struct {
	door         *door
	socket       *socket
	computing    bool
	stage        int
	waited       time.Duration // for the peer, in all; trickling bytes does not reset it
	waitingSince time.Time
}

// claim waits for a processor. Only one new handshake at a time stands in line with those that
// are finishing: a client that has sent its last message expects its greeting within a round
// trip, and would otherwise hang up on work that is nearly done.
func (h *handshake) claim() {
	if h.stage != awaitingFinished {
		h.door.turnstile <- struct{}{}
		defer func() { <-h.door.turnstile }()
	}
	h.door.processors <- struct{}{}
	h.computing = true
}

func (h *handshake) yield() {
	if h.computing {
		<-h.door.processors
		h.computing = false
	}
}

func (h *handshake) write(p []byte) (int, error) {
	h.yield()
	h.stage = awaitingFinished
	return h.socket.TCPConn.Write(p)
}

func (h *handshake) read(p []byte) (int, error) {
	d := h.door
	h.yield()
	d.mu.Lock()
	h.waitingSince = time.Now().Add(-h.waited)
	var place *list.Element
	if h.waited >= stalledAfter[h.stage] {
		place = d.waiting[h.stage].PushFront(h)
	} else {
		place = d.waiting[h.stage].PushBack(h)
	}
	d.mu.Unlock()

	n, err := h.socket.TCPConn.Read(p)

	d.mu.Lock()
	d.waiting[h.stage].Remove(place)
	h.waited = time.Since(h.waitingSince)
	d.mu.Unlock()
	if err == nil {
		h.claim()
	}
	return n, err
}
