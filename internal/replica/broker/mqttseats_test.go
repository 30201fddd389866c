package broker

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

func mqttPrimary4() *primary {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format4)
	return p
}

func TestTheLongestUnusedMQTTSessionGivesWay(t *testing.T) {
	p := mqttPrimary4()
	connect := func(part wire.MQTTCommand) *mqttEdge {
		p.now += time.Second
		return p.dial(t, "gw", part).log(wire.Registered)
	}
	for client := range uint64(wire.MaxMQTTClients - 1) {
		connect(wire.MQTTCommand{Client: 100 + client, Persistent: true})
	}
	meter := connect(wire.MQTTCommand{Client: 1, Clean: true})
	for client := range uint64(2 * wire.MaxMQTTClients) {
		e := connect(wire.MQTTCommand{Client: 2 + client, Clean: true})
		e.run(e.next(wire.MQTTCommand{Ends: true}), wire.OK, 0)
	}
	meter.run(meter.next(wire.MQTTCommand{IDs: []uint16{0}}), wire.OK, 1)
	if !connect(wire.MQTTCommand{Client: 101, Persistent: true}).Present {
		t.Error("a persistent session gave way before one that had ended")
	}
}

func TestASalvageLeavesNoMQTTPositionWithoutItsSession(t *testing.T) {
	p := mqttPrimary4()
	e := p.dial(t, "billing", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{IDs: []uint16{1}, Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 1)
	p.positioned(t, p.positionNow("billing", wire.PositionOpen, wire.MQTTPosition(new(wire.KeyOf("billing")), 1, "a/#"), 0))
	p.commitEntry(AppendDisown(nil))
	if next := p.dial(t, "billing", persistent).log(wire.Registered); len(next.Held) > 0 || !next.Doubted {
		t.Errorf("the session holds %v, and is doubted: %t", next.Held, next.Doubted)
	}
	if p.dial(t, "billing", wire.MQTTCommand{Client: 1, Clean: true}).log(wire.Registered); p.Stats().Consumers > 0 {
		t.Error("a clean start leaves the position")
	}
}

func TestAGatewaysSubscriberGivesWayAfterItsPublishers(t *testing.T) {
	p := mqttPrimary4()
	valve := p.dial(t, "gateway", persistent).log(wire.Registered)
	valve.run(valve.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
	for client := range uint64(wire.MaxMQTTClients) {
		p.now += time.Second
		p.dial(t, "gateway", wire.MQTTCommand{Client: 100 + client, Clean: true}).log(wire.Registered)
	}
	valve.run(valve.check(persistent), wire.OK, 0)
}

func TestAnMQTTSessionThatIsAwayWhenTheFormatTurnsKeepsItsPlace(t *testing.T) {
	p := mqttPrimary(64)
	e := p.dial(t, "gateway", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "t"}}}), wire.OK, 0)

	p.head.Format = uint8(wire.Format4)
	other := p.dial(t, "gateway", wire.MQTTCommand{Client: 2, Clean: true}).log(wire.Registered)
	before, after := []wire.MQTTMark{{Filter: wire.MQTTFilterHash("t"), Commit: 3}}, []wire.MQTTMark{{Filter: wire.MQTTFilterHash("t"), Commit: 4}}
	other.run(other.check(wire.MQTTCommand{Client: 2, Marks: before}), wire.OK, 0)
	other.run(other.check(wire.MQTTCommand{Client: 2, Marks: after}), wire.OK, 0)
	if marks := p.dial(t, "gateway", persistent).log(wire.Registered).Marks; !slices.Equal(marks, before) {
		t.Errorf("it resumes at %v", marks)
	}
}

func TestACleanMQTTSessionWhoseLinkDiesOnAFullDiskKeepsItsPlace(t *testing.T) {
	p, clean := mqttPrimary4(), wire.MQTTCommand{Client: 2, Clean: true}
	place := []wire.MQTTMark{{Filter: wire.MQTTFilterHash("t"), Commit: 3}}
	e := p.dial(t, "gateway", clean).log(wire.Registered)
	e.run(e.check(wire.MQTTCommand{Client: 2, Marks: place}), wire.OK, 0)
	if marks := p.dial(t, "gateway", clean).log(wire.Registered).Marks; !slices.Equal(marks, place) {
		t.Fatalf("with room on the disk it resumes at %v", marks)
	}
	p.commitEntry(AppendFull(nil, true))
	if marks := p.dial(t, "gateway", clean).log(wire.Registered).Marks; !slices.Equal(marks, place) {
		t.Errorf("it resumes at %v, and so where another session has got to", marks)
	}
}

