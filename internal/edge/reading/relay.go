// Package reading runs an edge's read side, package reads, on real links. It has
// a lock of its own, so that handing out records never delays a write.
package reading

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/links"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Relay serves the readers of all an edge's doors. Its methods must not be
// called with the hub locked.
type Relay struct {
	ctx     context.Context
	hub     *hub.Hub
	dialer  *links.Links
	buffers spare.Buffers

	barrierDue chan struct{}
	handOvers  chan wire.HandOver // there is one at a time

	mu    sync.Mutex
	clock steady.Clock // counts suspends, as expiries do
	core  *reads.Core
	links map[reads.Link]*link

	handshakes func() (prompt, slow int) // or nil
}

// NewRelay returns a relay that lasts until ctx ends. The caller calls Run.
func NewRelay(ctx context.Context, h *hub.Hub, dialer *links.Links, seed uint64) *Relay {
	r := &Relay{ctx: ctx, hub: h, dialer: dialer, clock: steady.New(steady.This()), barrierDue: make(chan struct{}, 1), links: map[reads.Link]*link{}}
	r.handOvers = make(chan wire.HandOver, 1)
	r.core = reads.New(reads.Config{Replicas: dialer.Count(), Seed: seed}, host{r})
	return r
}

// Run passes between the two cores what the read side needs of the other.
func (r *Relay) Run(ctx context.Context) {
	ticker := r.hub.NewTicker()
	defer ticker.Stop()
	confirmed := make(chan reads.Confirmation, 1) // there is one barrier at a time
	permitted := make(chan *wire.FleetAnswer, 1)
	var backlog reads.Backlog
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.barrierDue:
			r.hub.Core.Barrier(r.hub.Lock(), func(answer reads.Confirmation) { confirmed <- answer })
			r.hub.Unlock()
		case answer := <-confirmed:
			r.core.Confirmed(r.lock(), answer)
			r.mu.Unlock()
		case list := <-r.handOvers:
			r.hub.Core.HandOver(r.hub.Lock(), list, func(answer *wire.FleetAnswer) { permitted <- answer })
			r.hub.Unlock()
		case answer := <-permitted:
			r.core.Permitted(r.lock(), answer)
			r.mu.Unlock()
		case <-ticker.C:
			now := r.hub.Lock()
			r.hub.Core.SetBacklog(now, backlog)
			cluster := r.hub.Core.Cluster(now)
			r.hub.Unlock()
			r.core.Tick(r.lock(), cluster)
			if r.handshakes != nil {
				r.core.Handshakes(r.handshakes())
			}
			backlog = r.core.Backlog()
			if s := r.core.Stats(); s.Readers+s.Unwoken > 0 {
				r.hub.Stir()
			}
			r.mu.Unlock()
			ticker.Next()
		}
	}
}

func (r *Relay) lock() time.Duration {
	r.mu.Lock()
	return r.clock.Now()
}

// WatchHandshakes names the source of reads.Core.Handshakes.
func (r *Relay) WatchHandshakes(take func() (prompt, slow int)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handshakes = take
}

// With calls f with the core locked.
func (r *Relay) With(f func(now time.Duration, core *reads.Core)) {
	defer r.mu.Unlock()
	f(r.lock(), r.core)
}

// Ask is reads.Core.Ask.
func (r *Relay) Ask(client *reads.Client, request *reads.Request) {
	r.hub.Stir()
	defer r.mu.Unlock()
	r.core.Ask(r.lock(), client, request)
}

// Continue is reads.Core.Continue.
func (r *Relay) Continue(client *reads.Client, id uint64) {
	defer r.mu.Unlock()
	r.core.Continue(r.lock(), client, id)
}

// Taken is reads.Core.Taken. Nothing may refer to the answer's bytes afterwards.
func (r *Relay) Taken(a *reads.Answer) {
	if buffer := a.Buffer; cap(buffer) >= largeFrame {
		r.buffers.Put(&buffer)
	}
	defer r.mu.Unlock()
	r.core.Taken(r.lock(), a)
}

// Close is reads.Core.Close.
func (r *Relay) Close(client *reads.Client) {
	defer r.mu.Unlock()
	r.core.Close(r.lock(), client)
}

// Stats is reads.Core.Stats.
func (r *Relay) Stats() reads.Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Stats()
}

// host implements reads.Host. The relay is locked.
type host struct{ relay *Relay }

func (h host) Barrier() { nowait.Send(h.relay.barrierDue) }

func (h host) HandOver(list wire.HandOver) { h.relay.handOvers <- list }

func (h host) Send(id reads.Link, frames []byte) {
	r := h.relay
	l := r.links[id]
	if l == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		l = &link{relay: r, id: id, cancel: cancel, due: make(chan struct{}, 1)}
		r.links[id] = l
		r.hub.Workers.Go(func() { l.run(ctx) })
	}
	l.mu.Lock()
	l.unsent = append(l.unsent, frames...)
	l.mu.Unlock()
	nowait.Send(l.due)
}

func (h host) Close(id reads.Link) {
	if l := h.relay.links[id]; l != nil {
		l.cancel()
		delete(h.relay.links, id)
	}
}
