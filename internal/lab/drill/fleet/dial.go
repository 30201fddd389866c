package fleet

import (
	"context"
	"net/netip"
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

	// With edges on the shard's own machine, a handshake is slow only for lack of processors. More
	// at once would be so slow that their clients gave them up. So there are few, shared out by edge.
	localDials = 12
	localTurn  = 2 * time.Second
)

// turnsFor returns the turns that dials to each edge take.
func turnsFor(edges []string) map[string]*turns {
	byEdge, remote := map[string]*turns{}, &turns{limit: maxDials, length: dialTurn}
	for _, edge := range edges {
		byEdge[edge] = remote
		if to, err := netip.ParseAddrPort(edge); err == nil && to.Addr().IsLoopback() {
			byEdge[edge] = &turns{limit: max(1, localDials/len(edges)), length: localTurn}
		}
	}
	return byEdge
}

// pacedTransport makes a shard's handshakes take turns. Real gateways each have a processor of
// their own; thousands that shared one would all crawl, and time out together. The wait for a
// turn is the drill's own delay, and is reported as such. Each group has its own turns, so that
// one whose devices dial without end holds up another only if the edges let it.
type pacedTransport struct {
	client.UDPTransport
	shard *Shard
	group string
}

func (t *pacedTransport) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	asked, dials := time.Now(), t.shard.dials[t.group][addr]
	err := dials.await(ctx)
	t.shard.meter.behind(time.Since(asked))
	if err != nil {
		return nil, err
	}
	turn := time.AfterFunc(dials.length, dials.end)
	defer func() {
		if turn.Stop() {
			dials.end()
		}
	}()
	return t.UDPTransport.Dial(ctx, addr, r)
}

// turns lets so many go at a time, newest first. In a long queue the oldest is about
// to time out, and if each began only then, none would finish.
type turns struct {
	limit  int
	length time.Duration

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
	if t.underWay < t.limit {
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
