package edge

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestWriteLargerThanTheGrantIsNotTurnedAwayForLong(t *testing.T) {
	w := newWorld(t, 100, Config{Grant: 128, MaxPendingBytes: 4096})
	first, second := w.registered("first"), w.registered("second")
	large := writeOf("t", string(make([]byte, 100_000)))
	first.submitWrites(1, large)
	second.submitWrites(1, large)
	answers := second.answers()
	if len(answers) != 1 {
		t.Fatalf("got %d answers, want one refusal", len(answers))
	}
	if hint := time.Duration(answers[0].RetryAfter) * time.Millisecond; hint == 0 || hint > 2*overloadHint {
		t.Errorf("it was told to wait for %v", hint)
	}
}

// stalledEdge returns a full edge whose commits have been slow, and a write that does not fit.
func stalledEdge(t *testing.T, gateways int) (*world, []*client, wire.Write) {
	w := newWorld(t, 100, Config{Grant: 128, MaxPendingBytes: 4096})
	first, others := w.registered("first"), make([]*client, gateways)
	for i := range others {
		others[i] = w.registered(fmt.Sprint("other", i))
	}
	for request := range wire.RequestNum(8) {
		first.submit(1 + request)
		batches := w.take()
		w.now += time.Second
		for _, batch := range batches {
			w.fromReplica(w.leader(), w.commit(batch))
		}
		w.announce()
	}
	large := writeOf("t", string(make([]byte, 100_000)))
	first.submitWrites(9, large)
	return w, others, large
}

// refusedFor submits a write, and returns the wait that its refusal names.
func refusedFor(t *testing.T, g *client, request wire.RequestNum, write wire.Write) time.Duration {
	t.Helper()
	g.submitWrites(request, write)
	answers := g.answers()
	if len(answers) != 1 || answers[0].Result != wire.RetryLater {
		t.Fatalf("got %+v, want one refusal", answers)
	}
	return time.Duration(answers[0].RetryAfter) * time.Millisecond
}

func TestRepeatsThatAreRefusedLengthenNobodysWait(t *testing.T) {
	for name, repeat := range map[string]func(*client, wire.Write){
		"a write":      func(g *client, write wire.Write) { g.submitWrites(1, write) },
		"a window":     func(g *client, write wire.Write) { g.submitWrites(1, write); g.submitWrites(2, write) },
		"a keep-alive": func(g *client, _ wire.Write) { g.submitWrites(0) },
	} {
		t.Run(name, func(t *testing.T) {
			w, gateways, large := stalledEdge(t, 2)
			for range 30 {
				repeat(gateways[0], large)
				w.now += 10 * time.Millisecond
			}
			if hint := refusedFor(t, gateways[1], 1, large); hint > 3*time.Second {
				t.Errorf("with one gateway ahead of it, it was told to wait for %v", hint)
			}
		})
	}
}

func TestEachWriteOfARefusedWindowIsAllowedFor(t *testing.T) {
	_, gateways, large := stalledEdge(t, 2)
	one := refusedFor(t, gateways[0], 1, large)
	for request := range wire.RequestNum(4) {
		refusedFor(t, gateways[0], 2+request, large)
	}
	if hint := refusedFor(t, gateways[1], 1, large); hint < 5*one {
		t.Errorf("a write takes %v, and behind five it was told to wait for %v", one, hint)
	}
}

func TestRefusalsDuringAStallDoNotKeepAGatewayAwayLongAfterIt(t *testing.T) {
	w, gateways, large := stalledEdge(t, 30)
	var hint time.Duration
	for _, g := range gateways {
		hint = refusedFor(t, g, 1, large)
	}
	w.settle() // the stall is over
	w.requireIdle()
	if last := gateways[len(gateways)-1]; hint > 10*time.Second && len(last.answers()) == 0 {
		t.Errorf("the edge is idle, and a gateway still has to wait for %v", hint)
	}
}
