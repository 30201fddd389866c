package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An outage is a Transport whose edges are silent until it ends. The next to be dialled then is frozen, and the others work.
type outage struct {
	greets   bool // meanwhile, and answers pings
	ends     time.Time
	frozenAt atomic.Pointer[time.Time]
	served   chan time.Duration // how long after that another edge was dialled
}

type pingedEdge struct{ Receiver }

func (e pingedEdge) Send(frame []byte) error {
	if wire.Frame(frame).Type() == wire.TypePing {
		e.Frame(new(wire.Pong).Append(nil))
	}
	return nil
}

func (pingedEdge) Close() error { return nil }

func (o *outage) Dial(ctx context.Context, _ string, r Receiver) (Conn, error) {
	switch now := time.Now(); {
	case now.Before(o.ends) && o.greets:
		r.Frame((&wire.Greeting{Commit: 1}).Append(nil))
		return pingedEdge{r}, nil
	case now.After(o.ends) && !o.frozenAt.CompareAndSwap(nil, &now):
		o.served <- now.Sub(*o.frozenAt.Load())
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// waitsAtFrozenEdge returns an error if a consumer or a commander stays there for long.
func waitsAtFrozenEdge(t *testing.T, commander, greets bool) (long error) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		edges, o := []string{"a", "b", "c"}, &outage{greets: greets, ends: time.Now().Add(180 * time.Second), served: make(chan time.Duration, 100)}
		if commander {
			list, err := newEdges(edges, nil, pki.RoleGateway, o)
			check(t, err)
			caller := &commandCaller{edges: list}
			defer caller.close()
			go func() { _, _ = caller.ask(ctx, new(wire.FleetRequest)) }()
		} else {
			c, err := NewConsumer(ConsumerConfig{Edges: edges, Transport: o, OnTrouble: func(error) {}})
			check(t, err)
			defer func() { _ = c.Close() }()
			go func() { _, _ = c.Next(ctx) }()
		}
		if waited := <-o.served; waited > 5*time.Second {
			long = fmt.Errorf("it waits %v at the frozen edge", waited)
		}
	})
	return long
}

func TestAfterAnOutageAFrozenEdgeCostsAConsumerOrACommanderOnlySeconds(t *testing.T) {
	check(t, waitsAtFrozenEdge(t, false, false))
	check(t, waitsAtFrozenEdge(t, true, true))
}

func TestAfterAllEdgesWereSilentAFrozenOneCostsACommanderOnlySeconds(t *testing.T) {
	check(t, waitsAtFrozenEdge(t, true, false))
}

// A farEdge is a Transport on which the first two edges to be dialled are frozen, and the third needs a while for its handshake.
type farEdge struct {
	handshake time.Duration
	dials     atomic.Int32
	outcome   chan error // of that handshake
}

func (f *farEdge) Dial(ctx context.Context, _ string, _ Receiver) (Conn, error) {
	if f.dials.Add(1) == 3 {
		select {
		case <-time.After(f.handshake):
		case <-ctx.Done():
		}
		f.outcome <- ctx.Err()
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnEdgeThatIsDialledAfterTwoFrozenOnesHasItsOwnTimeForAHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		f := &farEdge{handshake: 4500 * time.Millisecond, outcome: make(chan error, 1)}
		c, err := NewConsumer(ConsumerConfig{Edges: []string{"a", "b", "c"}, Transport: f, Prefix: "commands/", OnTrouble: func(error) {}})
		check(t, err)
		defer func() { _ = c.Close() }()
		c.bulk = false // a gateway's
		began := time.Now()
		go func() { _, _ = c.Next(ctx) }()
		if err := <-f.outcome; err != nil || time.Since(began) > 9*time.Second {
			t.Errorf("the handshake ended after %v, with %v", time.Since(began), err)
		}
	})
}
