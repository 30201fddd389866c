package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
)

const (
	// maxDials is how many handshakes a shard has under way.
	maxDials = 64
	// dialTurn is how long one of them counts, so that a frozen edge does not hold up dials to the others.
	dialTurn = 250 * time.Millisecond
)

// pacedTransport makes a shard's handshakes take turns. Real gateways each have a processor of
// their own; thousands that shared one would all crawl, and time out together. The wait for a
// turn is the drill's own delay, and is reported as such.
type pacedTransport struct {
	client.UDPTransport
	shard *Shard
}

func (t *pacedTransport) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	asked := time.Now()
	err := t.shard.dials.await(ctx)
	if t.shard.meter.behind(time.Since(asked)); err != nil {
		return nil, err
	}
	turn := time.AfterFunc(dialTurn, t.shard.dials.end)
	defer func() {
		if turn.Stop() {
			t.shard.dials.end()
		}
	}()
	return t.UDPTransport.Dial(ctx, addr, r)
}

// turns lets maxDials go at a time, newest first. In a long queue the oldest is about
// to time out, and if each began only then, none would finish.
type turns struct {
	mu       sync.Mutex
	underWay int
	waiting  []waiter
}

type waiter struct {
	turn   chan<- struct{}
	gaveUp <-chan struct{}
}

func (t *turns) await(ctx context.Context) error {
	t.mu.Lock()
	if t.underWay < maxDials {
		t.underWay++
		t.mu.Unlock()
		return nil
	}
	turn := make(chan struct{})
	t.waiting = append(t.waiting, waiter{turn, ctx.Done()})
	t.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// end passes a turn on.
func (t *turns) end() {
	t.mu.Lock()
	for len(t.waiting) > 0 {
		last := len(t.waiting) - 1
		next := t.waiting[last]
		t.waiting = slices.Delete(t.waiting, last, last+1)
		t.mu.Unlock()
		select {
		case next.turn <- struct{}{}:
			return
		case <-next.gaveUp:
		}
		t.mu.Lock()
	}
	t.underWay--
	t.mu.Unlock()
}
