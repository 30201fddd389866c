package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestMQTTPropertiesAreKeptAndAGatewayGetsNoExpiredCommand(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	valve, _ := c.issueByCommand("valve --role gateway --topics valve/ --follow commands/valve/")
	room, audit := c.connectMQTT(c.issue("room", pki.RoleGateway), 0), c.connectMQTT(c.issue("audit", pki.RoleConsumer), 1)
	lasting := func(seconds uint32) mqttclient.Codec {
		return room.WithUser("by", "room").With(mqtt.Field{ID: mqtt.MessageExpiry, Number: seconds})
	}
	room.ask(lasting(0).Publish(nil, 1, 1, "commands/valve/turn", []byte("stale")), mqtt.PubAck)
	room.ask(lasting(600).Publish(nil, 1, 2, "commands/valve/turn", []byte("fresh")), mqtt.PubAck)

	audit.ask(audit.Subscribe(1, 1, "commands/#"), mqtt.SubAck)
	got := audit.ask(nil, mqtt.Publish)
	if _, expired := got.Properties.User("harrowgate-expired"); !expired || string(got.Payload) != "stale" {
		t.Errorf("a consumer first gets %+v", got)
	}
	p := c.connectMQTT(valve, 1)
	p.ask(p.Subscribe(1, 1, "commands/valve/+"), mqtt.SubAck)
	got = p.ask(nil, mqtt.Publish)
	var left uint32
	for f := range got.Properties.All() {
		if f.ID == mqtt.MessageExpiry {
			left = f.Number
		}
	}
	if by, _ := got.Properties.User("by"); string(got.Payload) != "fresh" || string(by) != "room" || left < 400 || left > 600 {
		t.Errorf("the gateway first gets %+v", got)
	}
}
