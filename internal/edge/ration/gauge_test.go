package ration

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const tickInterval = 10 * time.Millisecond

// A wire is an interface that a door offers some demand, within its gauge's limit.
type wire struct {
	now    time.Duration
	gauges Gauges
	gauge  *Gauge // the one whose packets these are
	kind   string // what it does with the excess: "refuses", "drops" or "loses"

	capacity, demand float64 // replies a second
	// foreign is the share of all packets that is lost whatever the edge sends, and cut is how many of two hosts are out of reach.
	foreign float64
	cut     int
	gone    int // further hosts, which are all out of reach
	// Each link has so many segments in a tick, and gateways repeat that share of the writes whose answers the interface has passed.
	segments int
	repeats  float64
	// held is the share of the replies that are no answers.
	held float64
	// others is what another interface has in a tick.
	others Packets
	// Its queue takes up to deepest. Round trips take foreignDelay more, whatever the edge sends.
	queue, deepest, foreignDelay time.Duration

	random                  *rand.Rand
	sent, refusals          uint64
	drivers, other, answers Packets
	missing                 []float64 // replies of each recent tick, whose gateways have yet to repeat
	links                   map[string]Packets
}

var kinds = []string{"refuses", "drops", "loses"}

func newWire(kind string, capacity, demand float64) *wire {
	w := &wire{kind: kind, capacity: capacity, demand: demand, segments: 3, random: rand.New(rand.NewPCG(1, 2)), links: map[string]Packets{}}
	w.gauges = NewGauges(w, w.Answers)
	w.gauge = w.gauges.Replies
	w.run(5 * time.Second)
	return w
}

func (w *wire) Drivers() map[string]Packets {
	return map[string]Packets{"own": w.drivers, "other": w.other}
}

func (w *wire) Delay() (time.Duration, bool) { return w.queue + w.foreignDelay, true }

func (w *wire) Answers() Packets {
	return Packets{uint64(float64(w.answers.Passed) * (1 - w.held)), uint64(float64(w.answers.Lost) * (1 - w.held))}
}

func (w *wire) Links() (links map[string]Packets) {
	links, w.links = w.links, map[string]Packets{}
	return links
}

// run returns the replies that were offered to the interface in a second, and those that got through.
func (w *wire) run(length time.Duration) (offered, through float64) {
	for end := w.now + length; w.now < end; {
		w.now += tickInterval
		rate := w.demand
		if limit := w.gauge.Limit(); limit > 0 {
			rate = min(rate, limit)
		}
		queue := min(max(w.queue+time.Duration((rate/w.capacity-1)*float64(tickInterval)), 0), w.deepest)
		passed := min(rate, w.capacity)
		if w.queue = queue; queue < w.deepest {
			passed = rate
		}
		loss := max(1-passed/rate, w.foreign)
		offered, through = offered+rate*tickInterval.Seconds()/length.Seconds(), through+passed*tickInterval.Seconds()/length.Seconds()
		switch packets := rate * tickInterval.Seconds(); w.kind {
		case "refuses":
			if w.sent += uint64(passed * tickInterval.Seconds()); passed < rate {
				w.refusals++
			}
		case "drops":
			w.drivers.Passed, w.drivers.Lost = w.drivers.Passed+uint64(packets*(1-loss)), w.drivers.Lost+uint64(packets*loss)
			fallthrough
		default:
			w.sent += uint64(packets)
		}
		w.other.Add(w.others)
		again := 0.0
		if w.missing = append(w.missing, (rate-passed)*tickInterval.Seconds()); len(w.missing) > 20 {
			again, w.missing = min(w.missing[0], rate*tickInterval.Seconds()), w.missing[1:]
		}
		again += (rate*tickInterval.Seconds() - again) * w.repeats
		w.answers.Add(Packets{uint64(rate*tickInterval.Seconds() - again), uint64(again)})
		for i, host := range []string{"a", "b"} {
			p := w.links[host]
			for range w.segments {
				if i < w.cut || w.random.Float64() < loss {
					p.Lost++
				} else {
					p.Passed++
				}
			}
			w.links[host] = p
		}
		for host := range w.gone {
			w.links[fmt.Sprint(host)] = Packets{Lost: 1}
		}
		if w.gauge == w.gauges.Replies {
			w.gauges.Tick(w.now, w.sent, 0, w.refusals)
		} else {
			w.gauges.Tick(w.now, 0, w.sent/packetsPerDial, w.refusals)
		}
	}
	return offered, through
}

