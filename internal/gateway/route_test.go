package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/proto/wire"
)

const ms = time.Millisecond

// A fleet is devices that each write at random times, and how long their writes waited.
type fleet struct {
	*world
	devices []*device
	waits   []wait
	made    int
	stopped bool
	padding string // of each payload
}

type wait struct{ due, took time.Duration }

func newFleet(t testing.TB, tickets bool, edges, size int, every time.Duration, setup func(*device)) *fleet {
	f := &fleet{world: newWorld(t, 1, nil)}
	f.edges, f.tickets = make([]fakeEdge, edges), tickets
	for i := range size {
		f.after(f.between(0, 2*every), func() {
			d := &device{world: f.world, name: fmt.Sprint("gw", i), window: 8, rttMin: 40 * ms, rttMax: 120 * ms}
			if setup != nil {
				setup(d)
			}
			var due []time.Duration
			d.onFinish = func(Finished) { f.waits, due = append(f.waits, wait{due[0], f.now - due[0]}), due[1:] }
			d.reboot()
			var tick func()
			tick = func() {
				if !f.stopped {
					due, f.made = append(due, f.now), f.made+1
					d.write(fmt.Sprint(d.name, " ", f.made, f.padding))
					f.after(f.between(every/2, every*3/2), tick)
				}
			}
			tick()
			f.devices = append(f.devices, d)
		})
	}
	return f
}

// measure runs for a while and then lets every write finish. It returns a quantile of the waits in that while.
func (f *fleet) measure(length time.Duration) func(quantile float64) time.Duration {
	from := f.now
	f.run(length)
	f.stopped = true
	f.run(10 * time.Minute)
	if stored := len(f.cluster.Records()); len(f.waits) != f.made || stored != f.made {
		f.t.Fatalf("of %d writes, %d finished and %d are stored", f.made, len(f.waits), stored)
	}
	var took []time.Duration
	for _, w := range f.waits {
		if w.due >= from {
			took = append(took, w.took)
		}
	}
	slices.Sort(took)
	return func(q float64) time.Duration { return took[int(q*float64(len(took)-1))].Round(ms) }
}

func eachTransport(t *testing.T, test func(t *testing.T, tickets bool)) {
	t.Run("streams", func(t *testing.T) { t.Parallel(); test(t, false) })
	t.Run("datagrams", func(t *testing.T) { t.Parallel(); test(t, true) })
}

func TestGatewaysLeaveBadEdges(t *testing.T) {
	slow.Skip(t)
	slow := fakeEdge{delay: time.Second, loss: 0.05}
	for _, c := range []struct {
		name               string
		bad                int
		fault              fakeEdge
		streams, datagrams time.Duration // the limits on p99, in the first 10 s
	}{
		{"one dead", 1, fakeEdge{dead: true}, 900 * ms, 500 * ms},
		{"one slow", 1, slow, 900 * ms, 500 * ms},
		{"a fifth slow", 4, slow, 1800 * ms, time.Second},
		{"a site lost", 6, fakeEdge{dead: true}, 3 * time.Second, time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			eachTransport(t, func(t *testing.T, tickets bool) {
				f := newFleet(t, tickets, 18, 1000, 2*time.Second, nil)
				f.run(30 * time.Second)
				for i := range c.bad {
					f.edges[i] = c.fault
				}
				handshakes := f.handshakes
				p99 := f.measure(10 * time.Second)(0.99)
				handshakes = f.handshakes - handshakes
				t.Logf("p99 %v, %d handshakes", p99, handshakes)
				if limit := map[bool]time.Duration{false: c.streams, true: c.datagrams}[tickets]; p99 > limit || handshakes > 100*c.bad {
					t.Errorf("p99 is %v after %d handshakes, want at most %v", p99, handshakes, limit)
				}
			})
		})
	}
}

func TestGatewaysThatStartAtASlowEdgeFindAnother(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		f := newFleet(t, tickets, 4, 200, 2*time.Second, nil)
		f.edges[0].delay = time.Second
		f.run(20 * time.Second)
		if worst := f.measure(10 * time.Second)(1); worst > 300*ms {
			t.Errorf("a write took %v", worst)
		}
	})
}

func TestALostDatagramCostsOneTimeout(t *testing.T) {
	slow.Skip(t)
	f := newFleet(t, true, 18, 1000, 2*time.Second, func(d *device) {
		d.rttMin, d.rttMax, d.in.loss, d.out.loss = 80*ms, 84*ms, 0.02, 0.02
	})
	f.run(30 * time.Second)
	handshakes := f.handshakes
	if p99 := f.measure(20 * time.Second)(0.99); p99 > 350*ms || f.handshakes > handshakes+2 {
		t.Errorf("p99 is %v, after %d handshakes", p99, f.handshakes-handshakes)
	} else {
		t.Log("p99", p99)
	}
}

