package client

import (
	"context"
	"sync/atomic"
	"time"
)

// silentHandshake is how long a client that has met many silences gives a dial to bring its first byte, before it adds another.
const silentHandshake = 4 * time.Second

// A hedge is a dial of several edges. A frozen edge's kernel takes a connection, and then nothing
// happens. So after a while the next edge is dialled too, and the first to answer is kept.
type hedge struct {
	owner  hedger
	cancel context.CancelFunc // of all the dials
	// frugal says that the link may be too slow for several handshakes, so none is added once a byte has come.
	frugal bool
	heard  atomic.Bool
	winner atomic.Pointer[bet]
}

// A hedger is the [Receiver] of the dial that wins.
type hedger interface {
	Receiver
	arrivalWatcher
	// hedging says that a further edge is being dialled.
	hedging()
	turnTo(addr string)
	dialled(Conn)
}

// A bet is the dial of one edge, and its [Receiver].
type bet struct {
	*hedge
	addr string
}

func (h *hedge) run(ctx context.Context, transport Transport, addrs []string) {
	stagger := slowHandshake
	if h.frugal {
		stagger = silentHandshake
	}
	for i, addr := range addrs {
		if i > 0 {
			h.owner.hedging()
		}
		go (&bet{h, addr}).dial(ctx, transport)
		select {
		case <-time.After(stagger):
		case <-ctx.Done():
		}
		if ctx.Err() != nil || h.winner.Load() != nil || h.frugal && h.heard.Load() {
			return
		}
	}
}

func (b *bet) dial(ctx context.Context, transport Transport) {
	switch conn, err := transport.Dial(ctx, b.addr, b); {
	case err != nil:
		b.Closed(err)
	case b.wins():
		b.cancel()
		b.owner.dialled(conn)
	default:
		closeConn(conn)
	}
}

// wins reports whether this bet is the first to have an outcome. Its edge is then the owner's.
func (b *bet) wins() bool {
	if b.winner.CompareAndSwap(nil, b) {
		b.owner.turnTo(b.addr)
	}
	return b.winner.Load() == b
}

// Frame implements [Receiver].
func (b *bet) Frame(frame []byte) {
	if b.wins() {
		b.owner.Frame(frame)
	}
}

// keep implements frameKeeper.
func (b *bet) keep(frame []byte) {
	if keeper, able := b.owner.(frameKeeper); !able {
		b.Frame(frame)
	} else if b.wins() {
		keeper.keep(frame)
	}
}

// Closed implements [Receiver].
func (b *bet) Closed(err error) {
	if b.wins() {
		b.owner.Closed(err)
	}
}

// arriving implements arrivalWatcher.
func (b *bet) arriving() {
	if b.heard.Store(true); b.winner.Load() == b || b.frugal && b.winner.Load() == nil {
		b.owner.arriving()
	}
}

func (e *edges) turnTo(addr string) {
	for e.addr() != addr {
		e.next()
	}
}

// upcoming returns the present edge, and those that a hedge may add.
func (e *edges) upcoming() (addrs []string) {
	for i := range min(maxHandshakes, len(e.order)) {
		addrs = append(addrs, e.addrs[e.order[(e.current+i)%len(e.order)]])
	}
	return addrs
}
