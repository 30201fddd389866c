package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// These tests are of what the standard says that the cluster must not forget of an MQTT client.

func TestAPersistentMQTTSessionOutlastsItsCredentialsOthers(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	credential := c.issue("gw", pki.RoleGateway)
	visit := func(client string) (present bool) {
		var p mqttPeer
		c.eventually("an MQTT client is connected", func() error {
			p = c.dialMQTT(credential, 0)
			connected, err := p.Ask(p.Connect(client, true, 0), mqtt.ConnAck)
			present = connected.Present
			return err
		})
		p.ask(p.Publish(nil, 1, 1, "t", []byte(client)), mqtt.PubAck)
		p.leave()
		return present
	}
	if visit("first"); !visit("first") {
		t.Fatal("a credential's only session is not present")
	}
	for i := range 2 * wire.MaxMQTTSeats {
		visit(fmt.Sprint("other", i))
	}
	if !visit("first") {
		t.Error("the session has gone before its expiry")
	}
}

// The cluster sees the same as if the client had died with its edge.
func TestAGoodbyeThatDiesWithItsEdgeLeavesTheWillToBeStoredOnce(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	credential := c.issue("gw", pki.RoleGateway)
	polite := c.connectWithWill(credential, 0, "polite", mqttclient.Will{Topic: "status", Payload: "false"})
	c.connectWithWill(credential, 0, "silent", mqttclient.Will{Topic: "status", Payload: "later", Delay: 7})
	c.must(c.Edges[0].Pause())
	polite.send(mqttclient.Goodbye)
	c.must(c.Edges[0].Kill())
	var stored string
	c.eventually("the later will is stored", func() error {
		stored = c.command(argv("consume status"))
		return mentions(stored, listOf("later"))
	})
	if strings.Count(stored, "false") != 1 {
		t.Errorf("the records are:\n%s", stored)
	}
}

func TestAnMQTTConsumerThatLosesARightDuringADeliveryIsToldToSubscribeAgain(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	wide, _ := c.issueByCommand("office --role consumer --topics m/")
	office, meter := c.connectMQTTAs(wide, 0, "office", true), c.connectMQTT(c.issue("gw", pki.RoleGateway), 0)
	office.ask(office.Subscribe(1, 2, "m/#"), mqtt.SubAck)
	meter.ask(meter.Publish(nil, 1, 1, "m/1", []byte("reading")), mqtt.PubAck)
	office.ask(office.Ack(nil, mqtt.PubRec, office.ask(nil, mqtt.Publish).ID), mqtt.PubRel)
	office.leave()

	narrow, err := c.Authority.Issue(pki.Identity{Name: "office", Role: pki.RoleConsumer, Topics: []string{"m/2"}})
	c.must(err)
	office = c.connectMQTTAs(narrow, 0, "office", true)
	office.send(office.Ack(nil, mqtt.PubComp, office.ask(nil, mqtt.PubRel).ID))
	if _, err := io.Copy(io.Discard, office); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the session goes on without its subscription")
	}
	c.eventually("an MQTT client is connected", func() error {
		office = c.dialMQTT(narrow, 0)
		connected, err := office.Ask(office.Connect("office", true, 0), mqtt.ConnAck)
		if connected.Present {
			t.Error("the session is present without its subscription")
		}
		return err
	})
}