func TestASlowClusterMovesNobody(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		f := newFleet(t, tickets, 18, 300, 2*time.Second, nil)
		f.run(30 * time.Second)
		f.commitTime = 3 * time.Second
		handshakes, submits, made := f.handshakes, f.submits, f.made
		homes := func() (homes []int) {
			for _, d := range f.devices {
				homes = append(homes, d.core.Memory().Edge)
			}
			return homes
		}
		before := homes()
		f.run(25 * time.Second)
		t.Logf("%.1f frames a write", float64(f.submits-submits)/float64(f.made-made))
		if f.handshakes != handshakes || !slices.Equal(before, homes()) {
			t.Errorf("%d handshakes, and gateways moved from\n%v to\n%v", f.handshakes-handshakes, before, homes())
		}
		f.measure(0)
	})
}

func TestAClusterWithoutAPrimarySetsOffNoStorm(t *testing.T) {
	slow.Skip(t)
	for name, c := range map[string]struct {
		fakeEdge
		most float64
	}{
		"edges answer pings":         {fakeEdge{}, 2.1},
		"edges are cut off":          {fakeEdge{mute: true, refuses: true}, 6},
		"edges of the first release": {fakeEdge{mute: true}, 7.1},
	} {
		t.Run(name, func(t *testing.T) {
			eachTransport(t, func(t *testing.T, tickets bool) {
				f := newFleet(t, tickets, 18, 200, 2*time.Second, nil)
				f.run(30 * time.Second)
				set := func(down bool) {
					for i := range f.edges {
						if f.edges[i] = (fakeEdge{}); down {
							f.edges[i] = c.fakeEdge
						}
					}
					for _, d := range f.devices {
						d.dropSubmits = down
					}
				}
				set(true)
				before := f.handshakes
				f.run(25 * time.Second)
				early := f.handshakes - before
				f.run(95 * time.Second)
				each := float64(f.handshakes-before) / 200
				t.Logf("%d handshakes in 25 s, and %.1f a gateway in two minutes", early, each)
				if each > c.most || early > 0 && !c.mute || each > 0 && tickets && c.refuses {
					t.Errorf("%d handshakes in 25 s, and %.1f a gateway in two minutes", early, each)
				}
				set(false)
				f.run(20 * time.Second)
				if worst := f.measure(5 * time.Second)(1); worst > 300*ms {
					t.Errorf("afterwards a write took %v", worst)
				}
			})
		})
	}
}

// Each link has its own round trip, and an exchange is lost one time in four.
func TestEveryGatewayIsServedOnAwfulLinks(t *testing.T) {
	eachTransport(t, func(t *testing.T, tickets bool) {
		for _, trip := range []time.Duration{2 * time.Second, 10 * time.Second} {
			f := newFleet(t, tickets, 18, 150, 5*time.Minute, func(d *device) {
				d.rttMin, d.rttMax, d.in.loss, d.out.loss = trip*8/10, trip*12/10, 0.134, 0.134
				var reboot func()
				reboot = func() { d.reboot(); d.after(d.between(0, 40*time.Minute), reboot) }
				d.after(d.between(time.Second, 40*time.Minute), reboot)
			})
			f.run(20 * time.Minute)
			q := f.measure(time.Hour)
			p50, p99 := float64(q(0.5))/float64(trip), float64(q(0.99))/float64(trip)
			t.Logf("at %v: p50 %.1f and p99 %.1f round trips", trip, p50, p99)
			if p50 > 1.5 || p99 > 12 {
				t.Errorf("at %v: p50 is %.1f round trips and p99 %.1f", trip, p50, p99)
			}
		}
	})
}

func (w *world) withTicket(name string) *device {
	w.tickets = true
	d := w.connected(name)
	w.run(time.Second)
	if len(d.conns) > 0 || d.ticket.End == 0 {
		w.t.Fatalf("the connections are %v, and the ticket is %+v", d.conns, d.ticket)
	}
	return d
}

// timed writes once, and returns how long that took.
func (d *device) timed(payload string) time.Duration {
	start, want := d.now, len(d.outcomes)+1
	for d.write(payload); len(d.outcomes) < want; d.run(5 * ms) {
		if d.now-start > 20*time.Minute {
			d.t.Fatalf("no outcome; %+v", d.core.Stats())
		}
	}
	return d.now - start
}

