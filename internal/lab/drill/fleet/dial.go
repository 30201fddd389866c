package fleet

import (
	"context"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/edge/quicdoor"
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
	quic  *quicdoor.Transport
}

func (t *pacedTransport) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	asked := time.Now()
	select {
	case t.shard.dials <- struct{}{}:
		t.shard.meter.behind(time.Since(asked))
	case <-ctx.Done():
		t.shard.meter.behind(time.Since(asked))
		return nil, ctx.Err()
	}
	turn := time.AfterFunc(dialTurn, func() { <-t.shard.dials })
	defer func() {
		if turn.Stop() {
			<-t.shard.dials
		}
	}()
	if t.quic != nil {
		return t.quic.Dial(ctx, addr, r)
	}
	return t.UDPTransport.Dial(ctx, addr, r)
}
