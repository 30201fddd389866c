package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAfterASalvageAPublisherIsSentAwayOnlyOnceItsMessagesAreFinished(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.config.Reads = true
	r.send(r.Connect("c", true, 0))
	if r.grant(wire.MQTTSession{Present: true, Doubted: true, Publishes: true, Finishing: true}); !r.got[0].Present {
		t.Error("the client is told to drop its messages")
	}
	r.send(r.message(2, 1))
	r.commit()
	r.now += 2 * repeatPatience
	r.poll()
	r.send(r.Ack(nil, mqtt.PubRel, 1))
	r.commit()
	r.expect("connack, pubrec 1, pubcomp 1")
	if r.hungUp {
		t.Fatal("the client could return before the cluster knows that it has finished")
	}
	if part, _ := r.commit(); !part.Reopens {
		t.Errorf("the cluster is told %+v", part)
	}
	r.expectClosed(mqtt.Unavailable)
}

func TestAClientThatHasLostARightIsSentAwayOnceItsDeliveriesAreFinished(t *testing.T) {
	connect := func(found wire.MQTTSession) *rig {
		r := newRig(t, mqtt.V5)
		r.send(r.Connect("c", true, 0))
		r.grant(found)
		return r
	}
	found := atQoS2("forbidden/#")
	found.Present, found.Revision, found.Outgoing = true, 1, []wire.MQTTOutgoing{{ID: 7, Commit: 3, Received: true}}
	r := connect(found)
	r.expect("connack, pubrel 7")
	r.now += repeatPatience
	if r.poll(); r.ending {
		t.Fatal("it is sent away before its PUBCOMP")
	}
	if r.send(r.Ack(nil, mqtt.PubComp, 7)); !r.ending {
		t.Fatal("it stays connected, and never learns that its subscription has gone")
	}
	r.commit()
	if r.expectClosed(mqtt.Unavailable); connect(r.kept).got[0].Present {
		t.Error("its session is still present")
	}
}