func TestTheLimitFollowsWhatTheInterfaceCarries(t *testing.T) {
	for _, kind := range kinds {
		for _, scale := range []float64{10_000, 200_000} {
			w := newWire(kind, scale, scale/2)
			w.demand = 10 * scale
			for _, capacity := range []float64{scale, scale / 2, 1.5 * scale} {
				w.capacity = capacity
				w.run(15 * time.Second)
				if offered, through := w.run(20 * time.Second); offered > 1.02*capacity || through < 0.9*capacity {
					t.Errorf("an interface that %s beyond %.0f was offered %.0f, and carried %.0f", kind, capacity, offered, through)
				}
			}
			w.demand = scale / 2
			if w.run(forgetAfter + time.Second); w.gauge.Limit() != 0 {
				t.Errorf("an interface that %s still has a limit of %.0f long after the overload", kind, w.gauge.Limit())
			}
		}
	}
}

func TestAFullInterfaceIsNoticedWithinHalfASecond(t *testing.T) {
	for _, kind := range kinds {
		w := newWire(kind, 10_000, 5000)
		w.demand = 40_000
		if w.run(500 * time.Millisecond); w.gauge.Limit() == 0 || w.gauge.Limit() > 20_000 {
			t.Errorf("an interface that %s has a limit of %.0f", kind, w.gauge.Limit())
		}
	}
}

func TestLossesThatAreNotTheEdgesDoingHoldNobodyBack(t *testing.T) {
	for name, c := range map[string]struct {
		kind    string
		foreign float64
		cut     int
	}{
		"another program's drops": {"drops", 0.02, 0},
		"lossy paths":             {"loses", 0.02, 0},
		"a host that is cut off":  {"loses", 0, 1},
	} {
		w := newWire(c.kind, 1e6, 10_000)
		w.foreign, w.cut = c.foreign, c.cut
		w.run(30 * time.Second)
		for _, w.demand = range []float64{10_000, 40_000} {
			w.run(time.Second)
			if offered, _ := w.run(10 * time.Second); offered < 0.98*w.demand {
				t.Errorf("with %s, %.0f of %.0f replies left", name, offered, w.demand)
			}
		}
	}
}

func TestAnotherInterfacesDropsHoldNobodyBack(t *testing.T) {
	for _, demand := range []float64{1100, 3000, 50_000} {
		for _, other := range []Packets{{0, 5}, {0, 30}, {20, 10}, {0, 1000}, {5000, 1000}} {
			w := newWire("drops", 1e6, demand)
			w.others = other
			first, _ := w.run(2 * time.Second)
			if offered, _ := w.run(2 * foreignFor); first < 0.85*demand || offered < 0.999*demand {
				t.Errorf("beside %+v in a tick, %.0f and then %.0f of %.0f replies left", other, first, offered, demand)
			}
			w.capacity, w.demand = 2*demand, 6*demand
			w.run(15 * time.Second)
			if offered, through := w.run(10 * time.Second); offered > 1.05*w.capacity || through < 0.85*w.capacity {
				t.Errorf("beside %+v in a tick, a full interface was offered %.0f of %.0f, and carried %.0f", other, offered, w.capacity, through)
			}
		}
	}
}

func TestABurstOnPathsThatHaveJustTurnedLossyIsSoonLetThrough(t *testing.T) {
	for _, loss := range []float64{0.02, 0.04} {
		w := newWire("loses", 1e6, 50)
		w.foreign, w.demand = loss, 5000
		first, _ := w.run(3 * time.Second)
		if offered, _ := w.run(20 * time.Second); first < 0.8*w.demand || offered < 0.999*w.demand {
			t.Errorf("with a loss of %v, %.0f and then %.0f of %.0f replies left", loss, first, offered, w.demand)
		}
	}
}

// Gateways repeat writes since a link has paused, or since their own paths are lossy. Starved processors delay round trips and answers.
func TestNothingElseMakesLossyPathsPassForAFullInterface(t *testing.T) {
	for name, c := range map[string]struct {
		firstRepeats, repeats, held float64
		delay, within               time.Duration
	}{
		"nothing else":   {0, 0, 0, 0, 3 * time.Second},
		"a delay":        {0, 0, 0, 30 * time.Millisecond, 8 * time.Second},
		"late answers":   {0.3, 0.3, 0.75, 30 * time.Millisecond, 8 * time.Second},
		"a pause":        {0.07, 0.01, 0, 0, 8 * time.Second},
		"lossy gateways": {0.2, 0.2, 0, 0, 8 * time.Second},
	} {
		for seed := range uint64(20) {
			w := newWire("loses", 1e6, 50)
			w.answers = Packets{uint64(float64(w.answers.Passed) / (1 - c.held)), 0} // so that the count does not fall
			w.random, w.segments, w.foreign, w.demand = rand.New(rand.NewPCG(seed, 0)), 1, 0.02, 5000
			w.repeats, w.held, w.foreignDelay = c.firstRepeats, c.held, c.delay
			w.run(2 * time.Second)
			w.repeats = c.repeats
			w.run(c.within - 2*time.Second)
			if offered, _ := w.run(20 * time.Second); offered < 0.99*w.demand {
				t.Errorf("with %s and seed %d, %.0f of %.0f replies left", name, seed, offered, w.demand)
			}
		}
	}
}

