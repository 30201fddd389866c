package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/segment"
)

const (
	// While no address has taken a connection, the next is tried after nextAddress.
	nextAddress = 300 * time.Millisecond
	// When all have been tried, one is tried anew every connectAgain, and each try lasts
	// connectLife. The kernel would repeat a try at waits that double to a minute, and so
	// find an edge that has returned that much later.
	connectAgain = 4 * time.Second
	connectLife  = 20 * time.Second
	// An address that has taken a connection may still be frozen. The next is then tried
	// after slowHandshake, up to maxHandshakes at once.
	slowHandshake = 2 * time.Second
	maxHandshakes = 3
)

// wideSegments is the key of a context value that lets a dial use segments of any size.
type wideSegments struct{}

// The protocol's own pings take the place of TCP keep-alives.
var (
	wideDialer   = net.Dialer{KeepAlive: -1, Timeout: connectLife, Control: delayAcks}
	narrowDialer = net.Dialer{KeepAlive: -1, Timeout: connectLife, Control: limitSegments}
)

func delayAcks(_, _ string, raw syscall.RawConn) error { return segment.DelayAcks(raw) }

func limitSegments(_, _ string, raw syscall.RawConn) error {
	return errors.Join(segment.Limit(raw), segment.DelayAcks(raw))
}

func connectTo(ctx context.Context, dialer *net.Dialer, to netip.AddrPort) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", to.String()) //nolint:forbidigo // an address, not a name
}

// A lap is a try's news: it has connected, finished its handshake, or failed.
type lap struct {
	to     netip.AddrPort
	raw    net.Conn
	secure *tlsConn
	shook  bool // it got as far as a handshake
	err    error
}

// A race tries a name's addresses until one finishes a handshake.
type race struct {
	transport *TLSTransport
	addresses []netip.AddrPort
	first     int
	laps      chan lap

	tries, running int
	shaking        map[netip.AddrPort]bool
}

// race returns the first connection to any address of addr that finishes its handshake.
func (t *TLSTransport) race(ctx context.Context, addr string) (*tlsConn, error) {
	addresses, err := resolve(ctx, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := race{transport: t, addresses: addresses, first: anyOf(addresses), laps: make(chan lap), shaking: map[netip.AddrPort]bool{}}
	r.connect(ctx)
	var connectErr, handshakeErr error
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.nextTry():
			if latest := lastAddresses(addr, addressLife); latest != nil { // a slow look-up may have ended meanwhile
				r.addresses = latest
			}
			r.connect(ctx)
		case l := <-r.laps:
			switch {
			case l.secure != nil:
				return l.secure, nil
			case l.err == nil:
				r.shake(ctx, l)
				continue
			case l.shook:
				delete(r.shaking, l.to)
				handshakeErr = cmp.Or(handshakeErr, l.err)
			default:
				connectErr = cmp.Or(connectErr, l.err)
			}
			r.running--
			if r.tries < len(r.addresses) {
				r.connect(ctx)
			} else if r.running == 0 || handshakeErr != nil && len(r.shaking) == 0 {
				return nil, cmp.Or(handshakeErr, connectErr)
			}
		}
	}
}

// nextTry returns a channel that says when to begin another try, or nil.
func (r *race) nextTry() <-chan time.Time {
	untried := r.tries < len(r.addresses)
	switch {
	case len(r.shaking) == 0 && untried:
		return time.After(nextAddress)
	case len(r.shaking) == 0:
		return time.After(connectAgain)
	case untried && len(r.shaking) < maxHandshakes:
		return time.After(slowHandshake)
	}
	return nil
}

func (r *race) connect(ctx context.Context) {
	to, dialer := r.addresses[(r.first+r.tries)%len(r.addresses)], &narrowDialer
	if ctx.Value(wideSegments{}) != nil {
		dialer = &wideDialer
	}
	r.tries++
	r.running++
	go func() {
		raw, err := connectTo(ctx, dialer, to)
		r.report(ctx, lap{to: to, raw: raw, err: err})
	}()
}

func (r *race) shake(ctx context.Context, l lap) {
	if r.shaking[l.to] {
		_ = l.raw.Close() // an earlier try at the same address was only slow
		r.running--
		return
	}
	r.shaking[l.to] = true
	go func() {
		l.secure, l.err = r.transport.shake(ctx, l.raw)
		l.shook = true
		r.report(ctx, l)
	}()
}

func (r *race) report(ctx context.Context, l lap) {
	select {
	case r.laps <- l:
	case <-ctx.Done():
		if l.err == nil {
			_ = l.raw.Close() // the race is over
		}
	}
}
