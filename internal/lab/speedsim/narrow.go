package speedsim

import (
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
)

const (
	// interfaceQueue is how many datagrams an interface holds.
	interfaceQueue = 100
	// An edge is thrifty for thriftLasts after a reply has had to wait.
	thriftLasts = 3 * time.Second
	// A full interface also drops the packets of the streams that share it. About once in
	// stallEvery that stops them for stallTime, which is Linux's least wait before it sends one again.
	stallEvery, stallTime = 300 * ms, 200 * ms
)

// A narrowInterface sends only so many of an edge's replies a second, and does about that what package datagramdoor does.
type narrowInterface struct {
	edge        *edgeHost
	each        time.Duration // that a datagram takes
	freeAt      time.Duration
	queue       datagrams.ReplyQueue
	thriftUntil time.Duration
	sharers     []*machine // whose streams leave by the same interface
}

// transmit returns how many it has not refused.
func (n *narrowInterface) transmit(letters ...datagrams.Letter) int {
	w := n.edge.w
	for i, l := range letters {
		if n.freeAt = max(n.freeAt, w.now); n.freeAt-w.now >= interfaceQueue*n.each {
			return i
		}
		n.freeAt += n.each
		w.at(n.freeAt, func() { n.edge.carryReply(l) })
	}
	return len(letters)
}

func (n *narrowInterface) send(l datagrams.Letter) {
	if n.queue.Len() == 0 {
		if n.transmit(l) == 1 {
			return
		}
		n.edge.process.later(ms, n.offer)
	}
	n.queue.Add(n.edge.w.now, l)
	n.thriftUntil = n.edge.w.now + thriftLasts
}

func (n *narrowInterface) offer() {
	next := n.queue.Take(n.edge.w.now, make([]datagrams.Letter, 0, interfaceQueue))
	if n.queue.PutBack(next[n.transmit(next...):]); n.queue.Len() > 0 {
		n.edge.process.later(ms, n.offer)
	}
	for _, m := range n.sharers {
		if w := m.w; m.out < w.now+ms && w.rand.Int64N(int64(stallEvery/ms)) == 0 {
			m.out = w.now + stallTime
		}
	}
}

func (n *narrowInterface) thrift() edge.Thrift {
	if n.edge.w.now < n.thriftUntil {
		return edge.MaxThrift
	}
	return 0
}
