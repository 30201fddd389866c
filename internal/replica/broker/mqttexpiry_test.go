package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnMQTTSessionExpiresOnlyOnceItsConnectionIsGone(t *testing.T) {
	p, connect := mqttPrimary4(), wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 60}
	subscribed := func() *mqttEdge {
		e := p.dial(t, "billing", connect).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
		p.positioned(t, p.positionNow("billing", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("billing")), 1, "a/#"), 0))
		return e
	}
	after := func(wait time.Duration, positions int, why string) {
		t.Helper()
		p.now += wait
		p.commitEntry(nil)
		p.requireRestartChangesNothing(t)
		if got := p.Stats().Consumers; got != positions {
			t.Fatalf("there are %d positions, though %s", got, why)
		}
	}
	e := subscribed()
	for range 5 {
		after(time.Hour, 1, "the connection lives")
		e.run(e.check(connect), wire.OK, 0)
	}
	e.run(e.next(wire.MQTTCommand{Expiry: 60}), wire.OK, 0)
	after(59*time.Second, 1, "the interval has not passed")
	e = p.dial(t, "billing", connect).log(wire.Registered)
	after(time.Hour, 1, "the client has returned")
	e.run(e.next(wire.MQTTCommand{Expiry: 60}), wire.OK, 0)
	after(61*time.Second, 0, "the interval has passed")

	if subscribed().Present {
		t.Error("the session that expired is present")
	}
	after(mqttVanished+61*time.Second, 0, "the edge has died")
}
