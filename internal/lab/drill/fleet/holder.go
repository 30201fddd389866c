package fleet

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/proto/wire"
)

// holderRetry is how long a holder waits before it dials again, or asks again for a slot.
const holderRetry = time.Second

// holder is selfish firmware: it takes a slot, keeps it alive, never writes, and ignores pressure.
// No client of ours behaves so, and therefore it speaks the protocol itself.
type holder struct {
	g *gateway

	lease    time.Duration
	submit   wire.Submit   // the registration, or once that is granted the keep-alive
	askedAt  time.Duration // when the oldest submit that has had no answer was sent
	asked    bool
	activeAt time.Duration // when the last one that was answered was sent
}

// hold runs a holder until the function that it returns is called.
func (g *gateway) hold() (stop func()) {
	ctx, cancel := context.WithCancel(g.shard.ctx)
	g.shard.attach(g.link, g)
	g.shard.throwaways.Go(func() {
		for h := (&holder{g: g}); ctx.Err() == nil; _ = link.Sleep(ctx, holderRetry) {
			h.visit(ctx, g.shard.edges[mathrand.IntN(len(g.shard.edges))])
		}
	})
	return cancel
}

// inbox is the receiver of one connection, and gets nil when that ends. Like a link, it drops what does not fit.
type inbox chan []byte

func (in inbox) Frame(frame []byte) {
	select {
	case in <- append([]byte{}, frame...):
	default:
	}
}

func (in inbox) Closed(error) {
	select {
	case in <- nil:
	default:
	}
}

// visit uses one connection until it ends or falls silent.
func (h *holder) visit(ctx context.Context, edge string) {
	frames := make(inbox, 4)
	conn, err := h.g.link.Dial(ctx, edge, frames)
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	const patience = 5 // submits in a row without an answer
	next := time.NewTimer(patience * holderRetry)
	for unanswered := patience; ; {
		select {
		case <-ctx.Done():
			return
		case frame := <-frames:
			if frame == nil {
				return
			}
			if wire.Frame(frame).Type() == wire.TypeWait {
				return // another edge may greet
			}
			unanswered = 0
			next.Reset(h.take(frame))
		case <-next.C:
			unanswered++
			if unanswered > patience || h.send(conn) != nil {
				return
			}
			next.Reset(holderRetry)
		}
	}
}

func (h *holder) send(conn client.Conn) error {
	if !h.asked {
		h.asked, h.askedAt = true, h.g.shard.now()
	}
	return conn.Send(h.submit.Append(nil))
}

func (h *holder) register(since uint64) {
	h.submit, h.asked = wire.Submit{Since: wire.Commit(since), Window: 1}, false
	_, _ = rand.Read(h.submit.Nonce[:]) // it never fails
}

// take acts on a frame, and returns how long to wait before the next submit.
func (h *holder) take(frame wire.Frame) time.Duration {
	var greeting wire.Greeting
	if frame.Type() == wire.TypeGreeting && greeting.Decode(frame.Body()) == nil {
		h.lease = time.Duration(greeting.Lease) * time.Millisecond
		if h.submit.Session == 0 && h.submit.Window == 0 {
			h.register(uint64(greeting.Commit))
		}
		return 0
	}
	var a wire.Answer
	if frame.Type() != wire.TypeAnswer || a.Decode(frame.Body()) != nil {
		return holderRetry
	}
	shard, holds := h.g.shard, h.submit.Session != 0
	switch {
	case a.Result == wire.Registered && a.Nonce == h.submit.Nonce, a.Result == wire.OK && a.Session == h.submit.Session:
		h.submit, h.activeAt, h.asked = wire.Submit{Session: a.Session}, h.askedAt, false
		return h.lease / 4
	case a.Result == wire.SessionEnded && holds && a.Session == h.submit.Session:
		shard.meter.addTraffic(record.Traffic{EndsChecked: 1})
		if idle := shard.now() - h.activeAt; audit.WasActive(idle, h.lease) {
			shard.meter.violation(audit.ActiveEvicted, "%s, kept alive %v before, of a %v lease", shard.s.Name(h.g.device.ID), idle, h.lease)
		}
		h.register(uint64(a.Commit))
	case a.Result == wire.Stale && !holds && a.Nonce == h.submit.Nonce:
		h.register(uint64(a.Commit))
	case a.Result == wire.RetryLater && !holds:
		h.asked = false
	}
	return max(holderRetry, time.Duration(a.RetryAfter)*time.Millisecond)
}
