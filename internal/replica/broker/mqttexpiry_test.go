package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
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
	after(mqttsessions.Vanished+61*time.Second, 0, "the edge has died")
}

func TestAnMQTTSessionWithoutSubscriptionsEndsJustAtItsInterval(t *testing.T) {
	const interval = time.Minute
	for _, c := range []struct {
		name             string
		lapses, died     bool
		full, away       time.Duration
		reviewed, remain bool
	}{
		{name: "just before", lapses: true, away: interval - time.Second, reviewed: true, remain: true},
		{name: "just after", lapses: true, away: interval + time.Second, reviewed: true},
		{name: "before its review", lapses: true, away: interval + time.Second},
		{name: "a full disk kept it out", lapses: true, full: 2 * mqttsessions.Vanished, away: interval - time.Second, reviewed: true, remain: true},
		{name: "after a full disk", lapses: true, full: time.Hour, away: interval + time.Second, reviewed: true},
		{name: "it may be connected", lapses: true, died: true, away: mqttsessions.Vanished, reviewed: true, remain: true},
		{name: "its edge has died", lapses: true, died: true, away: mqttsessions.Vanished + interval + time.Second, reviewed: true},
		{name: "an earlier version logged it", away: time.Hour, reviewed: true, remain: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, connect := mqttPrimary4(), wire.MQTTCommand{Client: 1, Persistent: true, Expiry: uint32(interval.Seconds()), Lapses: c.lapses}
			e := p.dial(t, "gw", connect).log(wire.Registered)
			e.run(e.next(wire.MQTTCommand{IDs: []uint16{7}}), wire.OK, 1)
			if !c.died {
				e.run(e.next(wire.MQTTCommand{Expiry: connect.Expiry}), wire.OK, 1)
			}
			p.commitEntry(AppendFull(nil, true))
			p.now += c.full
			p.commitEntry(AppendFull(nil, false))
			next := p.dial(t, "gw", connect)
			if p.now += c.away; c.reviewed {
				p.commitEntry(nil)
				if p.Expiring() != (c.lapses && c.remain) {
					t.Errorf("that a session awaits its expiry is %v", p.Expiring())
				}
			}
			if next.log(wire.Registered); next.Present != c.remain || (len(next.Held) > 0) != c.remain {
				t.Errorf("the next connection finds %+v", next.MQTTSession)
			}
		})
	}
}

func TestOnAFullDiskASubscribersSessionExpiresOnlyIfItHoldsARecord(t *testing.T) {
	for topic, remains := range map[string]bool{"a/1": false, "b/1": true} {
		p, connect := mqttPrimary4(), wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 60, Lapses: true}
		e := p.dial(t, "billing", connect).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
		open := wire.Position{Op: wire.PositionOpen, Name: []byte(wire.MQTTPosition(new(wire.KeyOf("billing")), 1, "a/#")), Prefix: []byte("a/")}
		cmd := command("billing", wire.KindPosition, open.Append(nil))
		cmd.Heard = p.entry.Commit
		p.expectPositioned(t, cmd, wire.OK)
		e.run(e.next(wire.MQTTCommand{Expiry: 60}), wire.OK, 0)
		p.put(t, topic)
		p.commitEntry(AppendFull(nil, true))
		p.pass(50 * time.Second)
		if got := p.Stats().Consumers; got != 1 {
			t.Errorf("with a record in %s, there are %d positions before the interval has passed", topic, got)
		}
		p.pass(20 * time.Second)
		p.requireRestartChangesNothing(t)
		if got := p.Stats().Consumers; (got == 1) != remains {
			t.Errorf("with a record in %s, there are %d positions after it", topic, got)
		}
		p.commitEntry(AppendFull(nil, false))
		p.put(t, "a/2")
		if next := p.dial(t, "billing", connect).log(wire.Registered); next.Present != remains {
			t.Errorf("with a record in %s, the next connection finds %+v", topic, next.MQTTSession)
		}
	}
}

// A full disk may refuse a gateway even if it has unread records, and its other position would hold them anyway.
func TestAGatewaysSessionDoesNotExpireOnAFullDisk(t *testing.T) {
	p, connect := mqttPrimary4(), wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 60, Lapses: true}
	e := p.dial(t, "gateway", connect).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
	open := p.positionNow("gateway", wire.PositionOpen, wire.MQTTSessionPositionOf(1, "a/#").Name(), 0)
	open.Gateway = true
	p.expectPositioned(t, open, wire.OK)
	e.run(e.next(wire.MQTTCommand{Expiry: 60}), wire.OK, 0)
	p.put(t, "a/1")
	p.commitEntry(AppendFull(nil, true))
	p.pass(10 * time.Minute)
	p.commitEntry(AppendFull(nil, false))
	if next := p.dial(t, "gateway", connect).log(wire.Registered); !next.Present {
		t.Errorf("the next connection finds %+v", next.MQTTSession)
	}
}

// Its client may have returned in the lost time, and then counts on the whole interval.
func TestARestoredMQTTSessionHasItsWholeIntervalAfterTheFinish(t *testing.T) {
	p := mqttPrimary5()
	e := p.dial(t, "billing", wire.MQTTCommand{Client: 1, Persistent: true, Expiry: 60}).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
	p.positioned(t, p.positionNow("billing", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("billing")), 1, "a/#"), 0))
	e.run(e.next(wire.MQTTCommand{Expiry: 60}), wire.OK, 0)
	after := func(wait time.Duration, positions int) {
		t.Helper()
		p.now += wait
		p.commitEntry(nil)
		p.requireRestartChangesNothing(t)
		if got := p.Stats().Consumers; got != positions {
			t.Fatalf("there are %d positions, want %d", got, positions)
		}
	}
	after(59*time.Second, 1)
	p.goBack()
	p.head.Format = uint8(wire.Format6)
	after(time.Hour, 1)
	after(30*time.Second, 1)
	p.commitEntry(AppendFinishRestore(nil, p.Lineage().History.Began, false))
	after(59*time.Second, 1)
	after(2*time.Second, 0)
}
