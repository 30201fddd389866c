package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The edges are up long before the replicas, and have lost their ticket keys.
func TestGatewaysWriteWithinSecondsOfTheClustersReturn(t *testing.T) {
	for name, c := range map[string]struct {
		down         fakeEdge
		tickets, udp bool
		edges        int
	}{
		"datagrams":                      {fakeEdge{mute: true, waits: true}, true, true, 6},
		"streams":                        {fakeEdge{mute: true, waits: true}, false, false, 6},
		"datagrams are blocked":          {fakeEdge{mute: true, waits: true}, true, false, 6},
		"one edge":                       {fakeEdge{mute: true, waits: true}, true, true, 1},
		"edges that hang up":             {fakeEdge{mute: true, refuses: true, keyless: true}, true, true, 6},
		"edges that hang up, and no UDP": {fakeEdge{mute: true, refuses: true, keyless: true}, true, false, 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, outage := range []time.Duration{20 * time.Second, 5 * time.Minute} {
				const gateways = 100
				f := newFleet(t, c.tickets, c.edges, gateways, 20*time.Second, func(d *device) { d.blocksUDP = !c.udp })
				f.run(time.Minute)
				for i := range f.edges {
					f.edges[i] = c.down
				}
				for _, d := range f.devices {
					d.deadTicket = true
					for edge := range c.edges {
						delete(d.conns, edge)
						d.core.Disconnected(f.now, edge)
					}
					d.write("during the outage")
					d.onFinish = nil
				}
				f.stopped = true
				before := f.handshakes
				f.run(outage)
				each := float64(f.handshakes-before) / gateways
				clear(f.edges)
				f.run(7 * time.Second)
				for _, d := range f.devices {
					if d.core.Pending() > 0 {
						t.Fatalf("7 s after an outage of %v, %s has not written", outage, d.name)
					}
				}
				if c.down.waits && each > 6+1.5*outage.Minutes() {
					t.Errorf("%.1f handshakes a gateway in %v", each, outage)
				}
			}
		})
	}
}

func TestAGatewayDoesNotWaitAtTheEdgesThatAreCutOff(t *testing.T) {
	f := newFleet(t, false, 6, 100, 2*time.Second, nil)
	f.edges[0].waits, f.edges[1].waits = true, true
	if worst := f.measure(10 * time.Second)(1); worst > 2*time.Second {
		t.Errorf("a write took %v", worst)
	}
	for _, d := range f.devices {
		if len(d.conns) != 1 {
			t.Fatalf("%s has the connections %v", d.name, d.conns)
		}
	}
}

func TestAGatewayThatRunsBrieflyReplacesADeadTicket(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.deadTicket = true
	for range 10 {
		d.reboot()
		d.timed("reading")
		w.run(100 * ms)
	}
	if d.deadTicket || w.handshakes != 2 {
		t.Errorf("after %d handshakes, its ticket is dead: %t", w.handshakes, d.deadTicket)
	}
}

func TestAWriteIsRepeatedAsSoonAsItsDeadTicketIsReplaced(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	least, most := d.rttMin, d.rttMax
	d.rttMin, d.rttMax = 2*time.Second, 2*time.Second // which leaves it with a long timeout
	for range 5 {
		d.timed("slow")
	}
	d.rttMin, d.rttMax = least, most
	w.run(time.Minute)
	d.deadTicket, d.edgeDelay = true, time.Second
	d.write("last")
	w.run(100 * ms)
	d.deadTicket = false
	d.core.SetTicket(w.now, d.ticket)
	d.step()
	if w.run(45 * ms); len(d.outcomes) != 6 {
		t.Error("a round trip after the new ticket came, the write is unanswered")
	}
}

func TestAFleetWithTicketsReturnsFromAPowerCutWithFewHandshakes(t *testing.T) {
	for _, blocked := range []bool{false, true} {
		const gateways = 200
		f := newFleet(t, true, 6, gateways, 2*time.Second, func(*device) {})
		f.run(time.Minute)
		for i := range f.edges {
			f.edges[i].dead = true
		}
		f.run(5 * time.Minute)
		dials := 0
		for _, d := range f.devices {
			dials -= d.dials
		}
		f.run(time.Minute)
		for _, d := range f.devices {
			dials += d.dials
			d.blocksUDP = blocked
		}
		if dials > 2*gateways {
			t.Errorf("%d gateways dialled %d times in a minute of the outage", gateways, dials)
		}
		f.stopped = true
		clear(f.edges)
		// A link that began to block datagrams during the outage is found out after the next knock.
		f.run(map[bool]time.Duration{false: 10 * time.Second, true: 20 * time.Second}[blocked])
		for _, d := range f.devices {
			if d.core.Pending() > 0 {
				t.Fatalf("%s has not written; its datagrams are blocked: %v", d.name, blocked)
			}
		}
	}
}

func TestAnOutageIsNotTakenForTheTimeThatAnEdgeHoldsAWindow(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	held := func(payload string) {
		d.out.loss = 1
		d.write(payload)
		w.run(10 * ms)
		if err := d.core.ReceiveDatagram(w.now, 0, w.now-10*ms, wire.AppendEmpty(nil, wire.TypeHeld)); err != nil {
			t.Fatal(err)
		}
		d.step()
	}
	d.timed("open")
	d.edgeDelay = time.Minute // so that it stays with datagrams
	held("before the outage")
	w.run(6 * time.Second)
	d.out.loss = 0
	w.run(6 * time.Second)
	held("its answer is lost")
	d.out.loss = 0
	if w.run(4 * time.Second); len(d.outcomes) != 3 {
		t.Errorf("%d of 3 writes have an outcome", len(d.outcomes))
	}
}

func TestASuspendIsNotTakenForTheTimeThatAnEdgeHoldsAWindow(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("open")
	d.commitTime = 200 * ms
	d.write("before the suspend")
	w.run(150 * ms)
	const suspend = 30 * time.Minute
	w.now += suspend
	for i := range w.events {
		w.events[i].at += suspend
	}
	w.run(2 * time.Second)
	d.dropSubmits = true
	d.write("held, and then lost")
	w.run(200 * ms)
	d.dropSubmits = false
	if w.run(3 * time.Second); len(d.outcomes) != 3 {
		t.Errorf("%d of 3 writes have an outcome", len(d.outcomes))
	}
}

// While datagrams try the edges, one that does not greet is dialled rarely.
func TestAGatewayDialsSoonOnceDatagramsCannotCarryItsWrites(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("open")
	w.edges[0] = fakeEdge{mute: true, refuses: true, keyless: true}
	d.write("small")
	for before, start := w.handshakes, w.now; w.handshakes == before; w.run(10 * ms) {
		if w.now-start > time.Minute {
			t.Fatal("it has not dialled")
		}
	}
	w.edges[0] = fakeEdge{}
	d.core.route.DropTicket()
	d.step()
	if w.run(3 * time.Second); len(d.outcomes) != 2 {
		t.Error("3 s after the edge came back, the write has no outcome")
	}
}
