package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (w *world) current(name string) *client {
	return w.open(Identity{Name: name, Role: Gateway, Speaks: wire.Format2}, StreamTerms)
}

func TestTheRestOfAWindowFollowsItsRegistration(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 1})
	g, write := w.current("g"), writeOf("t", strings.Repeat("x", 1000))
	g.submitWrites(1, write)
	for i := range 10 {
		w.current(fmt.Sprint("g", i)).submit(1)
	}
	for n := range wire.RequestNum(3) {
		w.now += 25 * time.Millisecond
		g.submitWrites(2+n, write)
	}
	answerOne := func() { w.fromReplica(0, w.commit(w.take()[0])) }
	answerOne()
	answerOne()
	g.expect("1:applied 2:applied 3:applied 4:applied")
	w.now += 25 * time.Millisecond
	g.submitWrites(5, write) // too late
	answerOne()
	answerOne()
	g.expect("")
	w.settle()
	g.expect("5:applied")
}

func TestWritesThatWaitAreNotLoggedOnceTheirSessionIsOver(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 1})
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
	w := newWorld(t, 100, Config{Grant: 1})
	g := w.current("g")
	g.submit(1)
	w.settle()
	g.expect("1:applied")
	old := *g
	w.gateway("ahead").submit(1)
	g.redraw()
	g.submit(1)
	waiting := w.core.commands.queue.bytes
	if old.submit(1); waiting == 0 || w.core.commands.queue.bytes != waiting {
		t.Fatalf("%d bytes waited, and then %d", waiting, w.core.commands.queue.bytes)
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
