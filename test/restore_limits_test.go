package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
)

// These bugs are open: see journal/bugs/restores-that-cannot-be-told-apart.md.

func TestAQoS2MessageThatReusesARestoredIDIsStored(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	credential := c.issue("gw", pki.RoleGateway)
	p := c.connectMQTT(credential, 0)
	message := p.Publish(nil, 2, 1, "t", []byte("pulse"))
	p.ask(message, mqtt.PubRec)
	restore := c.backUp()
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	restore()
	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
	c.ready()

	p = c.connectMQTT(credential, 0)
	message[0] |= 8 // DUP: the second message was first sent while the cluster was down
	p.ask(message, mqtt.PubRec)
	p.ask(p.Ack(nil, mqtt.PubRel, 1), mqtt.PubComp)
	got, _ := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("last", 1)[0])
	var shown error
	if !slices.Equal(got, []string{"pulse", "pulse", "last0"}) {
		shown = fmt.Errorf("two messages were acknowledged, and the topic holds %q", got)
	}
	knownbug.Expect(t, shown)
}

func TestTheResumePointAfterASecondRestoreSkipsNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("monday", 1)
	toMonday := c.backUp()
	c.store("tuesday", 1)
	toTuesday := c.backUp()
	toMonday()
	c.ready()
	_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("between", 1)[0])
	toTuesday()
	c.ready()
	last := c.store("after", 1)[0]

	err := failure(c.ctx(), c.consumer(client.ConsumerConfig{After: read.Through, Cluster: read.Cluster}))
	lost, ok := errors.AsType[*client.HistoryError](err)
	if !ok {
		t.Fatalf("a position from the first restore's history gave %v", err)
	}
	var shown error
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{After: lost.Shared, Cluster: read.Cluster}), last); !slices.Contains(got, "tuesday0") {
		shown = fmt.Errorf("resuming after %d gave %q, without the record that only the newer copy has", lost.Shared, got)
	}
	knownbug.Expect(t, shown)
}
