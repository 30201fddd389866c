package gateway

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
)

// The timers that docs/reference/protocol.md gives.
const (
	minSlack    = 150 * time.Millisecond
	minPatience = 5 * time.Second
	dialTimeout = 10 * time.Second
	idlePing    = 30 * time.Second
)

func (d *device) writeInTurn(n int, gap time.Duration) {
	for _, p := range numbered("w", n) {
		d.write(p)
		d.run(gap)
	}
}

func TestTimersSuitTheLink(t *testing.T) {
	for _, rtt := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, 10 * time.Second} {
		w := newWorld(t, 1, nil)
		d := w.device("gw", rtt)
		w.run(10*rtt + time.Second)
		d.writeInTurn(20, rtt+time.Millisecond)
		d.wantOutcomes(times(20, Acknowledged)...)
		if s := d.core.Stats(); s.Retransmits != 0 || s.Connects != 1 {
			t.Errorf("at %v: %+v, want no repeat and one connection", rtt, s)
		}

		d.out.loss = 1
		d.write("lost once")
		d.out.loss = 0
		w.run(3*rtt + 2*minSlack)
		d.wantOutcomes(times(21, Acknowledged)...)
	}
}

func TestTimersFollowALinkThatSlowsAndRecovers(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.device("gw", time.Millisecond)
	d.writeInTurn(5, time.Second)
	d.rttMin, d.rttMax = 10*time.Second, 10*time.Second
	d.write("slow")
	w.run(2 * time.Minute)
	before := d.core.Stats()
	d.writeInTurn(5, 11*time.Second)
	if after := d.core.Stats(); after.Retransmits != before.Retransmits || after.Connects != before.Connects {
		t.Errorf("still repeating or redialling: %+v, then %+v", before, after)
	}

	d.rttMin, d.rttMax = time.Millisecond, time.Millisecond
	d.writeInTurn(60, time.Second)
	if timeout := d.core.route.RepeatAt(0); timeout > 2*minSlack {
		t.Errorf("the timeout is still %v", timeout)
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.deadConn = d.conn
	d.write("1")
	w.run(minPatience + time.Second)
	d.wantOutcomes(Acknowledged)

	d.deadConn = d.conn
	w.run(idlePing + minPatience + time.Second)
	if d.conn == d.deadConn || !d.core.Connected() {
		t.Error("an idle dead connection was not replaced")
	}
}

func TestSlowClusterDoesNotCostTheConnection(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.dropSubmits = true
	d.write("1")
	w.run(29 * time.Second)
	if d.dials != 1 {
		t.Errorf("%d dials while the edge answered pings", d.dials)
	}
	w.run(32 * time.Second)
	if d.dials != 2 {
		t.Errorf("%d dials, want a second once the edge had been of no use for long", d.dials)
	}
}

func TestRedialsBackOffUntilTheLinkIsUp(t *testing.T) {
	w := newWorld(t, 1, nil)
	c, err := New(Config{Window: 1, Edges: 1, Random: w.random.Uint64}, State{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	dials := 0
	for ; w.now < time.Minute; w.now = c.Deadline() {
		if action, _ := c.Link(w.now); action != route.Dial {
			t.Fatal("no dial at the deadline")
		}
		dials++
		c.Disconnected(w.now, 0)
	}
	if dials < 12 || dials > 35 {
		t.Errorf("%d dials in a minute", dials)
	}
	c.LinkUp(time.Minute)
	if action, _ := c.Link(time.Minute); action != route.Dial {
		t.Error("no dial when the link came up")
	}
}

func TestLostGreetingCostsLessThanASecond(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.device("gw", 20*time.Millisecond)
	d.in.loss = 1
	d.write("1")
	w.run(100 * time.Millisecond)
	d.in.loss = 0
	w.run(900 * time.Millisecond)
	d.wantOutcomes(Acknowledged)
}

// loseGreetings lets the next count dials open, and drops their greetings.
func (d *device) loseGreetings(count int) {
	d.in.loss = 1
	for last := d.dials + count; d.dials <= last; {
		d.run(10 * time.Millisecond)
	}
	d.in.loss = 0
}

func TestLostGreetingsDoNotMultiplyTheWait(t *testing.T) {
	for _, rtt := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		w := newWorld(t, 1, nil)
		d := w.device("gw", rtt)
		d.loseGreetings(3)
		// Each costs the dial, as long again, and a little more.
		if limit := 4*5*rtt + 8*time.Second; w.now > limit {
			t.Errorf("at %v four lost greetings took %v, want at most %v", rtt, w.now, limit)
		}
		d.write("1")
		w.run(5 * rtt)
		d.wantOutcomes(Acknowledged)
	}
}

func TestLostGreetingsDoNotLengthenOtherWaits(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.device("gw", 20*time.Millisecond)
	d.loseGreetings(3)
	w.run(time.Second)
	d.deadConn, d.edgeDelay = d.conn, time.Hour
	d.write("1")
	w.run(minPatience + 3*time.Second)
	d.edgeDelay = 0
	w.run(dialTimeout + 2*time.Second)
	d.wantOutcomes(Acknowledged)
}

func TestOverloadedEdgeIsNotTakenForASlowLink(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.reboot()
	d.edgeDelay = 15 * time.Second
	d.linkUp()
	for !d.core.Connected() {
		w.run(10 * time.Millisecond)
	}
	d.out.loss = 1
	d.write("lost once")
	d.out.loss = 0
	w.run(time.Second)
	d.wantOutcomes(Acknowledged)
}

func TestSuspensionIsNotTakenForARoundTrip(t *testing.T) {
	w := newWorld(t, 1, nil)
	d := w.connected("gw")
	d.in.loss = 1
	d.write("1")
	w.run(instant)
	w.now, w.events, d.in.loss = w.now+time.Hour, nil, 0
	if err := d.core.Receive(w.now, 0, w.cluster.Handle(w.now, "gw", d.sent[0])); err != nil {
		t.Fatal(err)
	}
	d.out.loss = 1
	d.write("2")
	d.out.loss = 0
	w.run(time.Second)
	d.wantOutcomes(Acknowledged, Acknowledged)
}

// To its gateway, a handshake that spans a suspension seems to be on a slow link.
func TestASlowHandshakeAloneDoesNotDelayRepeatsForLong(t *testing.T) {
	for _, tickets := range []bool{false, true} {
		w := newWorld(t, 1, nil)
		w.tickets = tickets
		d := w.device("gw", 20*time.Millisecond)
		w.edges[0].delay = 3 * time.Second
		d.linkUp()
		w.run(7 * time.Second) // the greeting is on its way
		w.edges[0].delay = 0
		for !d.core.Connected() {
			w.run(10 * time.Millisecond)
		}
		w.run(100 * time.Millisecond)
		d.out.loss = 1
		d.write("lost once")
		d.out.loss = 0
		w.run(3500 * time.Millisecond)
		d.wantOutcomes(Acknowledged)
	}
}