func TestATicketOutlivesARebootAndIsRenewed(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("1")
	w.run(time.Minute)
	d.reboot()
	if took := d.timed("2"); took > 45*ms || d.dials != 1 {
		t.Errorf("after a reboot a write took %v, with %d dials in all", took, d.dials)
	}
	w.run(time.Minute)
	d.sent = nil
	if w.run(time.Hour); len(d.sent) > 0 {
		t.Errorf("%d frames in an idle hour", len(d.sent))
	}
	if w.run(fakeTicketFor); d.dials != 3 || len(d.conns) > 0 {
		t.Errorf("%d dials for three tickets, and the connections %v", d.dials, d.conns)
	}
	d.core.DoubtTicket(w.now)
	d.step()
	if w.run(time.Minute); d.dials != 4 {
		t.Errorf("%d dials after a hint", d.dials)
	}
}

func TestBlockedDatagramsFallBackToAStreamAndReturn(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = make([]fakeEdge, 3)
	d := w.withTicket("gw")
	d.timed("open")
	d.blocksUDP = true
	if took := d.timed("blocked"); took > 2*time.Second {
		t.Errorf("the first fallback took %v", took)
	}
	d.datagramsOut = 0
	for i := range 30 {
		if i == 10 {
			d.reboot()
		}
		w.run(time.Minute)
		if took := d.timed(fmt.Sprint(i)); took > 45*ms {
			t.Errorf("write %d took %v", i, took)
		}
	}
	if d.datagramsOut > 30 || d.dials != 3 {
		t.Errorf("%d datagrams and %d dials", d.datagramsOut, d.dials)
	}
	d.blocksUDP = false
	if w.run(11 * time.Minute); len(d.conns) > 0 {
		t.Error("it has not gone back to datagrams")
	}
}

func TestARefusedWindowIsRepeatedOnceAndThenCountsAsSilence(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.timed("first")
	d.datagramsOut, d.refusals = 0, 3
	d.write(numbered(strings.Repeat("x", 800), 3)...)
	if w.run(45 * ms); d.datagramsOut != 6 || len(d.outcomes) != 4 {
		t.Errorf("after an edge's restart: %d datagrams, and %d outcomes", d.datagramsOut, len(d.outcomes))
	}
	d.datagramsOut, d.refusals = 0, 1<<30
	if took := d.timed("always refused"); took > 2*time.Second || d.datagramsOut > 12 {
		t.Errorf("it took %v, and %d datagrams", took, d.datagramsOut)
	}
}

func TestLargeWritesAndBacklogsGoByStream(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.write(numbered(strings.Repeat("x", 300), 40)...)
	if w.run(time.Second); len(d.outcomes) != 40 || d.dials != 1 {
		t.Errorf("%d of a small backlog finished, after %d dials", len(d.outcomes), d.dials)
	}
	for dials, payloads := range [][]string{{"small", strings.Repeat("x", wire.MaxPiecedFrame), "small too"}, numbered("w", 2000)} {
		d.datagramsOut, d.outcomes = 0, nil
		d.write(payloads...)
		if w.run(time.Minute); len(d.outcomes) != len(payloads) || d.dials != 2+dials || d.datagramsOut > 8 || len(d.conns) > 0 {
			t.Errorf("%d of %d finished, after %d dials and %d datagrams", len(d.outcomes), len(payloads), d.dials, d.datagramsOut)
		}
	}
}

func TestALinkThatLosesLargeDatagramsIsLearnt(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.withTicket("gw")
	d.maxDatagram = 500
	for i := range 10 {
		if took := d.timed(strings.Repeat("x", 800+i)); i >= 2 && took > 200*ms {
			t.Errorf("write %d took %v", i, took)
		}
		w.run(time.Minute)
	}
}

func TestTheFleetSpreadsBackOverAnEdgeThatReturns(t *testing.T) {
	f := newFleet(t, true, 3, 60, time.Second, nil)
	f.edges[0].dead = true
	f.run(time.Minute)
	f.edges[0].dead = false
	f.run(15 * time.Minute)
	if there := len(slices.DeleteFunc(f.devices, func(d *device) bool { return d.core.Memory().Edge != 1 })); there < 10 {
		t.Errorf("it has %d of 60 gateways", there)
	}
}

