package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
)

func TestAQoS2MessageThatReusesARestoredIDIsStored(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.reuseRestoredID(c.backUp))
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
	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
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

func TestTheResumePointAfterASecondRestoreSkipsNothing(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.resumeAfterTwoRestores(c.backUp, c.awaitRecordOfRestore))
}

// Only one replica remembers the first restore. Each has its turn, so that one of the others is the primary.
func TestTheResumePointAfterASecondRestoreOnNewMachinesSkipsNothing(t *testing.T) {
	for survivor := range 3 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1})
			var second bool
			backUp := func() (restore func()) {
				return c.backUpWith(func(r *local.Replica) {
					if second && r.Index != survivor {
						c.must(os.Remove(filepath.Join(r.Data, "..", "past.json")))
					}
				})
			}
			c.must(c.resumeAfterTwoRestores(backUp, func() { c.awaitRecordOfRestore(); second = true }))
		})
	}
}

// resumeAfterTwoRestores reports if a reader of the first restore's history is told to skip a record.
func (c *cluster) resumeAfterTwoRestores(backUp func() (restore func()), settle func()) error {
	c.store("monday", 1)
	toMonday := backUp()
	c.store("tuesday", 1)
	toTuesday := backUp()
	toMonday()
	settle()
	_, read := c.readUntil(c.consumer(client.ConsumerConfig{}), c.store("between", 1)[0])
	toTuesday()
	c.ready()
	last := c.store("after", 1)[0]

	err := failure(c.ctx(), c.consumer(client.ConsumerConfig{After: read.Through, Cluster: read.Cluster}))
	lost, ok := errors.AsType[*client.HistoryError](err)
	if !ok {
		c.t.Fatalf("a position from the first restore's history gave %v", err)
	}
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{After: lost.Shared, Cluster: read.Cluster}), last); !slices.Contains(got, "tuesday0") {
		return fmt.Errorf("resuming after %d gave %q, without the record that only the newer copy has", lost.Shared, got)
	}
	return nil
}

// The same bytes after a power cut are a repeat, whose PUBREC was lost.
func TestAQoS2MessageThatIsRepeatedAfterAPowerCutIsStoredOnce(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.backUp()() // an earlier restore makes no difference
	c.awaitRecordOfRestore()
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

// awaitRecordOfRestore returns once every replica has noted the cluster's second start, which takes it a sync or two.
func (c *cluster) awaitRecordOfRestore() {
	c.ready()
	ctx := c.ctx()
	for _, r := range c.Replicas {
		for ; ; time.Sleep(5 * time.Millisecond) {
			_, known, err := past.Open(filepath.Dir(r.Data), r.Data)
			c.must(err, ctx.Err())
			if !known.Copied && len(known.Starts) > 1 {
				break
			}
		}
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
