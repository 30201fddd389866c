package datagramdoor

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAChildsCounterGetsItsGatewaysDatagramsAndRefusesOldOnes(t *testing.T) {
	d, m, name := newDoor(), (&wire.Map{Roots: 1}).With(wire.GroupSplit{At: 2}), "meter"
	for wire.Owner(m, name) == 0 {
		name += "x"
	}
	defer d.hub.Workers.Wait()
	state := wire.State{Format: wire.OldestFormat, View: 1, Commit: 2, Serving: true, Primary: true, Replicas: 1, Clock: 1_900_000_000_000}
	err := d.hub.Core.Uplink.Frame(d.hub.Lock(), 0, state.Append(nil))
	if d.hub.Unlock(); err != nil {
		t.Fatal(err)
	}
	parent, keys, ring := d.counters()[0], new(seal.Keys), new(seal.Ring).Draw(d.unix(), random)
	pass, err := seal.NewPass(d.unix(), new(wire.Greeting), parent.desk.Ticket(ring, d.unix(), &edge.Identity{Name: name}, d.unix()+seal.Period, keys), keys, random)
	if err != nil {
		t.Fatal(err)
	}
	sender := seal.NewSender(pass, 1, random)
	ping := func() []byte { return sender.Seal(nil, seal.Clock{Unix: d.unix()}, 0, new(wire.Ping).Append(nil)) }
	arrive := func(datagram []byte) { // as one that was sorted while there was one group
		var a datagrams.Arrival
		a.Open(ring, d.unix(), datagrams.Route{Line: deafLine{}}, slices.Clone(datagram))
		parent.serve(1, []*datagrams.Arrival{&a})
	}
	early := ping()
	arrive(early)

	child := d.hub.NewChild(edge.Config{Replicas: 1, Group: wire.Group{Index: 1, Count: 1}, Map: m}, d.hub.Log)
	d.hub.Divide(child, func(now time.Duration) {
		d.hub.Core.LearnMap(m)
		d.Divide(child, m, d.hub.Core.Divide(now, child.Core))
	})
	arrive(early)
	arrive(ping())
	for group, want := range []datagrams.Counts{{Received: 1, Tickets: 1}, {Received: 2, Duplicates: 1}} {
		if got := d.counters()[group].desk.Counts; got != want {
			t.Errorf("group %d counts %+v, not %+v", group, got, want)
		}
	}
}

type deafLine struct{}

func (deafLine) Send([]byte) {}

func (deafLine) Ended() bool { return false }
