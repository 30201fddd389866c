package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAGatewayAndAConsumerOfOneNameMayUseOneClientIdentifier(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, consumer := c.issue("scada", pki.RoleGateway), c.issue("scada", pki.RoleConsumer)
	reader := c.connectMQTTAs(consumer, 0, "host", true)
	reader.ask(reader.Subscribe(1, 1, "alarms/#"), mqtt.SubAck)
	writer := c.connectMQTTAs(gateway, 0, "host", false)
	writer.ask(writer.Publish(nil, 1, 1, "alarms/1", []byte("overpressure")), mqtt.PubAck)
	reader.take("overpressure")
	reader.leave()

	writer.ask(writer.Publish(nil, 1, 2, "alarms/1", []byte("fire")), mqtt.PubAck)
	reader = c.connectMQTTAs(consumer, 0, "host", true)
	reader.take("fire")
	writer.ask(writer.Publish(nil, 1, 3, "alarms/1", []byte("all clear")), mqtt.PubAck)
}