func TestAConnectedMQTTPublisherOutlastsSubscribersThatAreLongGone(t *testing.T) {
	p := mqttPrimary4()
	connect := func(client uint64) *mqttEdge {
		p.now += time.Second
		return p.dial(t, "gateway", wire.MQTTCommand{Client: client, Persistent: true, Spares: true}).log(wire.Registered)
	}
	subscribe := func(client uint64, expiry uint32) {
		e := connect(client)
		e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}, Expiry: expiry}), wire.OK, 0)
	}
	for client := range uint64(wire.MaxMQTTClients - 1) {
		subscribe(100+client, 0)
	}
	p.now += 24 * time.Hour
	meter := connect(1)
	connect(2)
	meter.run(meter.check(persistent), wire.OK, 0)
	if !connect(100).Present {
		t.Error("a subscriber has given way")
	}

	for client := range uint64(2 * wire.MaxMQTTSeats) {
		subscribe(200+client, math.MaxUint32) // and it leaves
	}
	meter.run(meter.check(persistent), wire.OK, 0)
	want := wire.MaxMQTTClients + 2
	if p.Format().Has(rule.MQTTPersistentStay) {
		want = 2 * wire.MaxMQTTClients // with its extra ones
	}
	if sessions := p.Stats().MQTTSessions; sessions != want {
		t.Errorf("the gateway has %d sessions", sessions)
	}
}

func TestAnMQTTSessionKeepsItsNewestOutboxAmongNewcomers(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	valve := p.dial(t, "gateway", persistent).log(wire.Registered)
	outbox := wire.MQTTOutbox{
		Revision: 2, Outgoing: []wire.MQTTOutgoing{{ID: 7, Commit: 3, Received: true}}, Withheld: []uint16{5}, Spare: []uint16{6}, Drawn: 7,
		Former: []wire.MQTTFormer{{MQTTSubscription: wire.MQTTSubscription{Filter: "a/#"}, Through: []wire.Commit{2}}},
	}
	for _, stored := range []wire.MQTTOutbox{outbox, {Revision: 1}} {
		valve.run(valve.check(wire.MQTTCommand{Client: 1, Persistent: true, Sends: true, MQTTOutbox: stored}), wire.OK, 0)
	}
	valve.run(valve.next(wire.MQTTCommand{Expiry: math.MaxUint32}), wire.OK, 0)
	for client := range uint64(wire.MaxMQTTSeats) {
		p.now += time.Second
		p.dial(t, "gateway", wire.MQTTCommand{Client: 100 + client, Persistent: true}).log(wire.Registered)
	}
	if found := p.dial(t, "gateway", persistent).log(wire.Registered).MQTTOutbox; !reflect.DeepEqual(found, outbox) {
		t.Errorf("the session has %+v", found)
	}
}

func TestAConnectedMQTTSessionOutlastsTheLimitOnReceipts(t *testing.T) {
	p := mqttPrimary(1)
	p.head.Format = uint8(wire.Format6)
	meter, other := p.dial(t, "gateway", persistent).log(wire.Registered), p.dial(t, "billing", persistent).log(wire.Registered)
	meter.run(meter.next(wire.MQTTCommand{IDs: []uint16{0}, Expiry: math.MaxUint32}), wire.OK, 1) // and it leaves
	if other.run(other.check(persistent), wire.OK, 1); p.Stats().MQTTSessions != 1 {
		t.Errorf("%d sessions are left", p.Stats().MQTTSessions)
	}
}

func TestCleanMQTTClientsEndNoPersistentSession(t *testing.T) {
	for _, name := range []string{"gateway", "billing"} {
		p := mqttPrimary(64)
		p.head.Format = uint8(wire.Format6)
		visitAll := func() (present int) {
			for client := range uint64(wire.MaxMQTTClients) {
				e := p.dial(t, name, wire.MQTTCommand{Client: client, Persistent: true, Spares: true}).log(wire.Registered)
				if e.run(e.next(wire.MQTTCommand{Expiry: math.MaxUint32}), wire.OK, 0); e.Present {
					present++
				}
			}
			return present
		}
		visitAll()
		for client := range uint64(wire.MaxMQTTClients) {
			p.now += time.Second
			p.dial(t, name, wire.MQTTCommand{Client: 100 + client, Clean: true, Spares: true}).log(wire.Registered)
		}
		if present := visitAll(); present != wire.MaxMQTTClients {
			t.Errorf("%s has %d sessions left", name, present)
		}
	}
}

// visit connects a gateway's persistent client, which subscribes and leaves. It reports whether its session was present.
func (p *primary) visit(t *testing.T, client uint64) (present bool) {
	p.now += time.Second
	e := p.dial(t, "gateway", wire.MQTTCommand{Client: client, Persistent: true, Spares: true}).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Swept: true, Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}, Expiry: math.MaxUint32}), wire.OK, 0)
	return e.Present
}

