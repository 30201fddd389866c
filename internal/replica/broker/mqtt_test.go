package broker

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

// An mqttEdge stands for the edge's side of one MQTT connection.
type mqttEdge struct {
	*primary
	t       *testing.T
	name    string
	gateway bool
	connect *wire.Command
	session wire.SessionID
	number  uint64
	wire.MQTTSession
}

func mqttPrimary(receipts int) *primary {
	p := newPrimary2(func(l *Limits) { l.Receipts = receipts })
	p.head.Format = uint8(wire.Format3)
	return p
}

// dial samples since, and makes a CONNECT that is not yet logged.
func (p *primary) dial(t *testing.T, name string, part wire.MQTTCommand) *mqttEdge {
	return p.dialAs(t, name, name == "gateway", part)
}

func (p *primary) dialAs(t *testing.T, name string, gateway bool, part wire.MQTTCommand) *mqttEdge {
	p.commitEntry((&wire.Command{Kind: wire.KindBarrier, Heard: p.entry.Commit}).Append(nil))
	e := &mqttEdge{primary: p, t: t, name: name, gateway: gateway}
	s := wire.Submit{Since: p.entry.Commit, Window: wire.MaxWindow, Tenure: wire.Yield, MQTT: part.Append(nil)}
	le.PutUint64(s.Nonce[:], uint64(p.entry.Commit))
	e.connect = e.pack(&s)
	return e
}

func (e *mqttEdge) pack(s *wire.Submit) *wire.Command {
	cmd := &wire.Command{Name: []byte(e.name), Heard: e.entry.Commit, Gateway: e.gateway}
	cmd.Pack(s, nil)
	return cmd
}

func (e *mqttEdge) log(want wire.Result) *mqttEdge {
	e.t.Helper()
	a := e.answered(e.t, e.connect)
	if a.Result != want || want == wire.Registered && e.Decode(a.MQTT) != nil {
		e.t.Fatalf("the CONNECT of %s was answered %+v, not %v", e.name, a, want)
	}
	e.session = a.Session
	e.requireRestartChangesNothing(e.t)
	return e
}

// next makes the connection's next command, with a write for each id.
func (e *mqttEdge) next(part wire.MQTTCommand) *wire.Command {
	e.number++
	part.Number = e.number
	s := wire.Submit{Session: e.session, First: 1, MQTT: part.Append(nil)}
	for range part.IDs {
		s.Writes = append(s.Writes, newWrite("t", "same"))
	}
	return e.pack(&s)
}

func (e *mqttEdge) run(cmd *wire.Command, want wire.Result, records uint64) {
	e.t.Helper()
	if a := e.answered(e.t, cmd); a.Result != want || e.Stats().Table.Counts.Applied != records {
		e.t.Fatalf("a command was answered %+v and left %d records; want %v and %d", a, e.Stats().Table.Counts.Applied, want, records)
	}
	e.requireRestartChangesNothing(e.t)
}

var persistent = wire.MQTTCommand{Client: 1, Persistent: true}

func TestMQTTCommandsRunOnceAndInOrder(t *testing.T) {
	e := mqttPrimary(64).dial(t, "gw", persistent).log(wire.Registered)
	first, second := e.next(wire.MQTTCommand{IDs: []uint16{7, 0}}), e.next(wire.MQTTCommand{Released: []uint16{7}, IDs: []uint16{7}})
	e.run(second, wire.Stale, 0)
	e.run(first, wire.OK, 2)
	e.run(first, wire.OK, 2)
	e.run(second, wire.OK, 3)
	e.run(first, wire.Stale, 3)
	if session := e.session; e.log(wire.Registered).session != session {
		t.Error("a repeated CONNECT made another connection")
	}
}

func TestMQTTConnectFencesEarlierConnectionsAndLearnsTheHeldIDs(t *testing.T) {
	p := mqttPrimary(64)
	abandoned := p.dial(t, "gw", wire.MQTTCommand{Client: 1, Clean: true})
	old := p.dial(t, "gw", persistent).log(wire.Registered)
	old.run(old.next(wire.MQTTCommand{IDs: []uint16{1, 2}}), wire.OK, 2)
	old.run(old.next(wire.MQTTCommand{Released: []uint16{1}}), wire.OK, 2)
	abandoned.log(wire.Stale)
	p.dial(t, "gw", wire.MQTTCommand{Client: 2, Clean: true}).log(wire.Registered)

	next := p.dial(t, "gw", persistent).log(wire.Registered)
	if want := []wire.MQTTHeld{{ID: 2, Checksum: newWrite("t", "same").Checksum}}; !next.Present || !slices.Equal(next.Held, want) {
		t.Errorf("the next connection finds %+v", next.MQTTSession)
	}
	old.run(old.next(wire.MQTTCommand{IDs: []uint16{3}}), wire.SessionEnded, 2)
	if clean := p.dial(t, "gw", wire.MQTTCommand{Client: 1, Clean: true}).log(wire.Registered); clean.Present || len(clean.Held) > 0 {
		t.Errorf("a clean start finds %+v", clean.MQTTSession)
	}
}