func TestAFullInterfaceIsFoundBesideLossyPathsAndGateways(t *testing.T) {
	for _, repeats := range []float64{0, 0.2} {
		w := newWire("loses", 10_000, 50)
		w.foreign, w.repeats, w.demand = 0.02, repeats, 5000
		w.run(20 * time.Second)
		w.demand = 40_000
		w.run(2 * time.Second)
		if offered, through := w.run(time.Minute); offered > 1.1*w.capacity || through < 0.9*w.capacity {
			t.Errorf("with %v of repeats, it was offered %.0f of %.0f, and carried %.0f", repeats, offered, w.capacity, through)
		}
	}
}

func TestAnotherGroupsLostHostsHoldNobodyBack(t *testing.T) {
	w := newWire("loses", 1e6, 3000)
	w.gone = 3
	if offered, _ := w.run(5 * time.Second); offered < 0.999*w.demand {
		t.Errorf("%.0f of %.0f replies left", offered, w.demand)
	}
}

// The edge sends no replies at all.
func TestDialsAreKeptWithinWhatTheInterfaceCarries(t *testing.T) {
	for _, kind := range kinds {
		w := newWire(kind, 8000, 1)
		w.gauge, w.sent, w.demand = w.gauges.dials, 0, 4000
		if w.run(5 * time.Second); w.gauges.DialLimit() != 0 {
			t.Errorf("an interface that %s has a limit of %.0f dials at half its capacity", kind, w.gauges.DialLimit())
		}
		w.demand = 40_000
		w.run(5 * time.Second)
		if offered, through := w.run(10 * time.Second); offered > 1.05*w.capacity || through < 0.75*w.capacity {
			t.Errorf("an interface that %s beyond %.0f was offered %.0f, and carried %.0f", kind, w.capacity, offered, through)
		}
	}
}

func TestLossyPathsLeaveNoDialUnanswered(t *testing.T) {
	for _, loss := range []float64{0.01, 0.02, 0.04} {
		w := newWire("loses", 1e6, 1)
		w.gauge, w.sent, w.foreign, w.demand = w.gauges.dials, 0, loss, 150*packetsPerDial
		if offered, _ := w.run(30 * time.Second); offered < 0.999*w.demand {
			t.Errorf("with a loss of %v, %.0f of 150 dials were answered", loss, offered/packetsPerDial)
		}
	}
}

func TestAPauseInEverySecondHoldsNobodyBack(t *testing.T) {
	for _, kind := range kinds {
		w, sum := newWire(kind, 10_000, 7000), 0.0
		const seconds = 20
		for range seconds {
			w.capacity = 1
			w.run(3 * tickInterval)
			w.capacity = 10_000
			offered, _ := w.run(time.Second)
			sum += offered
		}
		if sum/seconds < 0.97*w.demand {
			t.Errorf("an interface that %s was offered %.0f of %.0f replies", kind, sum/seconds, w.demand)
		}
	}
}

func TestTheRateIsSoonBackAfterAnOutageOfTheNetwork(t *testing.T) {
	for _, kind := range kinds {
		w := newWire(kind, 20_000, 10_000)
		w.capacity = 1
		w.run(2 * time.Second)
		w.capacity = 20_000
		w.run(3 * time.Second)
		if offered, _ := w.run(time.Second); offered < 0.99*w.demand {
			t.Errorf("3 s after an interface that %s came back, it was offered %.0f of %.0f replies", kind, offered, w.demand)
		}
	}
}

func TestAPacerSpreadsABurst(t *testing.T) {
	var p Pacer
	if got := p.Take(0, 0, 5000); got != 5000 {
		t.Errorf("without a limit %d replies left", got)
	}
	total := 0
	for now := time.Second; now < 2*time.Second; now += time.Millisecond {
		got := p.Take(now, 10_000, 5000)
		if total += got; got > 30 {
			t.Fatalf("%d replies left together", got)
		}
	}
	if total < 9950 || total > 10_050 {
		t.Errorf("%d replies left in a second", total)
	}
}
