// Package link emulates a gateway's network. It sits between a client and its real
// sockets, and delays, drops and doubles whole messages as a scenario draws them.
package link

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
)

var errDisconnected = errors.New("the link was disconnected")

// dialer sends no TCP keep-alives, which would pass beneath the emulated link.
var dialer = net.Dialer{KeepAlive: -1}

// sharedBuffer is what a socket that many gateways use asks for, each way.
const sharedBuffer = 4 << 20

// enlarge gives a shared socket its buffers. The system may grant less, and datagrams that do not fit are lost.
func enlarge(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(sharedBuffer), conn.SetWriteBuffer(sharedBuffer)
}

// Link is one device's network. It is a client.DatagramTransport.
type Link struct {
	s     *scenario.Scenario
	clock *Clock
	id    scenario.ID
	watch func(frame []byte)

	mu       sync.Mutex
	inner    client.Transport
	up       chan struct{} // set while the link is down, and closed when it is back
	conns    []*conn       // those whose socket is open
	messages [2]uint64     // by direction
	traffic  record.Traffic
	silences int       // a datagram under way to the client does not outlast one
	tap      *seal.Tap // for the latest ticket
	shown    bool      // see Show
}

// New returns a link that is up, and needs Attach before it is dialled. It shows watch each
// frame that either end sends, even one that it then drops; the calls do not overlap.
func New(s *scenario.Scenario, clock *Clock, id scenario.ID, watch func(frame []byte)) *Link {
	return new(Link).Become(s, clock, id, watch)
}

// Become is New in the memory of a link that has never been dialled, and whose ports are closed. It returns l.
func (l *Link) Become(s *scenario.Scenario, clock *Clock, id scenario.ID, watch func(frame []byte)) *Link {
	*l = Link{s: s, clock: clock, id: id, watch: watch}
	return l
}

// Attach sets what makes the real connections.
func (l *Link) Attach(inner client.Transport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inner = inner
}

// Dial implements client.Transport. While the link is down it waits.
func (l *Link) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	for {
		l.mu.Lock()
		up := l.up
		l.mu.Unlock()
		if up != nil {
			select {
			case <-up:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if err := Sleep(ctx, l.handshake()); err != nil {
			return nil, err
		}
		c := &conn{link: l, receiver: r}
		l.mu.Lock()
		inner, down := l.inner, l.up != nil
		if !down {
			l.conns = append(l.conns, c)
		}
		l.mu.Unlock()
		if !down {
			return c.open(ctx, inner, addr)
		}
	}
}

// handshake is a round trip for TCP, one for TLS, and the way out for the client's last TLS
// message. The way back is the greeting's own delay.
func (l *Link) handshake() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := l.messages[scenario.Request]
	l.messages[scenario.Request] += 3
	return scenario.Seconds(l.s.RoundTrip(l.id, m) + l.s.RoundTrip(l.id, m+1) + l.s.RoundTrip(l.id, m+2)/2)
}

// fate counts a message and draws its delays. The caller holds l.mu.
func (l *Link) fate(dir scenario.Direction, frame []byte) (delays [2]float64, copies int) {
	l.traffic.Messages++
	l.traffic.Bytes += uint64(len(frame))
	l.messages[dir]++
	return l.s.Fate(l.id, dir, l.messages[dir]-1)
}

// SetDown says whether new connections have to wait. It leaves open ones alone.
// A link that is down loses every datagram.
func (l *Link) SetDown(down bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if down && l.up == nil {
		l.up = make(chan struct{})
	} else if !down && l.up != nil {
		close(l.up)
		l.up = nil
	}
}

// Silence kills the open connections and tells neither end: their sockets stay open
// until the edge gives up on them. Requests under way still arrive.
func (l *Link) Silence() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.silences++
	for _, c := range l.conns {
		c.receiver = nil
	}
}

// Disconnect closes the open connections. The client hears of it at once, and the edge
// after the requests that are under way.
func (l *Link) Disconnect() {
	for _, c := range l.snapshot() {
		if r := c.hangUp(); r != nil {
			r.Closed(errDisconnected)
		}
	}
}

// Close closes every socket, and returns what the link carried.
func (l *Link) Close() record.Traffic {
	l.Silence()
	for _, c := range l.snapshot() {
		c.closeSocket()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.traffic
}

func (l *Link) snapshot() []*conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.conns)
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
