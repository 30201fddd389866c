package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAfterASalvageAPublisherIsSentAwayOnlyOnceItsMessagesAreFinished(t *testing.T) {
	needFormat(t, wire.Format6)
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
	r.expectClosed(mqtt.Unavailable)
}
