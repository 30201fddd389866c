package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// exactRig resumes a consumer's subscription at QoS 2, whose position is 10.
func exactRig(t *testing.T, outgoing ...wire.MQTTOutgoing) *rig {
	if storyFormat < wire.Format5 {
		t.Skip("delivery at QoS 2 needs format 5")
	}
	r := newRig(t, mqtt.V5)
	r.config.Gateway = false
	r.send(r.Connect("c", true, 0))
	r.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 2}}, Outgoing: outgoing})
	r.expect("connack")
	r.positioned(wire.PositionOpen, 10)
	return r
}

func TestAtQoS2ThePublishWaitsForItsIDAndThePubRelForThePosition(t *testing.T) {
	r := exactRig(t)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
	r.expect("")
	part, _ := r.commit()
	if first := r.got[0]; len(part.Outgoing) != 2 || first.ID != part.Outgoing[0].ID || first.QoS != 2 {
		t.Fatalf("it stores %+v, and sends %+v", part.Outgoing, first)
	}
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.expect("publish own/a, publish own/b")
	r.positioned(wire.PositionAdvance, 11)
	r.expect("pubrel 12")
}

func TestAResumedSessionFinishesItsDeliveriesUnderTheirIDs(t *testing.T) {
	passed, gone, repeated := wire.MQTTOutgoing{ID: 700, Commit: 10}, wire.MQTTOutgoing{ID: 701, Commit: 11}, wire.MQTTOutgoing{ID: 702, Commit: 12}
	r := exactRig(t, passed, gone, repeated)
	r.expect("pubrel 700")
	r.deliverTo(1, wire.Delivery{}, record(12, "own/a"))
	if r.got[1].ID != repeated.ID {
		t.Errorf("the repeat is %+v", r.got[1])
	}
	r.expect("pubrel 701, publish own/a")
}

func TestRecordsGoAtQoS1WhileTheClusterHasNoRoomForTheirIDs(t *testing.T) {
	r := exactRig(t)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
	r.expect("")
	r.now += idPatience
	if r.poll(); len(r.got) != 1 || r.got[0].QoS != 1 {
		t.Errorf("the client got %+v", r.got)
	}
}
