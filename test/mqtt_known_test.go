package test

import (
	"errors"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestMQTTPositionsOfAGatewayInAnotherGroupEndWhenTheirSessionExpires(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	leaveFor := func(seconds byte, credential *pki.Credential, filter string) (position string) {
		p := c.connectMQTT(credential, 0)
		p.ask(p.Subscribe(1, 1, filter), mqtt.SubAck)
		const sessionExpiry = 0x11
		p.send(mqtt.AppendPacket(nil, byte(mqtt.Disconnect<<4), []byte{0, 5, sessionExpiry, 0, 0, 0, seconds}))
		return wire.MQTTSessionPositionOf(xxh3.HashString("device"), filter).Name()
	}
	exists := func(position string) bool { return strings.Contains(c.command(argv("consumers")), position) }
	far, _ := c.valveAndControl(2)
	near := c.mqttGatewayIn(0, 2, "near", "commands/gw/")
	// The session in the first group expires later, and so shows when the other's time is up.
	early, late := leaveFor(1, far, valveFilter), leaveFor(2, near, "commands/gw/valve")
	c.eventually("the later session has expired", func() error {
		if exists(late) {
			return errors.New("its position is there")
		}
		return nil
	})
	var err error
	if exists(early) {
		err = errors.New("the position outlasts its session")
	}
	knownbug.Expect(t, err)
}
