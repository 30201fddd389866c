package mqttconn

import (
	"fmt"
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

func TestEachCopyOfARecordIsRepeatedUnderItsOwnID(t *testing.T) {
	resume := func(first wire.Commit, outgoing []wire.MQTTOutgoing) *rig {
		r := newRig(t, mqtt.V5)
		r.config.Gateway = false
		r.send(r.Connect("c", true, 0))
		r.grant(wire.MQTTSession{Present: true, Outgoing: outgoing, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 2, ID: 1}, {Filter: "own/a", Options: 2, ID: 2}}})
		for i, commit := range []wire.Commit{first, 10} {
			r.Positioned(r.now, &wire.Positioned{ID: r.positions[i].ID, Result: wire.OK, Commit: commit, Made: 3})
		}
		r.poll()
		r.deliverTo(2, wire.Delivery{}, record(11, "own/a"))
		return r
	}
	if storyFormat < wire.Format5 {
		t.Skip("delivery at QoS 2 needs format 5")
	}
	r := resume(10, nil)
	r.commit()
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	if r.submit == nil {
		t.Fatal("no id is stored for the second copy")
	}
	stored, _ := r.commit()
	narrow, wide := r.got[1].ID, r.got[2].ID

	r = resume(11, stored.Outgoing) // the wide filter's copy had its PUBREC
	got := r.got
	if r.expect(fmt.Sprintf("connack, pubrel %d, publish own/a", wide)); got[2].ID != narrow || narrow == wide {
		t.Errorf("the copies had the ids %d and %d, and the first is repeated as %d", narrow, wide, got[2].ID)
	}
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
