package edge

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"corvale.example/harrowgate/internal/proto/wire"
)

var visitTerms = &Terms{Pipelined: true, Hold: StreamTerms.Hold, Patience: StreamTerms.Patience, GatewayConns: 8}

// visitor returns a gateway that visits for each request.
func (w *world) visitor(name string) *client {
	return w.visitorAs(Identity{Name: name, Role: Gateway, Speaks: wire.Format2})
}

func (w *world) visitorAs(identity Identity) *client {
	c := &client{w: w, visits: &identity}
	c.asker = c
	c.redraw()
	return c
}

func TestAnEdgeKeepsOnlyATraceOfAGatewayThatHasItsAnswer(t *testing.T) {
	w := newWorld(t, 10_000, Config{})
	for i := range 3000 {
		g := w.visitor(fmt.Sprint("g", i))
		g.submit(1)
		w.settle()
		g.expect("1:applied")
	}
	c := w.core
	if v := &c.commands.visits; c.credentials.count+c.timers.Len()+v.open != 0 || len(v.credentials) != 1 || len(v.conns) != 1 {
		t.Errorf("it has %d credentials and %d visits, and %d and %d to spare", c.credentials.count, v.open, len(v.credentials), len(v.conns))
	}
	if n := c.Stats(w.now).Connections; n != 3000 {
		t.Errorf("it counts %d gateways", n)
	}
	if w.pass(3 * traceLife); c.Stats(w.now).Connections != 0 {
		t.Errorf("much later it counts %d", c.Stats(w.now).Connections)
	}
}

func TestTracesAreBoundedAndKeepTheBusyGateways(t *testing.T) {
	var ts traces
	busy := &credential{key: wire.KeyOf("busy"), flow: flow{habit: habit{bytes: 1e5, pace: 2}}}
	ts.leave(0, busy)
	for i := range 4 * maxTracePairs {
		ts.leave(0, &credential{key: wire.KeyOf(fmt.Sprint(i)), flow: flow{habit: habit{bytes: 300}}})
	}
	again := &credential{key: busy.key}
	if ts.recall(time.Second, again); again.flow.habit.pace != 2 || len(ts.pairs)*int(unsafe.Sizeof(ts.pairs[0])) > 16<<20 {
		t.Errorf("it has %d pairs, and recalls %+v", len(ts.pairs), again.flow.habit)
	}
}

func TestAnEarlyWriteIsHeldThoughTheVisitBeforeItHasEnded(t *testing.T) {
	for _, registered := range []bool{false, true} {
		w := newWorld(t, 100, Config{})
		g, want := w.visitor("g"), "1:applied 2:applied 3:applied"
		g.submit(1)
		if w.settle(); registered {
			g.expect("1:applied")
			want = "2:applied 3:applied"
		}
		if w.core.credentials.count != 0 {
			t.Fatal("the visit goes on")
		}
		g.submit(3)
		w.settle()
		g.submit(2)
		w.settle()
		g.expect(want)
		w.requireIdle()
	}
}

func TestAVisitorThatBabblesIsThrottled(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.visitor("g")
	for range 2000 {
		g.submit(1)
		w.pass(time.Millisecond)
		g.answers()
	}
	if list := w.core.Throttled(w.now); len(list) != 1 || list[0].Cause != Babbling || w.primary.Logged > 1200 {
		t.Errorf("%d of its requests were logged, and the list is %+v", w.primary.Logged, list)
	}
	if w.pass(2 * remembered); w.core.credentials.count != 0 {
		t.Error("it is never forgotten")
	}
}

func TestAVisitorKeepsItsPlaceForALease(t *testing.T) {
	w := newWorld(t, 1, Config{})
	holder, first, second := w.registered("holder"), w.visitor("first"), w.visitor("second")
	first.submit(1)
	w.pass(2 * time.Second)
	second.submit(1)
	w.pass(time.Second)
	first.answers()
	holder.close()
	w.pass(time.Second)
	first.expect("1:applied")
}

func TestAConnectionThatHasEndedTouchesNoLaterVisit(t *testing.T) {
	w := newWorld(t, 100, Config{})
	ended := w.gateway("g")
	w.core.Closed(w.now, ended.conn)
	w.visitor("g").submit(1)
	w.pass(time.Second)
	other := w.visitor("other")
	if other.submit(1); other.conn.credential == ended.conn.credential {
		t.Error("another gateway has the credential that a door may still charge")
	}
}

func TestTheRestOfAWindowKeepsItsTurnThoughItsVisitHasEnded(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 1})
	answerOne := func() { w.fromReplica(0, w.commit(w.take()[0])) }
	g := w.visitor("g")
	g.submit(1)
	for i := range 10 {
		w.visitor(fmt.Sprint("g", i)).submit(1)
	}
	if answerOne(); w.core.credentials.find(wire.KeyOf("g")) != nil {
		t.Fatal("the visit goes on")
	}
	w.now += turnTime / 2
	g.submit(2)
	answerOne()
	answerOne()
	g.expect("1:applied 2:applied")
}
