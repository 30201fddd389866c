package fleet

import (
	"slices"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A publisher is a gateway's client while it has power: a whole one, or a light one.
type publisher interface {
	// publish keeps neither slice. The write's end is reported to gateway.ended, and never from within this call.
	publish(n uint64, topic, payload []byte) error
	LinkUp()
	// kill ends the client with no goodbye.
	kill()
}

// whole is the Go client as applications use it.
type whole struct {
	*client.Client
	g *gateway
}

// newWhole returns nil if it has failed the run.
func (g *gateway) newWhole() publisher {
	w := &whole{g: g}
	config := client.Config{Window: min(g.group.Depth, wire.MaxWindow), Lease: g.group.Lease}
	// Only a reboot reads an outbox, so the other gateways are spared its cost.
	if slices.ContainsFunc(g.device.Occurrences, func(o scenario.Occurrence) bool { return o.Action == scenario.Reboot }) {
		if g.outbox == nil {
			g.outbox = new(client.MemoryOutbox)
		}
		config.Outbox = g.outbox
		config.Recovered = func(write client.Write, r client.Result, err error) { w.finish(write.Tag, r, err) }
	}
	if w.Client = g.connect(g.link, config); w.Client == nil {
		return nil
	}
	return w
}

func (w *whole) publish(n uint64, topic, payload []byte) error {
	return w.PublishAsync(w.g.shard.ctx, client.Write{Topic: string(topic), Payload: payload, Tag: n}, func(r client.Result, err error) { w.finish(n, r, err) })
}

func (w *whole) finish(n uint64, r client.Result, err error) {
	var outcome record.Outcome
	switch ran := client.OutcomeOf(err); {
	case ran == client.DidNotRun:
		outcome = record.Rejected
	case ran != client.Ran:
		outcome = record.Unknown
	case r.ReplyLost:
		outcome = record.ReplyLost
	}
	w.g.ended(n, outcome, audit.Reply{Commit: r.Commit, Offset: r.Offset, Session: r.Session, Request: r.Request})
}

func (w *whole) kill() { w.g.shard.kill(w.Client, w.g.link) }
