package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

// backlogged returns an edge whose bulk window is full, so that any backlog waits, and the batch that fills it.
func backlogged(t *testing.T, config Config) (*world, wire.Batch) {
	config.BulkBytes = 1
	w := newWorld(t, 100, config)
	w.registered("ahead").submitWrites(1, writeOf("t", strings.Repeat("x", 2*DefaultLightBytes)))
	return w, w.take()[0]
}

func (w *world) current(name string) *client {
	return w.open(Identity{Name: name, Role: Gateway, Speaks: wire.Format2}, StreamTerms)
}

func TestTheRestOfAWindowFollowsItsRegistration(t *testing.T) {
	w, _ := backlogged(t, Config{})
	g, write := w.current("g"), writeOf("t", strings.Repeat("x", 1000))
	for n := range wire.RequestNum(4) { // twice its allowance
		g.submitWrites(1+n, write)
		w.now += turnTime / 4
	}
	g.submitWrites(5, write) // too late
	w.settle()
	if g.expect("1:applied 2:applied 3:applied 4:applied"); w.core.commands.backlog.flows.Len() != 1 {
		t.Error("the turn did not end")
	}
}

func TestWritesThatWaitAreNotLoggedOnceTheirSessionIsOver(t *testing.T) {
	w := newWorld(t, 100, Config{BulkBytes: 1, LightBytes: 1})
	g := w.current("g")
	g.submit()
	w.settle()
	g.expect("registered")
	g.close()
	w.settle()
	g.submit(1)
	g.submit(2)
	g.submit(3)
	logged := w.primary.Logged
	w.settle()
	if g.expect("session_ended"); w.primary.Logged != logged+1 {
		t.Errorf("%d were logged", w.primary.Logged-logged)
	}
	w.requireIdle()
}

func TestALateRepeatDoesNotJoinTheNextSessionsWait(t *testing.T) {
	w := newWorld(t, 100, Config{BulkBytes: 1, LightBytes: 1})
	g := w.current("g")
	g.submit(1)
	w.settle()
	g.expect("1:applied")
	old := *g
	w.gateway("ahead").submit(1)
	g.redraw()
	g.submit(1)
	waiting := w.core.commands.backlog.bytes
	if old.submit(1); waiting == 0 || w.core.commands.backlog.bytes != waiting {
		t.Fatalf("%d bytes waited, and then %d", waiting, w.core.commands.backlog.bytes)
	}
	w.settle()
	g.frames = nil
	old.submit(1) // by itself it is answered
	w.settle()
	if len(g.frames) != 1 {
		t.Errorf("it got %d answers", len(g.frames))
	}
}

func TestAWriteThatIsHeldGoesWithTheOneThatIsTurnedAway(t *testing.T) {
	w := newWorld(t, 100, Config{MaxPendingBytes: 80_000})
	g, other := w.registered("g"), w.registered("other")
	g.submit(2)
	other.submitWrites(1, writeOf("t", strings.Repeat("x", 80_000)))
	g.submit(1)
	g.expect("retry_later")
	w.pass(time.Second)
	g.expect("")
	w.requireIdle()
}

func TestLightGatewaysJoinTheBacklogsOnlyWhileTheyAreACrowd(t *testing.T) {
	p := newSlowPrimary(t, Config{MaxPendingBytes: 1 << 20, BulkBytes: 50_000})
	laneOfANewcomer := func() uplink.Class {
		p.core.Tick(p.now)
		g := p.gateway(fmt.Sprint("newcomer-", p.nonces))
		g.submit(1)
		return g.conn.credential.flow.class
	}
	var crowd []*client
	for i := range 1200 {
		crowd = append(crowd, p.registered(fmt.Sprint("g", i)))
	}
	p.now += time.Second
	for i, g := range crowd {
		if i == len(crowd)/4 && laneOfANewcomer() != uplink.LightClass {
			t.Fatal("a short queue was taken for a crowd")
		}
		g.submitWrites(1, writeOf("t", strings.Repeat("x", 400)))
	}
	if laneOfANewcomer() != uplink.BulkClass {
		t.Fatal("the light queue went on growing")
	}
	uploaders := p.uploaders(4, 10_000, 16) // whose backlog outlasts the crowd
	for end := p.now + 2*crowdRound; p.now < end; p.core.Tick(p.now) {
		p.step(uploaders...)
		p.now += time.Millisecond
	}
	if p.core.commands.backlog.bytes == 0 || laneOfANewcomer() != uplink.LightClass {
		t.Fatalf("light gateways still wait with %d bytes of backlog", p.core.commands.backlog.bytes)
	}
}
