package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func (w *world) fleetCommand(id string, life time.Duration) {
	w.command(id, life)
	w.log[len(w.log)-1].Headers = wire.Headers(nil).Add([]byte(wire.CommandHeader), []byte(id))
	w.log[len(w.log)-1].Session = wire.SessionID(w.head())
}

// awaitPermits writes three fleet commands, of which the second expires in a second, and has a gateway ask for them.
func awaitPermits(t *testing.T, request Request) (*world, *listener) {
	w := newWorld(t)
	request.After, request.Gateway = w.head(), true
	for i, id := range []string{"a", "b", "c"} {
		w.fleetCommand(id, time.Duration(i%2)*time.Second)
	}
	l := w.listen(request)
	if w.pass(5 * tick); len(l.answers) > 0 || w.handOver.Len() != 3 {
		t.Fatalf("without permits the gateway got %q, and the edge asks for %d", l, w.handOver.Len())
	}
	return w, l
}

func permitting(clock uint64, first wire.Permit) *wire.FleetAnswer {
	return &wire.FleetAnswer{Result: wire.OK, Clock: clock, Data: []byte{byte(first), byte(wire.PermitGranted), byte(wire.PermitGranted)}}
}

func TestAGatewayGetsOnlyThePayloadsThatTheLogPermits(t *testing.T) {
	for want, request := range map[string]Request{"a=(expired) b=b c=c": {}, "b=b c=c": {NoNotices: true}, "=b =c": {Plain: true}} {
		w, l := awaitPermits(t, request)
		if w.core.Permitted(w.now, permitting(w.clock(), wire.PermitWithdrawn)); l.String() != want {
			t.Errorf("got %q, want %q", l, want)
		}
	}
}

func TestACommandExpiresWhileItsPermitIsOnItsWay(t *testing.T) {
	w, l := awaitPermits(t, Request{})
	answer := permitting(w.clock(), wire.PermitGranted)
	w.pass(time.Second)
	w.core.Permitted(w.now, answer)
	if w.pass(tick); len(l.answers) > 0 || w.handOver.At(0).Unsure || !w.handOver.At(1).Unsure {
		t.Fatalf("the gateway got %q before the log was told of the notice", l)
	}
	if w.core.Permitted(w.now, permitting(w.clock(), wire.PermitGranted)); l.String() != "a=a b=(expired) c=c" {
		t.Errorf("got %q", l)
	}
}

func TestAGatewayIsToldToRetryIfNoPermitComes(t *testing.T) {
	w, l := awaitPermits(t, Request{})
	w.pass(longestJudging)
	w.core.Permitted(w.now, permitting(w.clock(), wire.PermitGranted))
	if len(l.answers) != 1 || l.answers[0].Result != wire.RetryLater || l.String() != "" {
		t.Errorf("got %d answers with %q", len(l.answers), l)
	}
}

func TestTheLogIsToldOfACommandThatMayNotFitItsClient(t *testing.T) {
	for limit, want := range map[int]bool{0: false, 30: true, 300: false} {
		if w, _ := awaitPermits(t, Request{MaxPacket: limit}); w.handOver.At(0).Unsure != want {
			t.Errorf("with packets of up to %d bytes the edge asks for %+v", limit, w.handOver.At(0))
		}
	}
}

func TestASlowPermitIsUsedUnlessItWouldEndACommandMuchTooEarly(t *testing.T) {
	for life, want := range map[time.Duration]string{time.Minute: "a=a", 9 * time.Second: ""} {
		w := newWorld(t)
		w.cluster.AnswerWait = 10 * time.Second
		request := Request{Gateway: true}
		request.After = w.head()
		w.fleetCommand("a", life)
		l := w.listen(request)
		w.pass(6 * time.Second)
		w.core.Permitted(w.now, &wire.FleetAnswer{Result: wire.OK, Clock: w.clock(), Data: []byte{byte(wire.PermitGranted)}})
		if len(l.answers) != 1 || l.String() != want || (l.answers[0].Result == wire.RetryLater) != (want == "") {
			t.Errorf("with a life of %v the gateway got %d answers with %q", life, len(l.answers), l)
		}
	}
}

func TestACommandThatMatchesNoFilterIsNeitherPermittedNorHandedOver(t *testing.T) {
	for filter, want := range map[string]int{"commands/+": 1, "commands/+/config": 0} {
		w := newWorld(t)
		request := Request{Gateway: true}
		request.After, request.Filter = w.head(), []byte(filter)
		w.fleetCommand("a", 0)
		l := w.listen(request)
		if w.pass(5 * tick); w.handOver.Len() != want || l.String() != "" {
			t.Errorf("under %s the edge asks for %d permits, and the gateway gets %q without any", filter, w.handOver.Len(), l)
		}
	}
}
