package test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnIdleMQTTConnectionThatIsReplacedAtAnotherEdgeIsClosed(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	old := c.connectMQTT(credential, 0)
	c.connectMQTT(credential, 1)
	old.expectRefusal(nil, mqtt.Disconnect, mqtt.TakenOver)
}

func TestAGatewaysNinthMQTTClientIsRefusedUntilOneIsGone(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	credential := c.issue("gw", pki.RoleGateway)
	var others []mqttPeer
	for i := range wire.MaxMQTTClients - 1 {
		others = append(others, c.connectMQTTAs(credential, 1, strconv.Itoa(i), false))
	}
	c.connectMQTTAs(credential, 0, "doomed", false) // the others have been unused for longer
	ninth := c.dialMQTT(credential, 1)
	ninth.expectRefusal(ninth.Connect("ninth", false, 0), mqtt.ConnAck, mqtt.OverQuota)

	c.must(c.Edges[0].Kill())
	for _, p := range append(others, c.connectMQTTAs(credential, 1, "ninth", false)) {
		p.ask(p.Publish(nil, 1, 1, "t", nil), mqtt.PubAck)
	}
}

func TestMQTTPropertiesAreKeptAndAGatewayGetsNoExpiredCommand(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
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

func TestStatusNamesAnMQTTClientThatKeepsForgettingItsPacketIDs(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	credential, id := c.issue("gw", pki.RoleGateway), uint16(0)
	for range wire.MQTTHeldLimit(wire.Format5) / wire.MaxMQTTHeld {
		p := c.connectMQTT(credential, 0)
		var packets []byte
		for range wire.MaxMQTTHeld {
			id++
			packets = p.Publish(packets, 2, id, "t", nil)
		}
		for range wire.MaxMQTTHeld {
			p.ask(packets, mqtt.PubRec)
			packets = nil
		}
		p.leave()
	}
	p := c.connectMQTT(credential, 1)
	p.expectRefusal(p.Publish(nil, 2, id+1, "t", nil), mqtt.PubRec, mqtt.OverQuota)
	if status := c.command(argv("status")); !strings.Contains(status, `MQTT client "device" of "gw" has left 1024 packet ids`) {
		t.Errorf("status says:\n%s", status)
	}
}

func TestTheOperatorIsToldWhatASubscriberInMQTT311HasMissed(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	reader, writer := c.issue("billing", pki.RoleConsumer), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	connect := func() (p mqttPeer) {
		c.eventually("an MQTT client is connected", func() error {
			p = c.dialMQTT(reader, 0)
			p.Version = mqtt.V311
			_, err := p.Ask(p.Connect("billing", true, 0), mqtt.ConnAck)
			return err
		})
		return p
	}
	p := connect()
	p.ask(p.Subscribe(1, 1, "meters/#"), mqtt.SubAck)
	p.leave()
	writer.ask(writer.Publish(nil, 1, 1, "meters/1", []byte("lost")), mqtt.PubAck)
	c.command(argv("topics meters/1 --delete --discard"))
	writer.ask(writer.With(mqtt.Field{ID: mqtt.MessageExpiry}).Publish(nil, 1, 2, "meters/2", []byte("stale")), mqtt.PubAck)
	p = connect()
	p.take("stale")
	p.leave()
	c.command(argv("consumers --json"), `"untold"`)
	c.command(argv("consumers"), "has missed records, and has not been told")
	_, metrics := c.scrape(c.Config.Edges[0].Metrics, "/metrics")
	c.must(mentions(metrics, []string{`edge_mqtt_missed_total{reason="gone"} 1`, `edge_mqtt_missed_total{reason="expiry_unmarked"} 1`}))
}

func TestInMQTT311MosquittoPubReportsNoSuccessWithoutARefusedLine(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.giveEdge("--mqtt-skip-refused")
	link := c.newMQTTLink(c.issue("gw", pki.RoleGateway))
	for _, qos := range []string{"1", "2"} {
		lines := filepath.Join(t.TempDir(), "lines")
		c.must(os.WriteFile(lines, []byte("one\n"+strings.Repeat("x", wire.MaxPayload+1)+"\nthree\nfour\n"), 0o600))
		program := c.startStock("sh", "-c", "exec mosquitto_pub -h 127.0.0.1 -d -k 5 -l -p $0 -q $1 -t lines$1 <$2", link.port, qos, lines)
		for !strings.Contains(program.next(), "PINGRESP") { // it has waited for 5 s by then
			continue
		}
		c.eventually("the other lines are stored", func() error {
			return mentions(c.command(argv("consume lines"+qos)), listOf("one", "three", "four"))
		})
		program.kill()
	}
}
