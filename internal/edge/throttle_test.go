package edge

import (
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (w *world) requireListed(want ...string) {
	w.t.Helper()
	var got []string
	for _, entry := range w.core.Throttled(w.now) {
		got = append(got, entry.Name+" "+string(entry.Cause))
	}
	if strings.Join(got, ", ") != strings.Join(want, ", ") {
		w.t.Fatalf("throttled: %q, want %q", got, want)
	}
}

func TestAnHonestPublisherHasNoSpeedLimit(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.gateway("g")
	// The clock stands still: any rate limit would be hit.
	for range 5000 {
		g.submit(1)
		w.settle()
		g.expect("1:applied")
		g.submit(2)
		g.submit(1) // its answer was lost
		w.settle()
		g.expect("2:applied 1:already_applied")
		g.close()
		w.settle()
		g.redraw()
	}
	w.requireListed()
}

func TestABabblerIsThrottledAloneAndRecovers(t *testing.T) {
	w := newWorld(t, 100, Config{})
	babbler, honest := w.registered("babbler"), w.registered("honest")
	logged, paused := w.primary.Logged, time.Duration(0)
	for range 5000 {
		paused += babbler.submit()
		w.settle()
	}
	if n := w.primary.Logged - logged; n > int(maxDebt/commandCost)+1 || paused == 0 {
		t.Fatalf("%d of 5000 keep-alives were logged, and its connection paused for %v", n, paused)
	}
	if last := babbler.answers()[4999]; last.Result != wire.RetryLater || last.RetryAfter == 0 {
		t.Fatalf("the last answer is %+v", last)
	}
	w.requireListed("babbler babbling")
	honest.submit(1)
	w.settle()
	honest.expect("1:applied")

	w.pass(time.Second)
	babbler.submit(1)
	w.settle()
	babbler.expect("1:applied")
	w.pass(remembered)
	w.requireListed()
}

func TestACrashLoopIsThrottledAcrossConnections(t *testing.T) {
	w := newWorld(t, 100, Config{})
	for range 1000 {
		g := w.gateway("looper")
		g.submit()
		w.pass(time.Millisecond)
		w.core.Closed(w.now, g.conn)
	}
	if w.primary.Logged > 100 {
		t.Fatalf("%d of 1000 registrations were logged", w.primary.Logged)
	}
	w.requireListed("looper crash-looping")
}

func TestOneCredentialCannotFillTheEdge(t *testing.T) {
	w := newWorld(t, 100, Config{})
	greedy := w.registered("greedy")
	big := strings.Repeat("x", wire.MaxPayload)
	for n := range wire.RequestNum(100) {
		greedy.submitWrites(100+n, writeOf("t", big))
	}
	if pending := w.core.Stats(w.now).PendingBytes; pending > maxCredentialBytes+wire.MaxClientFrame {
		t.Fatalf("%d bytes are pending", pending)
	}
}
func TestACloneNeitherSlowsTheOriginalNorFillsTheLog(t *testing.T) {
	w := newWorld(t, 100, Config{})
	original, clone := w.registered("g"), w.gateway("g")
	original.submit(1)
	w.settle()
	original.expect("1:applied")
	logged := w.primary.Logged
	for n := wire.RequestNum(2); n <= 300; n++ {
		clone.redraw()
		clone.submit(1)
		original.submit(n)
		w.pass(time.Millisecond)
		clone.expect("retry_later")
		if answers := original.answers(); len(answers) != 1 || answers[0].Replies[0].Result != wire.Applied {
			t.Fatalf("write %d got %+v", n, answers)
		}
	}
	if n := w.primary.Logged - logged - 299; n > 1 {
		t.Fatalf("%d of the clone's registrations were logged", n)
	}
	w.requireListed("g cloned")
	w.requireIdle()
}

func TestAnMQTTPublisherThatConnectsForEachMessageHasNoSpeedLimit(t *testing.T) {
	var a account
	for i := range 5000 {
		a.connected(time.Hour, MQTTTerms.ConnectionCost)
		if a.joins.excess(time.Hour) > 0 {
			t.Fatalf("it is throttled after %d messages", i)
		}
		a.joins.charge(time.Hour, registrationCost)
		a.refund(&wire.Answer{First: 1, Replies: []wire.Reply{{Result: wire.Applied}}}, MQTTTerms)
	}
}
