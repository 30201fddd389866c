package mqttconn

import (
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestRecordsAndAcknowledgementsPassOnlyWhileTheConnectionHasItsSession(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.manual = true
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.expect("")
	r.commit()
	r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.deliver(wire.Delivery{Result: wire.OK}, "own/b")
	r.answer(&wire.Answer{Result: wire.SessionEnded})
	r.expect("publish own/a, disconnect (8e)")
	r.expectNoAdvance("the connection has been replaced")
}

func TestACheckGoesPastACommandThatAFullDiskPutsOff(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.manual = true
	r.send(r.message(1, 1))
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 100})
	r.commit()
	r.expect("publish own/a")
}

func TestAnIdleConnectionShowsThatItsSessionIsInUse(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.manual, r.now = true, r.last.Wake
	if r.poll(); r.submit == nil {
		t.Fatalf("it has said nothing by %v", r.now)
	}
}

func TestAConnectionWhoseSessionGaveWayStoresItsMessagesAtQoS0Once(t *testing.T) {
	for ran, want := range map[bool]int{false: 2, true: 1} {
		r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
		r.send(r.message(0, 0))
		r.send(r.message(2, 1), r.message(0, 0))
		ended := &wire.Answer{Result: wire.SessionEnded}
		if ran {
			ended.Replies = []wire.Reply{{Result: wire.Replayed}}
		}
		r.answer(ended)
		r.grant(wire.MQTTSession{})
		if _, writes := r.commit(); writes != want {
			t.Errorf("%d are stored, not %d", writes, want)
		}
		r.expect("disconnect (8e)")
		r.send(r.message(0, 0), mqttclient.Goodbye) // before it has read that
		if _, writes := r.commit(); writes != 1 {
			t.Error("the message that crossed the DISCONNECT is lost")
		}
		if part, _ := r.commit(); !part.Ends || !r.last.Done {
			t.Errorf("its new session stays: %+v", part)
		}
	}
}

func TestMessagesThatAreDroppedAreNoted(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.send(r.message(0, 0), mqttclient.Goodbye)
	r.now = r.last.Wake
	r.poll()
	if !r.last.Done || !slices.ContainsFunc(r.notes, func(n Note) bool { return n.Loss }) {
		t.Errorf("it ends with %+v", r.last)
	}
}

func TestASessionReadsThoughAFullDiskCannotMakeItsPosition(t *testing.T) {
	r := inheritingRig(t, 0)
	r.sub.resume([]wire.MQTTSubscription{{Filter: "own/#", Options: 1}})
	r.poll()
	r.positioned(wire.PositionOpen, 10)
	if len(r.fetches) > 0 {
		t.Fatal("it reads from the shared position, though its own may be lower")
	}
	r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: wire.NotFound})
	if r.poll(); len(r.fetches) != 1 || r.fetches[0].After != 10 {
		t.Errorf("its reads are %+v", r.fetches)
	}
}
