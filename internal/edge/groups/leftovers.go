package groups

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// sweepEvery is how often an edge looks whether a group has expired MQTT sessions, and so how soon it tries again.
const sweepEvery = time.Second

// SweepMQTT deletes from the first group the positions of another group's expired MQTT sessions, until
// ctx ends. Every edge does so. A session lists its positions until one of them has said that they are gone.
func (s Set) SweepMQTT(ctx context.Context, home Group) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if home.hasExpiredMQTT() {
			s.sweep(ctx, home)
		}
	}
}

func (g Group) hasExpiredMQTT() bool {
	g.Hub.Lock()
	defer g.Hub.Unlock()
	return g.Hub.Core.Uplink.HasExpiredMQTT()
}

// sweep takes one session after another, until none is left or a step fails.
func (s Set) sweep(ctx context.Context, home Group) {
	for swept := []byte(nil); ; {
		// The client may return after its group has answered, and make a position anew. The
		// first group then spares that, since it was made after what the delete says it has heard.
		heard := s[0].lastHeard()
		swept = ask(ctx, home, &wire.Command{Kind: wire.KindMQTTExpired, Body: swept}, func(a *wire.Answer) []byte { return slices.Clone(a.MQTT) })
		var session wire.MQTTExpired
		if heard == 0 || session.Decode(swept) != nil {
			return
		}
		cmd := wire.Command{Kind: wire.KindPosition, Gateway: true, Heard: heard, Key: wire.KeyOf(session.Gateway), Name: []byte(session.Gateway)}
		for _, position := range session.Leftovers {
			cmd.Body = wire.Frame((&wire.Position{Op: wire.PositionDelete, Name: []byte(position.Name())}).Append(nil)).Body()
			if !ask(ctx, s[0], &cmd, func(m *wire.Positioned) bool { return m.Result == wire.OK }) {
				return
			}
		}
	}
}

// ask sends a group's primary a command, and returns what read makes of the answer. Without such an answer it returns zero.
func ask[M wire.Message, T any](ctx context.Context, g Group, cmd *wire.Command, read func(M) T) (result T) {
	results := make(chan T, 1)
	g.Hub.Core.Errand(g.Hub.Lock(), cmd, func(m wire.Message) {
		if answer, ok := m.(M); ok {
			results <- read(answer)
		}
		close(results)
	})
	g.Hub.Unlock()
	select {
	case result = <-results:
	case <-ctx.Done():
	}
	return result
}
