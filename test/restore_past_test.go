package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAQoS2MessageThatReusesARestoredIDIsStored(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.reuseRestoredID(c.backUp))
}

// Snapshots of whole machines leave the replicas no trace, so the operator must say that they went back.
func TestAQoS2MessageIsStoredAfterWholeMachinesAreTakenBackInTime(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.reuseRestoredID(func() func() {
		putBack := c.backUpMachines()
		return func() { putBack(); c.goBack(0) }
	}))
}

// reuseRestoredID sends a message that is like one whose packet id a restore has brought back, and reports if it is lost.
func (c *cluster) reuseRestoredID(backUp func() (restore func())) error {
	credential := c.issue("gw", pki.RoleGateway)
	p := c.connectMQTT(credential, 0)
	message := p.Publish(nil, 2, 1, "t", []byte("pulse"))
	p.ask(message, mqtt.PubRec)
	restore := backUp()
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	restore()
	c.ready()

	p = c.connectMQTT(credential, 0)
	message[0] |= 8 // DUP: the second message was first sent while the cluster was down
	p.ask(message, mqtt.PubRec)
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	got, _ := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("last", 1)[0])
	if !slices.Equal(got, []string{"pulse", "pulse", "last0"}) {
		return fmt.Errorf("two messages were acknowledged, and the topic holds %q", got)
	}
	return nil
}

// The same bytes after a power cut are a repeat, whose PUBREC was lost.
func TestAQoS2MessageThatIsRepeatedAfterAPowerCutIsStoredOnce(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.backUp()() // an earlier restore makes no difference
	c.ready()
	credential := c.issue("gw", pki.RoleGateway)
	p := c.connectMQTT(credential, 0)
	message := p.Publish(nil, 2, 1, "t", []byte("pulse"))
	p.ask(message, mqtt.PubRec)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill), c.Edges[0].Kill(), c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()

	p = c.connectMQTT(credential, 0)
	message[0] |= 8
	p.ask(message, mqtt.PubRec)
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("last", 1)[0]); !slices.Equal(got, []string{"pulse", "last0"}) {
		t.Errorf("one message was sent, and the topic holds %q", got)
	}
}

// Only an absent session makes a client subscribe again. It also makes it drop unfinished messages, so a mere publisher keeps its own.
func TestAnMQTTClientThatMayHaveLostASubscriptionIsToldToSubscribeAgain(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	meter := c.issue("meter", pki.RoleGateway)
	valve, err := c.Authority.Issue(pki.Identity{Name: "valve", Role: pki.RoleGateway, Follow: []string{"commands/valve/"}})
	c.must(err)
	connect := func(credential *pki.Credential) (p mqttPeer, present bool) {
		c.eventually("an MQTT client is connected", func() error {
			p = c.dialMQTT(credential, 0)
			answer, err := p.Ask(p.Connect("device", true, 0), mqtt.ConnAck)
			present = answer.Present
			return err
		})
		return p, present
	}
	connect(meter)
	p, _ := connect(valve)
	restore := c.backUp()
	p.ask(p.Subscribe(1, 1, "commands/valve/#"), mqtt.SubAck)
	restore()
	c.ready()

	if _, present := connect(meter); !present {
		t.Error("a gateway that cannot subscribe has lost its session")
	}
	p, _ = connect(valve) // it first gets one connection on which to finish its messages
	if _, err := io.Copy(io.Discard, p); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the session goes on without its subscription")
	}
	for range 2 { // the first CONNACK may not have arrived
		var present bool
		if p, present = connect(valve); present {
			t.Fatal("the session is present without its subscription")
		}
	}
	p.ask(p.Subscribe(1, 1, "commands/valve/#"), mqtt.SubAck)
	if _, present := connect(valve); !present {
		t.Error("the session is still absent after the client has subscribed again")
	}
}
