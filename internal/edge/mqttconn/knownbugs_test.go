package mqttconn

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestABurstOfLargeMessagesAtQoS2IsNotCutOff(t *testing.T) {
	r, payload := connectedRig(t, mqtt.V311, wire.MQTTSession{}), make([]byte, 100<<10)
	for id := range uint16(1000) {
		if r.send(r.Publish(nil, 2, id+1, "own/t", payload)); r.submit != nil {
			r.commit()
		}
	}
	var shown error
	if r.ending {
		shown = errors.New("the connection is closed")
	}
	knownbug.Expect(t, shown)
}