func TestMQTTSessionHoldsNoMoreIDsThanItsLimit(t *testing.T) {
	p := mqttPrimary(64)
	e := p.dial(t, "gw", persistent).log(wire.Registered)
	limit := wire.MQTTHeldLimit(p.Format())
	for held := 0; held < limit; held += wire.MaxMQTTHeld {
		var ids []uint16
		for i := range wire.MaxMQTTHeld {
			ids = append(ids, uint16(held+i+1))
		}
		e.run(e.next(wire.MQTTCommand{IDs: ids}), wire.OK, uint64(held+len(ids)))
	}
	e.run(e.next(wire.MQTTCommand{IDs: []uint16{5000}}), wire.Stale, uint64(limit))
}

func TestOnlyMQTTSessionsWithoutIDsAreForgotten(t *testing.T) {
	p := mqttPrimary(2)
	late := p.dial(t, "idle", persistent)
	holder := p.dial(t, "holder", persistent).log(wire.Registered)
	holder.run(holder.next(wire.MQTTCommand{IDs: []uint16{1}}), wire.OK, 1)
	p.dial(t, "idle", persistent).log(wire.Registered)
	for i := range 5 {
		p.now += mqttsessions.Vanished // so none counts as connected
		p.dial(t, fmt.Sprint("other", i), persistent).log(wire.Registered)
	}
	if n := p.Stats().MQTTSessions; n != 2 {
		t.Errorf("%d sessions are remembered", n)
	}
	late.log(wire.Stale)
	if p.dial(t, "idle", persistent).log(wire.Registered).Present || len(p.dial(t, "holder", persistent).log(wire.Registered).Held) != 1 {
		t.Error("the wrong session was forgotten")
	}
}

func TestInFormat3ACredentialHasFewMQTTSessions(t *testing.T) {
	p := mqttPrimary(64)
	for client := range uint64(3 * wire.MaxMQTTClients) {
		p.dial(t, "gw", wire.MQTTCommand{Client: client, Clean: true}).log(wire.Registered)
	}
	for client := range uint64(wire.MaxMQTTClients) {
		e := p.dial(t, "gw", wire.MQTTCommand{Client: 100 + client, Persistent: true}).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{IDs: []uint16{1}}), wire.OK, client+1)
	}
	if n := p.Stats().MQTTSessions; n != wire.MaxMQTTClients {
		t.Errorf("one credential has %d sessions", n)
	}
	p.dial(t, "gw", persistent).log(wire.Refused)
	p.now += mqttsessions.Abandoned
	p.dial(t, "gw", persistent).log(wire.Registered)
}

func TestAConsumersPositionEndsWithItsMQTTSubscription(t *testing.T) {
	p := mqttPrimary(64)
	e := p.dial(t, "billing", persistent).log(wire.Registered)
	list := []wire.MQTTSubscription{{Filter: "a/#", Options: 1}, {Filter: "b/#"}}
	open := func(s wire.MQTTSubscription, want wire.Result) {
		t.Helper()
		if got := p.positioned(t, p.positionNow("billing", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("billing")), 1, s.Filter), 0)); got != want {
			t.Fatalf("opening the position of %q was answered %v, not %v", s.Filter, got, want)
		}
	}
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: list}), wire.OK, 0)
	open(list[0], wire.OK)
	open(list[1], wire.OK)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: list[:1]}), wire.OK, 0)
	if next := p.dial(t, "billing", persistent).log(wire.Registered); !slices.Equal(next.Subscriptions, list[:1]) || p.Stats().Consumers != 1 {
		t.Errorf("%v and %d positions are left", next.Subscriptions, p.Stats().Consumers)
	}
	e = p.dial(t, "billing", wire.MQTTCommand{Client: 1, Clean: true}).log(wire.Registered)
	if len(e.Subscriptions) > 0 || p.Stats().Consumers > 0 {
		t.Errorf("a clean start leaves %v and %d positions", e.Subscriptions, p.Stats().Consumers)
	}
	open(list[0], wire.Forbidden) // for a connection that does not know yet that it is fenced
}

func TestAnMQTTSessionIsNotForgottenWithItsSubscriptions(t *testing.T) {
	p := mqttPrimary(2)
	e := p.dial(t, "billing", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
	p.positioned(t, p.positionNow("billing", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("billing")), 1, "a/#"), 0))
	p.dial(t, "billing", wire.MQTTCommand{Client: 1}).log(wire.Registered) // its last connection, whose edge dies
	for i := range 5 {
		p.dial(t, fmt.Sprint("other", i), persistent).log(wire.Registered)
	}
	if p.dial(t, "billing", persistent).log(wire.Registered); p.Stats().Consumers > 0 {
		t.Error("the position has outlived its session")
	}
}

// Version 0.3.0 knows no expiry, and so finds such a CONNECT malformed.
func TestAnMQTTConnectOfFormat4DoesNothingInFormat3(t *testing.T) {
	p := mqttPrimary(64)
	p.commitEntry(p.dial(t, "gw", wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 86400}).connect.Append(nil))
	if p.Stats().MQTTSessions != 0 {
		t.Error("it makes a session")
	}
}
