package broker

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnExpiredMQTTSessionIsGivenToEdgesUntilItsPositionsAreDeleted(t *testing.T) {
	p := mqttPrimary4()
	subscribe := func() *mqttEdge {
		e := p.dial(t, "gateway", persistent).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{Swept: true, Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
		return e
	}
	expire := func(e *mqttEdge) []byte {
		e.run(e.next(wire.MQTTCommand{Expiry: 1}), wire.OK, 0)
		p.now += 2 * time.Second
		p.commitEntry(nil)
		position := wire.MQTTSessionPositionOf(persistent.Client, "a/#")
		return (&wire.MQTTExpired{Gateway: "gateway", Client: persistent.Client, Connection: e.session, Leftovers: []wire.MQTTSessionPosition{position}}).Append(nil)
	}
	ask := func(when string, swept, want []byte) {
		t.Helper()
		if got := p.answered(t, &wire.Command{Kind: wire.KindMQTTExpired, Body: swept}).MQTT; !slices.Equal(got, want) {
			t.Fatalf("%s an edge is given %x, not %x", when, got, want)
		}
		told := p.HasExpiredMQTT()
		p.requireRestartChangesNothing(t)
		if told != (want != nil) || p.HasExpiredMQTT() != told {
			t.Fatalf("%s edges are told %t, and after a restart %t", when, told, p.HasExpiredMQTT())
		}
	}
	e := subscribe()
	ask("while the session lives", nil, nil)
	first := expire(e)
	ask("once it has expired", nil, first)
	ask("after another edge has asked", nil, first)

	e = subscribe()
	ask("once its client has returned", nil, nil)
	second := expire(e)
	ask("after late word of the first session", first, second)
	ask("once the positions are deleted", second, nil)
}

func TestAnOpenUndoesOnlyThoseDeletionsOfASessionsPositionThatItsConnectionKnows(t *testing.T) {
	p := releasingPrimary()
	p.upgradeTo(wire.Format6)
	run := func(op wire.PositionOp, known wire.Commit) wire.Result {
		m := wire.Position{Op: op, Name: []byte(wire.MQTTSessionPositionOf(1, "a/#").Name()), Prefix: []byte("a/"), Made: known}
		cmd := command("gateway", wire.KindPosition, m.Append(nil))
		cmd.Heard, cmd.Gateway = p.entry.Commit, true
		return p.positioned(t, cmd)
	}
	connection := p.entry.Commit
	run(wire.PositionOpen, connection)
	run(wire.PositionDelete, 0)
	deletion := p.entry.Commit
	if result := run(wire.PositionOpen, connection); result != wire.RetryLater || p.Stats().Consumers > 0 {
		t.Errorf("the open of a connection from before the deletion gave %v", result)
	}
	if result := run(wire.PositionOpen, deletion); result != wire.OK {
		t.Errorf("one that knows of the deletion gave %v", result)
	}
}
