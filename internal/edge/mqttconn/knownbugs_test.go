package mqttconn

import (
	"errors"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func expectBug(t *testing.T, shows bool, what string) {
	t.Helper()
	var shown error
	if shows {
		shown = errors.New(what)
	}
	knownbug.Expect(t, shown)
}

// These are the packets of Paho's subscribe.simple.
func TestAClientThatLeavesOnGettingACommandAtQoS1GetsItOnce(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	r.send(mqttclient.Goodbye)
	expectBug(t, len(r.positions) == 0, "the command comes again at every connection")
}

func TestASessionThatHasGivenUpEveryPacketIDUsesNoneAgain(t *testing.T) {
	needFormat(t, wire.Format6)
	r := exactRig(t)
	givenUp, again := r.drawID(0), false
	for range 1 << 16 {
		again = again || r.drawID(0) == givenUp
	}
	expectBug(t, again, "a client that still holds a message under the first id would hand that on")
}

func TestABurstOfLargeMessagesAtQoS2IsNotCutOff(t *testing.T) {
	r, payload := connectedRig(t, mqtt.V311, wire.MQTTSession{}), make([]byte, 100<<10)
	for id := range uint16(1000) {
		if r.send(r.Publish(nil, 2, id+1, "own/t", payload)); r.submit != nil {
			r.commit()
		}
	}
	expectBug(t, r.ending, "the connection is closed")
}
