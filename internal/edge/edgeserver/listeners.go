package edgeserver

import (
	"context"
	"net"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/datagramdoor"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/recall"
)

// readyPoll is how often an edge that has just started looks whether it can serve listeners.
const readyPoll = 100 * time.Millisecond

// listenerBook keeps the addresses of an edge's listeners, and recalls those of its earlier runs.
type listenerBook struct {
	*recall.Book
	first *hub.Hub // of the group that has the commands
	door  *datagramdoor.Door
}

func (b listenerBook) date() uint32 {
	if date, known := b.first.Date(); known {
		return uint32(date.Unix())
	}
	return 0
}

func (b listenerBook) keep(ctx context.Context) {
	b.Run(ctx, b.date, func(err error) {
		b.first.Log.Warn("cannot store listeners' addresses, so after a crash of all their edges they may hear no command for minutes", "error", err)
	})
}

// recall waits until the edge can take the listeners back. Any of the ports may be nil.
func (b listenerBook) recall(ctx context.Context, ports ...*net.TCPListener) {
	for !b.ready() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readyPoll):
		}
	}
	ports = slices.DeleteFunc(ports, func(l *net.TCPListener) bool { return l == nil })
	b.Recall(ctx, b.date, recall.Ways{Ports: ports, Send: b.door.Dismiss}, func(count int, err error) {
		switch {
		case err != nil:
			b.first.Log.Warn("cannot tell all earlier listeners that this edge has restarted", "listeners", count, "error", err)
		case count > 0:
			b.first.Log.Info("told earlier listeners that this edge has restarted", "listeners", count)
		}
	})
}

func (b listenerBook) ready() bool {
	defer b.first.Unlock()
	return b.first.Core.Uplink.Ready(b.first.Lock()) == nil && b.door.KeysFor(b.first).HasKeys()
}
