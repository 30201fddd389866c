package acked

import (
	"slices"
	"sync"
	"time"
)

const (
	// Grace is the least time that a peer has to acknowledge bytes. A sound link is not reset for bytes that expire on their way.
	Grace = time.Second
	// longestWatch is about as long as TCP's probes wait for a peer.
	longestWatch = 5 * time.Minute
)

// A Guard resets a connection on which bytes have expired before its peer has acknowledged them. TCP would otherwise
// deliver them whenever a stalled link came back. Any goroutine may use it. It does nothing except on Linux.
type Guard struct {
	Socket Socket
	// Close closes the socket.
	Close func()

	mu      sync.Mutex
	watches []*watch
}

type watch struct {
	expires time.Time
	written bool
	end     uint64 // the count of Bytes once the peer has them
}

// Watch comes before a write whose bytes expire at a time. Call written once the kernel has them all.
func (g *Guard) Watch(expires time.Time) (written func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	w := &watch{expires: expires}
	g.watches = append(g.watches, w)
	g.limitStalls()
	time.AfterFunc(Grace, func() { g.review(w) })
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		w.written, w.end = true, queued(g.Socket)+Bytes(g.Socket)
	}
}

func (g *Guard) review(w *watch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch left := time.Until(w.expires); {
	case queued(g.Socket) == 0 && (w.written || left <= 0) || w.written && Bytes(g.Socket) >= w.end:
		g.watches = slices.DeleteFunc(g.watches, func(other *watch) bool { return other == w })
		g.limitStalls()
	case left > 0:
		time.AfterFunc(min(left, Grace), func() { g.review(w) })
	default:
		resetAtClose(g.Socket)
		go g.Close()
	}
}

// limitStalls has the kernel give up on a stalled link by itself, since it goes on sending after the socket is closed or the process has died.
func (g *Guard) limitStalls() {
	var limit time.Duration
	if len(g.watches) > 0 {
		first := slices.MinFunc(g.watches, func(a, b *watch) int { return a.expires.Compare(b.expires) })
		limit = min(max(time.Until(first.expires), Grace), longestWatch)
	}
	setStallLimit(g.Socket, limit)
}
