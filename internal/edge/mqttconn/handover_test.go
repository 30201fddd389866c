package mqttconn

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (r *rig) awaitSubmit() (part wire.MQTTCommand) {
	r.t.Helper()
	for r.submit == nil {
		r.now = r.last.Wake
		r.poll()
	}
	if err := part.Decode(r.submit); err != nil {
		r.t.Fatal(err)
	}
	return part
}

func TestAConnectWaitsForAConnectionThatIsStoring(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.waits = true
	r.send(r.Connect("c", true, 1))
	if r.awaitSubmit(); r.now != holdPatience {
		t.Errorf("it went on at %v", r.now)
	}
	r.grant(wire.MQTTSession{})
	r.expect("connack") // its keep-alive begins only now
}

func TestAConnectTakesTheSessionOnlyOnceTheEarlierConnectionIsSilent(t *testing.T) {
	const storesFor = 10 * time.Second
	for unconfirmed, patience := range map[bool]time.Duration{false: silentPatience, true: longPatience} {
		r := newRig(t, mqtt.V5)
		r.manual = true
		r.send(r.Connect("c", true, 0))
		for r.awaitSubmit().Defers {
			r.answer(&wire.Answer{Result: wire.Conflict, Next: wire.RequestNum(min(r.now, storesFor)), MQTT: (&wire.MQTTSession{Unconfirmed: unconfirmed}).Append(nil)})
		}
		if r.now < storesFor+patience || r.now > storesFor+patience+2*mostPause {
			t.Errorf("it went on at %v", r.now)
		}
	}
}

func TestAConnectionWhoseSessionIsWantedStoresItsMessagesAtQoS0AndLeaves(t *testing.T) {
	r := inheritingRig(t, 0)
	r.send(r.message(1, 1))
	r.send(r.message(0, 0))
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Applied}}, MQTT: (&wire.MQTTSession{Wanted: true}).Append(nil)})
	if part, writes := r.commit(); writes != 1 || !part.Unconfirmed {
		t.Errorf("the command is %+v, with %d writes", part, writes)
	}
	if r.expect("puback 1, disconnect (8e)"); r.awaitSubmit().Expiry == 0 {
		t.Error("it has no last word")
	}
}

func TestMessagesThatALaterConnectionHasOvertakenAreDroppedAndNoted(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.send(r.message(0, 0))
	r.answer(&wire.Answer{Result: wire.SessionEnded})
	if part := r.awaitSubmit(); part.Client != r.Client() || r.submit.Since != 0 {
		t.Fatalf("it could get a session beside the later connection's: %+v", r.submit)
	}
	r.answer(&wire.Answer{Result: wire.Stale})
	if !r.last.Done || !slices.ContainsFunc(r.notes, func(n Note) bool { return n.Loss }) {
		t.Errorf("it ends with %+v", r.last)
	}
}
