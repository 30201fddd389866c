package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// gatedEdges is a Transport to edges that store a command's parts. The first that is dialled
// stores only so many a second, and puts off those that it has held for one.
type gatedEdges struct {
	partsPerSecond int

	mu     sync.Mutex
	dials  int
	freeAt time.Time
}

type gatedConn struct {
	edges *gatedEdges
	to    Receiver
	gated bool
}

func (g *gatedEdges) Dial(_ context.Context, _ string, r Receiver) (Conn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dials++
	return &gatedConn{g, r, g.dials == 1}, nil
}

func (c *gatedConn) Close() error { return nil }

func (c *gatedConn) Send(frame []byte) error {
	var m wire.FleetRequest
	if err := m.Decode(wire.Frame(frame).Body()); err != nil {
		return err
	}
	g, a, wait := c.edges, wire.FleetAnswer{Token: m.Token, Result: wire.OK, CommandState: wire.CommandState{Total: m.Part.Total}}, fakeTrip
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.gated && m.Op == wire.FleetSend {
		if wait = max(wait, time.Until(g.freeAt)); wait < time.Second {
			g.freeAt = time.Now().Add(wait + time.Second/time.Duration(g.partsPerSecond))
		} else {
			wait, a.Result, a.Data = time.Second, wire.RetryLater, []byte(wire.WhyPutOff)
		}
	}
	time.AfterFunc(wait, func() { c.to.Frame(a.Append(nil)) })
	return nil
}

func TestACommanderLeavesAnEdgeThatStoresHardlyAnyParts(t *testing.T) {
	names := make([]string, 40*wire.MaxPartRecipients)
	for i := range names {
		names[i] = fmt.Sprint("heater-", i)
	}
	for _, c := range []struct {
		edges                 []string
		partsPerSecond, dials int
	}{{[]string{"a", "b"}, 1, 2}, {[]string{"a", "b"}, 20, 1}, {[]string{"a"}, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			gate := &gatedEdges{partsPerSecond: c.partsPerSecond}
			known, err := newEdges(c.edges, nil, pki.RoleGateway, gate)
			if err != nil {
				t.Fatal(err)
			}
			caller := &commandCaller{edges: known}
			defer time.Sleep(time.Second) // for the answers to a connection that it has left
			defer caller.close()
			began := time.Now()
			_, err = (&Commander{ask: caller.ask}).Send(t.Context(), Command{ID: "shed", Topic: "commands/{name}/shed", Recipients: names})
			if took := time.Since(began); err != nil || gate.dials != c.dials || len(c.edges) > 1 && took > 3*time.Second {
				t.Errorf("%+v: it has dialled %d times, and taken %v: %v", c, gate.dials, took, err)
			}
		})
	}
}
