// Package streamdoor is the edge's door for the binary protocol over TLS. One
// poller reads all its connections, and whoever has an answer writes it.
package streamdoor

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/polled"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Door serves the connections that it is given, whose home is one group, or any that has split from it.
type Door struct {
	ctx    context.Context
	hub    *hub.Hub
	groups *groups.Live
	home   int // the group of hub
	poller *polled.Poller[*stream]
	ticket Ticketer
	// Replaced takes the body of a wire.TypeReplaced, and returns why its connection is closed. It is set before Run.
	Replaced func(statement []byte) *wire.Error

	outlets [OutletCount + 1]outlet // the last is bulkOutlet
	trays   [wire.MaxGroups]*tray   // each guarded by its group's hub

	mu         sync.Mutex
	streams    map[*stream]struct{}
	nextOutlet int
}

// A Ticketer answers a gateway that asks for a ticket. It is called with the gateway's hub locked.
type Ticketer func(*edge.Identity, *tls.Conn) *wire.Ticket

// New returns a door that lasts until ctx ends. The caller calls Run, and at last Close.
func New(ctx context.Context, all *groups.Live, home int, ticket Ticketer) (*Door, error) {
	poller, err := polled.NewPoller(func() polled.Intake[*stream] { return new(intake) })
	if err != nil {
		return nil, err
	}
	return &Door{
		ctx: ctx, hub: all.First.Set[home].Hub, groups: all, home: home, poller: poller, ticket: ticket,
		streams: make(map[*stream]struct{}),
	}, nil
}

// Run reads the connections until the door's context ends.
func (d *Door) Run() error { return d.poller.Run(d.ctx, &hub.Lag{Hub: d.hub}) }

// Close ends every connection. It must follow Run and the last Admit.
func (d *Door) Close() {
	d.mu.Lock()
	streams := slices.Collect(maps.Keys(d.streams))
	d.mu.Unlock()
	for _, st := range streams {
		st.End()
	}
	d.poller.Close()
}

// Admit takes over a connection whose handshake is done.
func (d *Door) Admit(conn *tls.Conn, accepted *accept.Socket) {
	identity, err := hub.Identify(conn)
	st := &stream{door: d, identity: identity, tls: conn, accepted: accepted}
	st.seat.Place(d.hub, &st.identity)
	st.readFirstGroup()
	st.invite()
	if err == nil {
		st.socket, err = polled.Take(conn, accepted, st.End)
	}
	if err != nil {
		d.hub.Sparse.Warn("cannot take a connection", "error", err)
		_ = accepted.Close()
		return
	}
	accepted.Charge(identity.Name, st.End)

	h, now := st.seat.Lock()
	if st.ended.Load() { // it has had to make room already
		h.Unlock()
		return
	}
	d.add(st)
	st.greet(now, 0)
	h.Unlock()
	d.poller.Add(st)
}

func (d *Door) add(st *stream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.streams[st], st.outlet = struct{}{}, bulkOutlet
	if st.identity.Role == edge.Gateway { // even one that listens, since its records are few
		st.outlet, d.nextOutlet = d.nextOutlet, (d.nextOutlet+1)%OutletCount
	}
}

func (d *Door) remove(st *stream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.streams, st)
}
