package broker

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

func (e *mqttEdge) check(connect wire.MQTTCommand) *wire.Command {
	connect.Checks, connect.Clean = true, false
	return e.pack(&wire.Submit{Session: e.session, MQTT: connect.Append(nil)})
}

func TestAnMQTTCheckFailsForAReplacedConnectionAndNotForAForgottenCleanOne(t *testing.T) {
	p, clean := mqttPrimary4(), wire.MQTTCommand{Client: 1, Clean: true}
	replaced := p.dial(t, "screen", clean).log(wire.Registered)
	next := p.dial(t, "screen", clean).log(wire.Registered)
	next.run(next.next(wire.MQTTCommand{Ends: true}), wire.OK, 0)
	replaced.run(replaced.check(clean), wire.SessionEnded, 0)

	forgotten := p.dial(t, "screen", clean).log(wire.Registered)
	seats := uint64(wire.MaxMQTTClients)
	if p.Format().Has(rule.MQTTPersistentStay) {
		seats = wire.MaxMQTTSeats
	}
	for client := range seats {
		p.now += time.Second
		p.dial(t, "screen", wire.MQTTCommand{Client: 2 + client, Clean: true}).log(wire.Registered)
	}
	forgotten.run(forgotten.next(wire.MQTTCommand{}), wire.SessionEnded, 0)
	forgotten.run(forgotten.check(clean), wire.OK, 0)
}

func TestAnMQTTSessionThatIsCheckedIsNotAbandoned(t *testing.T) {
	p := mqttPrimary4()
	var readers []*mqttEdge
	for client := range uint64(wire.MaxMQTTClients) {
		e := p.dial(t, "billing", wire.MQTTCommand{Client: 100 + client, Persistent: true}).log(wire.Registered)
		e.run(e.next(wire.MQTTCommand{Subscribes: true, Subscriptions: []wire.MQTTSubscription{{Filter: "a/#"}}}), wire.OK, 0)
		readers = append(readers, e)
	}
	p.now += mqttsessions.Abandoned
	checkAll := func() {
		for i, e := range readers {
			e.run(e.check(wire.MQTTCommand{Client: 100 + uint64(i), Persistent: true}), wire.OK, 0)
		}
	}
	checkAll()
	want := wire.Refused
	if p.Format().Has(rule.MQTTPersistentStay) {
		want = wire.Registered // in a further seat
	}
	p.dial(t, "billing", persistent).log(want)
	checkAll()
}

func TestAnOustedMQTTConnectionLearnsWhetherItsLastCommandRan(t *testing.T) {
	p := mqttPrimary4()
	e := p.dial(t, "gw", persistent).log(wire.Registered)
	ran := e.next(wire.MQTTCommand{IDs: []uint16{0}, Refuses: true})
	e.run(ran, wire.OK, 1)
	if !p.dial(t, "gw", persistent).log(wire.Registered).Refused {
		t.Error("the next connection does not know that a message was refused")
	}
	for cmd, want := range map[*wire.Command]int{ran: 1, e.next(wire.MQTTCommand{IDs: []uint16{0}}): 0} {
		if a := e.answered(t, cmd); a.Result != wire.SessionEnded || len(a.Replies) != want {
			t.Errorf("the answer is %+v, and should have %d replies", a, want)
		}
	}
}

func TestAnMQTTConnectThatDefersWaitsForTheLastWord(t *testing.T) {
	p := mqttPrimary4()
	e := p.dial(t, "gw", persistent).log(wire.Registered)
	next := p.dial(t, "gw", wire.MQTTCommand{Client: 1, Persistent: true, Defers: true}).log(wire.Conflict)
	var told wire.MQTTSession
	if a := e.answered(t, e.next(wire.MQTTCommand{IDs: []uint16{0}, Unconfirmed: true})); a.Result != wire.OK || told.Decode(a.MQTT) != nil || !told.Wanted {
		t.Errorf("the earlier connection is answered %+v", a)
	}
	if a := e.answered(t, next.connect); a.Next != 1 || told.Decode(a.MQTT) != nil || !told.Unconfirmed {
		t.Errorf("the CONNECT is answered %+v", a)
	}
	e.run(e.next(wire.MQTTCommand{Expiry: 1}), wire.OK, 1)
	if next.log(wire.Registered).Wanted {
		t.Error("the new connection is told to leave")
	}
}
