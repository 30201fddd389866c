package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func (c *cluster) connectWithWill(credential *pki.Credential, edge int, client string, will mqttclient.Will) (p mqttPeer) {
	c.t.Helper()
	c.eventually("an MQTT client is connected", func() error {
		p = c.dialMQTT(credential, edge)
		p.Will = &will
		_, err := p.Ask(p.Connect(client, true, 0), mqtt.ConnAck)
		return err
	})
	return p
}

func TestAWillIsStoredIfItsClientOrItsEdgeGoesWithoutAGoodbye(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2, Groups: 2})
	gateway, reader := c.mqttGatewayIn(1, 2, "gw"), c.connectMQTT(c.issue("monitor", pki.RoleConsumer), 1)
	reader.ask(reader.Subscribe(1, 1, "status/#"), mqtt.SubAck)
	connect := func(client string) mqttPeer {
		return c.connectWithWill(gateway, 0, client, mqttclient.Will{Topic: "status/gw", Payload: client})
	}
	polite := connect("polite")
	polite.leave()
	c.must(connect("dropped").Close())
	reader.take("dropped")
	connect("asked").send([]byte{byte(mqtt.Disconnect << 4), 1, 4})
	reader.take("asked")

	forbidden := c.dialMQTT(gateway, 0)
	forbidden.Will = &mqttclient.Will{Topic: "commands/valve"}
	forbidden.expectRefusal(forbidden.Connect("forbidden", false, 0), mqtt.ConnAck, mqtt.NotAuthorized)

	connect("stranded")
	c.must(c.Edges[0].Stop())
	reader.take("stranded")
}
