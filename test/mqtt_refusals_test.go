package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// giveEdge restarts the first edge with a flag.
func (c *cluster) giveEdge(flag string) {
	edge := c.Edges[0]
	c.must(edge.Stop())
	edge.Command = append(slices.Clip(edge.Command), flag)
	c.must(edge.Start())
	c.ready()
}

func TestInMQTT311NoAcknowledgementOnAnotherTopicHidesARefusal(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	const program = `import sys, paho.mqtt.client as mqtt
client = mqtt.Client("meter")
client.on_publish = lambda *_: print("acknowledged", flush=True)
client.on_disconnect = lambda *_: print("closed", flush=True)
client.connect("127.0.0.1", int(sys.argv[1]))
client.publish("status\t", "up", 1)
client.publish("energy", "reading", 1)
client.loop_forever()`
	meter := c.startStock(pahoInterpreter(), "-c", program, c.newMQTTLink(c.issue("gw", pki.RoleGateway)).port)
	meter.expect("closed")
	meter.expect("closed")

	c.giveEdge("--mqtt-skip-refused")
	for meter.next() != "acknowledged" {
		continue
	}
	if stored := c.command(argv("consume energy")); strings.Count(stored, "reading") != 1 {
		t.Errorf("the records are:\n%s", stored)
	}
}

func TestNoMQTTSessionWithASubscriptionIsForgottenForAnother(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	credential, _ := c.issueByCommand("gw --role gateway --all-topics --follow commands/gw/")
	name := func(i int) string { return fmt.Sprint("program", i) }
	for i := range 2 * wire.MaxMQTTClients {
		p := c.connectMQTTAs(credential, 0, name(i), true)
		p.ask(p.Subscribe(1, 1, "commands/gw/#"), mqtt.SubAck)
		p.leave()
	}
	connect := func(client string) (mqttclient.Packet, error) {
		p := c.dialMQTT(credential, 0)
		defer func() { _ = p.Close() }()
		return p.Ask(p.Connect(client, true, 0), mqtt.ConnAck)
	}
	if _, err := connect("seventeenth"); err == nil {
		t.Error("a seventeenth persistent session is granted")
	}
	for i := range 2 * wire.MaxMQTTClients {
		if connected, err := connect(name(i)); !connected.Present {
			t.Errorf("session %d is gone: %v", i, err)
		}
	}
	c.giveEdge("--mqtt-evict-subscribers")
	c.connectMQTTAs(credential, 0, "seventeenth", true)
}

func TestInMQTT311APahoMeterThatWaitsForEachReadingGoesOnAfterARefusedStatus(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.giveEdge("--mqtt-skip-refused")
	const meter = `import sys, paho.mqtt.client as mqtt
client, readings = mqtt.Client("meter"), iter(range(3))
def send_next(*_):
    if (reading := next(readings, None)) is None:
        print("all acknowledged", flush=True)
    else:
        client.publish("energy", reading, 1)
client.on_publish = send_next
client.connect("127.0.0.1", int(sys.argv[1]))
client.publish("status\t", "up", 1)
send_next()
client.loop_forever()`
	c.startStock(pahoInterpreter(), "-c", meter, c.newMQTTLink(c.issue("gw", pki.RoleGateway)).port).expect("all acknowledged")
}
