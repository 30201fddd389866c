package test

import (
	"fmt"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestASharedSubscriptionIsDividedByGatewayAndOutlastsAMember(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Groups: 2})
	var gateways []mqttPeer
	for i := 0; len(gateways) < 2; i++ { // in both groups, and in shares that two members divide
		name := fmt.Sprint("gw", i)
		if n := len(gateways); wire.GroupOf(name, 2) == n && (wire.Share{Index: uint16(n), Count: wire.MQTTShares}).Has([]byte(name)) {
			gateways = append(gateways, c.connectMQTT(c.issue(name, pki.RoleGateway), 0))
		}
	}
	type delivery struct {
		member  int
		payload string
	}
	workers, deliveries, ctx := c.issue("workers", pki.RoleConsumer), make(chan delivery, 16), c.ctx()
	var members []mqttPeer
	closed := make(chan struct{}, 2)
	for i := range 2 {
		p := c.connectMQTTAs(workers, i, fmt.Sprint(i), false)
		p.ask(p.Subscribe(1, 1, "$share/billing/meters/#"), mqtt.SubAck)
		members = append(members, p)
		go func() {
			for m, err := p.Receive(); err == nil; m, err = p.Receive() {
				_, _ = p.Write(p.Ack(nil, mqtt.PubAck, m.ID))
				deliveries <- delivery{i, string(m.Payload)}
			}
			closed <- struct{}{}
		}()
	}
	sent := 0
	round := func() (got [2]int) {
		for i, gateway := range gateways {
			sent++
			gateway.ask(gateway.Publish(nil, 1, 1, "meters/1", fmt.Append(nil, sent)), mqtt.PubAck)
			select {
			case d := <-deliveries:
				if got[i] = d.member; d.payload != fmt.Sprint(sent) {
					t.Fatalf("%+v came in place of message %d", d, sent)
				}
			case <-ctx.Done():
				t.Fatalf("message %d has not come", sent)
			}
		}
		return got
	}
	for got := round(); got[0] == got[1]; {
		got = round()
	}
	members[0].send(mqttclient.Goodbye)
	<-closed
	if got := round(); got != [2]int{1, 1} {
		t.Errorf("the messages went to the members %v", got)
	}
	members[1].send(mqttclient.Goodbye)
	c.awaitNoMQTTPosition()
}

func TestMQTTWillsRetainedMessagesSharesAndQoS2CrossASplit(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	reader := c.issue("monitor", pki.RoleConsumer)
	gateway := c.connectWithWill(c.issue(movedName("gw"), pki.RoleGateway), 0, "gw", mqttclient.Will{Topic: "status/gw", Payload: "gone"})
	exact, member := c.connectMQTTAs(reader, 0, "exact", true), c.connectMQTTAs(reader, 0, "member", true)
	exact.ask(exact.Subscribe(1, 2, "status/+"), mqtt.SubAck)
	member.ask(member.Subscribe(1, 1, "$share/g/status/+"), mqtt.SubAck)
	gateway.ask(mqttclient.MarkRetained(gateway.Publish(nil, 1, 1, "status/gw", []byte("up"))), mqtt.PubAck)
	unreceived, unacknowledged := exact.expectMessage("up"), member.expectMessage("up")

	c.splitGroup(0)

	exact.ask(exact.Ack(nil, mqtt.PubRec, unreceived), mqtt.PubRel)
	exact = c.connectMQTTAs(reader, 0, "exact", true)
	exact.send(exact.Ack(nil, mqtt.PubComp, exact.ask(nil, mqtt.PubRel).ID))
	member.send(member.Ack(nil, mqtt.PubAck, unacknowledged))
	member.leave()
	if got := c.retainedFor(reader, gateway); len(got) != 1 || got[0] != "status/gw=up" {
		t.Errorf("the retained messages are %q", got)
	}
	successor := c.connectMQTTAs(reader, 0, "successor", true)
	successor.ask(successor.Subscribe(1, 1, "$share/g/status/+"), mqtt.SubAck)
	c.must(gateway.Close())
	exact.expectMessage("gone")
	successor.expectMessage("gone")
}

// The cluster does not know at once that a killed edge's members are gone, so they still have sessions when they return under new identifiers.
func TestMembersThatReturnAfterAKillEndNoOtherMembersSession(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	workers, joined := c.issue("workers", pki.RoleConsumer), 0
	join := func(edge int) (members []mqttPeer) {
		for range wire.MQTTShares / 2 {
			joined++
			members = append(members, c.connectMQTTAs(workers, edge, fmt.Sprint(joined), false))
		}
		for _, p := range members {
			p.ask(p.Subscribe(1, 1, "$share/billing/meters/#"), mqtt.SubAck)
		}
		return members
	}
	members := join(0)
	join(1)
	c.must(c.Edges[1].Kill())
	for _, p := range append(members, join(0)...) {
		p.ask(p.Subscribe(2, 1, "$share/billing/alarms/#"), mqtt.SubAck) // this needs its session
	}
}
