package mqttconn

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A program that takes this acknowledgement for all ends without hearing of the refusal.
// See journal/bugs/mqtt-311-bad-message-blocks-client.md.
func TestInMQTT311NoAcknowledgementOnAnotherTopicHidesARefusal(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(mqttclient.MarkRepeat(r.badMessage(1)), r.Publish(nil, 1, 2, "own/other", nil))
	r.commit()
	var shown error
	if len(r.got) > 0 && !r.hungUp {
		shown = errors.New("the later message is acknowledged at once, and the connection stays open")
	}
	knownbug.Expect(t, shown)
}