func TestMadeUpMQTTIdentifiersAreLetInAndEndNoneOfAGatewaysFirstSessions(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	visitMany := func(first, count uint64) (present int) {
		for client := range count {
			present += int(wire.Flag(p.visit(t, first+client), 1))
		}
		return present
	}
	for _, first := range []uint64{0, 1000} { // the second time, the earlier ones are abandoned
		visitMany(first, 2*wire.MaxMQTTSeats)
		for client := range uint64(wire.MaxMQTTClients - 1) {
			p.dial(t, "gateway", wire.MQTTCommand{Client: first + 500 + client, Clean: true, Spares: true}).log(wire.Registered)
		}
		oldest, newest := visitMany(first, wire.MaxMQTTClients), visitMany(first+2*wire.MaxMQTTSeats-wire.MaxMQTTClients, wire.MaxMQTTClients)
		if sessions := p.Stats().MQTTSessions; oldest != wire.MaxMQTTClients || newest != wire.MaxMQTTClients || sessions > 3*wire.MaxMQTTClients {
			t.Errorf("%d of the oldest sessions are left, %d of the newest, and %d in all", oldest, newest, sessions)
		}
		for range mqttsessions.Abandoned / time.Hour {
			p.now += time.Hour
			p.commitEntry((&wire.Command{Kind: wire.KindBarrier, Heard: p.entry.Commit}).Append(nil))
		}
	}
}

func TestMQTTSessionsThatMayNotGiveWayLeaveFurtherSeats(t *testing.T) {
	for _, name := range []string{"gateway", "billing"} {
		p := mqttPrimary(64)
		p.head.Format = uint8(wire.Format6)
		for client := range uint64(2 * wire.MaxMQTTClients) {
			e := p.dial(t, name, wire.MQTTCommand{Client: client, Persistent: true, Spares: true}).log(wire.Registered)
			e.run(e.next(wire.MQTTCommand{IDs: []uint16{1}, Expiry: math.MaxUint32}), wire.OK, client+1)
		}
		p.dial(t, name, wire.MQTTCommand{Client: 100, Persistent: true, Spares: true}).log(wire.Refused)
		p.dial(t, name, wire.MQTTCommand{Client: 101, Clean: true, Spares: true}).log(wire.Registered)
		if first := p.dial(t, name, wire.MQTTCommand{Persistent: true, Spares: true}).log(wire.Registered); len(first.Held) != 1 {
			t.Errorf("the first session of %s holds %v", name, first.Held)
		}
	}
}

func TestAPersistentMQTTSessionWhoseEdgeIsSilentOutlastsANinthClient(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	for client := range uint64(wire.MaxMQTTClients + 1) {
		p.now += time.Second
		p.dial(t, "gateway", wire.MQTTCommand{Client: client, Persistent: true, Spares: true}).log(wire.Registered)
	}
	if !p.visit(t, 0) {
		t.Error("the first session has gone")
	}
}

func TestOnlyAGatewaysExtraMQTTSessionGivesWayToASeventeenth(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	for client := range uint64(2*wire.MaxMQTTClients + 1) {
		p.visit(t, client)
	}
	for client := range uint64(wire.MaxMQTTClients + 1) {
		if present := p.visit(t, client); present != (client < wire.MaxMQTTClients) {
			t.Errorf("client %d is told that its session is present: %t", client, present)
		}
	}
}

func TestAfterFormat7ASeventeenthMQTTSessionEndsNoneThatHasSubscriptions(t *testing.T) {
	for format, result := range map[wire.Format]wire.Result{wire.Format7: wire.Registered, wire.Format8: wire.Refused} {
		p := mqttPrimary(64)
		p.head.Format = uint8(format)
		for client := range uint64(2 * wire.MaxMQTTClients) {
			p.visit(t, client)
		}
		further := wire.MQTTCommand{Client: 100, Persistent: true, Spares: true, Keeps: true}
		p.dial(t, "gateway", further).log(result)
		p.dial(t, "gateway", wire.MQTTCommand{Client: 101, Clean: true, Spares: true}).log(wire.Registered)
		if present := p.visit(t, wire.MaxMQTTClients); present != (result == wire.Refused) {
			t.Errorf("in format %d the ninth session is present: %t", format, present)
		}
		for range mqttsessions.Abandoned / time.Hour {
			p.now += time.Hour
			p.commitEntry((&wire.Command{Kind: wire.KindBarrier, Heard: p.entry.Commit}).Append(nil))
		}
		further.Client++
		p.dial(t, "gateway", further).log(wire.Registered)
	}
}

func TestAGatewayThatFirstPublishedInALostHistoryMayFinishItsMQTTMessages(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	p.visit(t, persistent.Client)
	p.commitEntry(AppendDisown(nil))
	if !p.dial(t, "gateway", persistent).log(wire.Registered).Finishing {
		t.Error("its session would be called absent at once")
	}
}

func TestAnMQTTClientThatOvertakesTheEndOfItsConnectionForFinishingGetsNoOther(t *testing.T) {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format6)
	p.visit(t, persistent.Client)
	p.commitEntry(AppendDisown(nil))
	e := p.dial(t, "gateway", persistent).log(wire.Registered)
	e.run(e.next(wire.MQTTCommand{Reopens: true}), wire.OK, 0)
	p.requireRestartChangesNothing(t)
	if next := p.dial(t, "gateway", persistent).log(wire.Registered); next.Finishing || !next.Doubted {
		t.Error("its session would be called present again")
	}
}
