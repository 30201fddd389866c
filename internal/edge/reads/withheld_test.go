package reads

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestNoGatewayGetsACommandOfARestoredLogsLastEntries(t *testing.T) {
	for want, request := range map[string]Request{"a=a c=c": {Gateway: true}, "=a =c": {Gateway: true, Plain: true}, "a=a b=b c=c": {}} {
		w := newWorld(t)
		request.After = w.head()
		for _, payload := range []string{"a", "b", "c"} {
			w.command(payload, 0)
		}
		for i := range w.cluster.Replicas {
			w.cluster.Replicas[i].Withheld.Uncertain[0] = wire.RestoredTail{Shared: request.After + 1, End: request.After + 2}
		}
		w.pass(tick)
		l := w.listen(request)
		if w.pass(5 * tick); l.String() != want || l.answers[0].Released != request.Gateway {
			t.Errorf("got %q, want %q; that it was told of a loss is %t", l, want, l.answers[0].Released)
		}
		if wentBack := l.answers[0].WentBack; (wentBack == request.After+2) != request.Gateway {
			t.Errorf("for %q, the door is told that commands through %d may be withheld", want, wentBack)
		}
	}
}

func TestNoGatewayPassesARestoredLogsLastEntriesBeforeTheDecision(t *testing.T) {
	w := newWorld(t)
	after := w.head()
	w.command("last", 0)
	for i := range w.cluster.Replicas {
		w.cluster.Replicas[i].Withheld = wire.Withheld{Undecided: after + 1, Uncertain: wire.Tails{{Shared: after, End: after + 1}}}
	}
	w.pass(tick)
	l := w.listen(Request{Gateway: true, Fetch: wire.Fetch{After: after}})
	w.pass(5 * tick)
	if a := l.answers[0]; a.Result != wire.RetryLater || a.Through != after {
		t.Errorf("the answer is %v through %d, and the undecided command is %d", a.Result, a.Through, after+1)
	}
}
