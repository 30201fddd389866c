package test

import (
	"bytes"
	"fmt"
	"slices"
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

// retainedFor subscribes on a clean session, and returns the messages that come before one which a writer then publishes.
func (c *cluster) retainedFor(reader *pki.Credential, writer mqttPeer) (got []string) {
	p := c.connectMQTTAs(reader, 0, "dashboard", false)
	p.ask(p.Subscribe(1, 0, "status/#"), mqtt.SubAck)
	writer.ask(writer.Publish(nil, 1, 1, "status", []byte("end")), mqtt.PubAck)
	for m := p.ask(nil, mqtt.Publish); m.Retain; m = p.ask(nil, mqtt.Publish) {
		got = append(got, m.Topic+"="+string(m.Payload))
	}
	return got
}

func TestRetainedMessagesLastUntilTheyAreClearedOrDiscarded(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	gateway, reader := c.issue("gw", pki.RoleGateway), c.issue("monitor", pki.RoleConsumer)
	p := c.connectMQTT(gateway, 0)
	retained := func(topic, payload string) []byte {
		return mqttclient.MarkRetained(p.Publish(nil, 1, 1, topic, []byte(payload)))
	}
	for _, m := range [][2]string{{"status/a", "old"}, {"status/a", "new"}, {"status/b", "up"}, {"status/c", "up"}, {"status/c", ""}} {
		p.ask(retained(m[0], m[1]), mqtt.PubAck)
	}
	p.expectRefusal(retained("commands/valve", "open"), mqtt.PubAck, mqtt.NotAuthorized)

	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	p = c.connectMQTT(gateway, 0)
	if got := c.retainedFor(reader, p); !slices.Equal(got, []string{"status/a=new", "status/b=up"}) {
		t.Errorf("after a restart the retained messages are %q", got)
	}
	c.command(argv("topics status/a --delete --discard"))
	if got := c.retainedFor(reader, p); !slices.Equal(got, []string{"status/b=up"}) {
		t.Errorf("after a discard they are %q", got)
	}
}

func TestATopicThatTwoGroupsRetainHasOneMessage(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	var writers []mqttPeer
	for group := range 2 {
		writers = append(writers, c.connectMQTT(c.mqttGatewayIn(group, 2, "gw"), 0))
	}
	reader := c.issue("monitor", pki.RoleConsumer)
	for i, payload := range []string{"first", "second", ""} {
		c.eventually("the newest message is the only one", func() error { // the groups' clocks may differ slightly
			p, want := writers[i%2], []string{"status/site=" + payload}[:min(1, len(payload))]
			p.ask(mqttclient.MarkRetained(p.Publish(nil, 1, 1, "status/site", []byte(payload))), mqtt.PubAck)
			if got := c.retainedFor(reader, p); !slices.Equal(got, want) {
				return fmt.Errorf("the retained messages are %q", got)
			}
			return nil
		})
	}
}

func TestAnAcceptedWillIsStoredThoughTheLimitOnTopicsIsReachedMeanwhile(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, reader := c.issue("gw", pki.RoleGateway), c.connectMQTT(c.issue("monitor", pki.RoleConsumer), 0)
	reader.ask(reader.Subscribe(1, 1, "status/#"), mqtt.SubAck)
	p := c.connectWithWill(gateway, 0, "early", mqttclient.Will{Topic: "status/early", Payload: "gone"})
	p.ask(p.Publish(nil, 1, 1, "t", nil), mqtt.PubAck)
	c.command(argv("limits --topics 1"))
	c.must(p.Close())
	reader.take("gone")

	late := c.dialMQTT(gateway, 0)
	late.Will = &mqttclient.Will{Topic: "status/late"}
	late.expectRefusal(late.Connect("late", false, 0), mqtt.ConnAck, mqtt.OverQuota)
}

func TestAWillsDelayEndsWithItsSessionAsThatLastStood(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	gateway, reader := c.issue("gw", pki.RoleGateway), c.connectMQTT(c.issue("monitor", pki.RoleConsumer), 1)
	reader.ask(reader.Subscribe(1, 1, "status/#"), mqtt.SubAck)
	const sessionExpiry = 0x11
	connect := func(client string) (p mqttPeer) { // with a session that lasts a second
		c.eventually("an MQTT client is connected", func() error {
			p = c.dialMQTT(gateway, 0)
			p.Will = &mqttclient.Will{Topic: "status/gw", Payload: client, Delay: 3600}
			_, err := p.Ask(bytes.Replace(p.Connect(client, true, 0), []byte{sessionExpiry, 0, 0, 1, 0}, []byte{sessionExpiry, 0, 0, 0, 1}, 1), mqtt.ConnAck)
			return err
		})
		return p
	}
	const withWill = 4
	if got, err := connect("raised").Ask([]byte{byte(mqtt.Disconnect << 4), 7, withWill, 5, sessionExpiry, 0, 1, 0, 0}, 0); err == nil {
		t.Fatalf("a DISCONNECT was answered %+v", got)
	}
	connect("stranded")
	c.must(c.Edges[0].Kill())
	reader.take("stranded")
}