func TestTheLargestWriteCrossesASlowLink(t *testing.T) {
	const crossing = wire.MaxPayload * time.Second / 3000
	for _, edges := range []int{1, 3} {
		for _, reports := range []bool{true, false} {
			w := newWorld(t, 1, nil)
			w.edges = make([]fakeEdge, edges)
			d := w.connected("gw")
			d.byteTime, d.reports = time.Second/3000, reports
			for i, limit := range []time.Duration{crossing + 15*time.Second, crossing + time.Second} {
				if reports {
					limit = crossing + time.Second
				}
				if took := d.timed(strings.Repeat("x", wire.MaxPayload-i)); took > limit {
					t.Errorf("with %d edges and reports %v, write %d took %v", edges, reports, i, took)
				}
			}
			if took := d.timed("small"); took > time.Second {
				t.Errorf("a small write then took %v", took)
			}
		}
	}
}

func TestTheOnlyEdgeIsNotLeftBetweenALongUploadAndItsAnswer(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.byteTime, d.reports, w.commitTime = time.Second/3000, true, 50*ms
	if took := d.timed(strings.Repeat("x", 250_000)); took > 85*time.Second || d.dials != 1 {
		t.Errorf("it took %v, and %d dials", took, d.dials)
	}
}

func TestAnUploadLeavesADeadEdge(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = make([]fakeEdge, 3)
	d := w.connected("gw")
	w.edges[d.core.Memory().Edge-1].dead = true
	if took := d.timed(strings.Repeat("x", wire.MaxPayload)); took > 8*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestALargeWindowLeavesAnEdgeThatAnswersOnlyPings(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = make([]fakeEdge, 3)
	d := w.connected("gw")
	d.dropSubmits = true
	d.write(strings.Repeat("x", 20_000))
	if w.run(90 * time.Second); d.dials == 1 {
		t.Fatal("it has tried no other edge")
	}
	d.dropSubmits = false
	if w.run(time.Minute); len(w.cluster.Records()) != 1 {
		t.Errorf("%d records are stored", len(w.cluster.Records()))
	}
}

// Each handshake outlasts the pause between two uploads of the window, so every greeting comes during one.
func TestARepeatedUploadDoesNotKeepAGatewayAtAnEdgeThatAnswersOnlyPings(t *testing.T) {
	w := newWorld(t, 1, nil)
	w.edges = make([]fakeEdge, 2)
	d := w.connected("gw")
	d.byteTime, d.reports, d.edgeDelay = time.Second/3000, true, 5*time.Second
	w.edges[d.core.Memory().Edge-1].stalls = true
	d.write(strings.Repeat("x", 20_000))
	if w.run(90 * time.Second); len(d.outcomes) != 1 || d.dials != 2 {
		t.Errorf("%d writes finished, after %d dials", len(d.outcomes), d.dials)
	}
}

// As in the scenario worst-links, the gateways are new, so their first handshakes count.
func TestNewGatewaysOnAwfulLinks(t *testing.T) {
	const trip = 6 * time.Second
	f := newFleet(t, true, 6, 2000, 30*time.Second, func(d *device) {
		d.rttMin, d.rttMax, d.in.loss, d.out.loss = 2*time.Second, 10*time.Second, 0.134, 0.134
	})
	q := f.measure(4 * time.Minute)
	p50, p99, dials := float64(q(0.5))/float64(trip), float64(q(0.99))/float64(trip), 0
	for _, d := range f.devices {
		dials += d.dials
	}
	t.Logf("p50 %.2f and p99 %.1f round trips; %.2f dials and %.2f handshakes a gateway; %.2f submits a write",
		p50, p99, float64(dials)/2000, float64(f.handshakes)/2000, float64(f.submits)/float64(f.made))
	if p50 > 1.5 || p99 > 10 {
		t.Error("the targets are 1.5 and 10")
	}
}

func TestSlowHandshakesAreNotAbandoned(t *testing.T) {
	f := newFleet(t, true, 10, 200, 2*time.Second, func(d *device) { d.edgeDelay = 20 * time.Second })
	if worst := f.measure(time.Minute)(1); worst > 22*time.Second {
		t.Errorf("a write took %v", worst)
	}
	if f.handshakes != 200 {
		t.Errorf("200 gateways finished %d handshakes", f.handshakes)
	}
}

func TestEdgesThatDropDatagramsSetOffNoStormOfHandshakes(t *testing.T) {
	f := newFleet(t, true, 6, 300, 2*time.Second, nil)
	f.run(30 * time.Second)
	for _, d := range f.devices {
		d.datagramLoss = 0.5
	}
	before := f.handshakes
	f.run(2 * time.Minute)
	each := float64(f.handshakes-before) / 300
	if t.Logf("%.1f handshakes a gateway", each); each > 1 {
		t.Error("that is too many")
	}
	f.measure(0)
}
