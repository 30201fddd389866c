// Package streamdoor is the edge's door for the binary protocol over TLS. One
// poller reads all its connections, and whoever has an answer writes it.
package streamdoor

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"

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

	outlets    [OutletCount]outlet
	bulkOutlet outlet

	// Guarded by the hub.
	streams    map[*stream]struct{}
	nextOutlet int
	staged     []*outlet // have been given frames since the hub was locked
}

// A Ticketer answers a gateway that asks for a ticket. It is called with the hub locked.
type Ticketer func(*edge.Identity, *tls.Conn) *wire.Ticket

// New returns a door that lasts until ctx ends. The caller calls Run, and at last Close.
func New(ctx context.Context, all *groups.Live, home int, ticket Ticketer) (*Door, error) {
	poller, err := polled.NewPoller(func() polled.Intake[*stream] { return new(intake) })
	if err != nil {
		return nil, err
	}
	return &Door{
		ctx: ctx, hub: all.First.Set[home].Hub, groups: all, home: home, poller: poller, ticket: ticket,
		bulkOutlet: outlet{bulk: true}, streams: make(map[*stream]struct{}),
	}, nil
}

// Run reads the connections until the door's context ends.
func (d *Door) Run() error { return d.poller.Run(d.ctx, &hub.Lag{Hub: d.hub}) }

// Close ends every connection. It must follow Run and the last Admit.
func (d *Door) Close() {
	d.hub.Lock()
	streams := slices.Collect(maps.Keys(d.streams))
	d.hub.Unlock()
	for _, st := range streams {
		st.End()
	}
	d.poller.Close()
}

// Admit takes over a connection whose handshake is done.
func (d *Door) Admit(conn *tls.Conn, accepted *accept.Socket) {
	identity, err := hub.Identify(conn)
	st := &stream{door: d, identity: identity, tls: conn, accepted: accepted}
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

	now := d.hub.Lock()
	if st.ended.Load() { // it has had to make room already
		d.hub.Unlock()
		return
	}
	d.streams[st] = struct{}{}
	st.outlet = &d.bulkOutlet
	if identity.Role == edge.Gateway { // even one that listens, since its records are few
		st.outlet = &d.outlets[d.nextOutlet]
		d.nextOutlet = (d.nextOutlet + 1) % len(d.outlets)
	}
	st.greet(now, 0)
	d.hub.Unlock()
	d.poller.Add(st)
}

// HandOver implements hub.Outlet.
func (d *Door) HandOver() (send func()) {
	frames := &delivery{writers: &d.hub.Workers}
	for _, o := range d.staged {
		frames.add(o)
	}
	d.staged = d.staged[:0]
	return frames.run
}
