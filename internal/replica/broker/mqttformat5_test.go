package broker

import (
	"math"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/mqttsessions"
)

func mqttPrimary5() *primary {
	p := mqttPrimary(64)
	p.head.Format = uint8(wire.Format5)
	return p
}

// tagged runs a command with one message for each tag, and returns what became of each.
func (e *mqttEdge) tagged(payload string, tags ...uint64) (results []wire.Result) {
	e.t.Helper()
	e.number++
	s := wire.Submit{Session: e.session, First: 1, MQTT: (&wire.MQTTCommand{Number: e.number, Tags: tags}).Append(nil)}
	for range tags {
		s.Writes = append(s.Writes, newWrite("t", payload))
	}
	first, again := e.answered(e.t, e.pack(&s)), e.answered(e.t, e.pack(&s))
	for i, reply := range first.Replies {
		if reply.Result == wire.Refused && (reply.Offset != wire.RefusedMQTTTag || again.Replies[i].Offset != wire.RefusedMQTTTag) {
			e.t.Errorf("it is refused for %d, and then for %d", reply.Offset, again.Replies[i].Offset)
		}
		results = append(results, reply.Result)
	}
	e.requireRestartChangesNothing(e.t)
	return results
}

func TestATaggedMQTTMessageIsStoredOnceAndNeverLostInSilence(t *testing.T) {
	p := mqttPrimary5()
	expect := func(got []wire.Result, want ...wire.Result) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("the messages are %v, not %v", got, want)
		}
	}
	e := p.dial(t, "gateway", persistent).log(wire.Registered)
	expect(e.tagged("same", 10, 30, 30, 0, 0), wire.Applied, wire.Applied, wire.Replayed, wire.Applied, wire.Applied)
	e = p.dial(t, "gateway", persistent).log(wire.Registered)
	expect(e.tagged("same", 30, 20, 10), wire.Replayed, wire.Applied, wire.Replayed)
	expect(e.tagged("other", 30), wire.Refused)
	for tag := range uint64(wire.MaxMQTTTags - 1) {
		e.tagged("same", 100+tag)
	}
	expect(e.tagged("same", 30, 20, 15), wire.Replayed, wire.Refused, wire.Refused)

	for client := range uint64(wire.MaxMQTTClients) {
		other := p.dial(t, "gateway", wire.MQTTCommand{Client: 2 + client, Persistent: true}).log(wire.Registered)
		other.answered(t, other.next(wire.MQTTCommand{Expiry: math.MaxUint32}))
	}
	expect(e.tagged("same", 30), wire.Replayed)
	e = p.dial(t, "gateway", wire.MQTTCommand{Client: 1, Clean: true, Persistent: true}).log(wire.Registered)
	expect(e.tagged("same", 30), wire.Applied)
}

func TestAReplacedMQTTConnectionIsSummoned(t *testing.T) {
	p := mqttPrimary5()
	old := p.dial(t, "gateway", persistent).log(wire.Registered)
	if summoned := p.commitEntry(p.dial(t, "gateway", persistent).connect.Append(nil)).Summoned; !slices.Equal(summoned, []wire.SessionID{old.session}) {
		t.Errorf("the connections %v are summoned, not %d", summoned, old.session)
	}
}

func TestANinthMQTTClientGetsOnlyTheSessionOfOneThatIsGone(t *testing.T) {
	p := mqttPrimary5()
	hello := func(client uint64, defers bool) wire.MQTTCommand {
		return wire.MQTTCommand{Client: client, Clean: true, Spares: true, Defers: defers}
	}
	var eight []*mqttEdge
	for client := range uint64(wire.MaxMQTTClients) {
		eight = append(eight, p.dial(t, "gateway", hello(client, true)).log(wire.Registered))
	}
	const gone = 3
	for _, want := range []wire.Result{wire.Refused, wire.Registered} {
		p.now += time.Minute
		ninth := p.dial(t, "gateway", hello(9, true))
		if summoned := p.commitEntry(ninth.connect.Append(nil)).Summoned; len(summoned) != len(eight) {
			t.Fatalf("the connections %v are summoned", summoned)
		}
		ninth.log(wire.Conflict)
		for client, e := range eight {
			if client != gone || want == wire.Refused {
				e.run(e.check(wire.MQTTCommand{Client: uint64(client)}), wire.OK, 0)
			}
		}
		p.now += 2 * time.Second
		p.dial(t, "gateway", hello(9, false)).log(want)
	}
	for client, e := range eight {
		e.run(e.next(wire.MQTTCommand{}), map[bool]wire.Result{false: wire.OK, true: wire.SessionEnded}[client == gone], 0)
	}
}

func TestAnMQTTClientThatKeepsForgettingItsIDsIsNamed(t *testing.T) {
	p, hello, limit := mqttPrimary5(), wire.MQTTCommand{Client: 1, Persistent: true, Label: "meter"}, wire.MQTTHeldLimit(wire.Format5)
	e := p.dial(t, "gateway", hello).log(wire.Registered)
	for len(e.Held) < limit {
		if count, _ := p.ForgetfulClients(9); (count == 1) != (len(e.Held) >= limit/2) {
			t.Fatalf("with %d ids held, %d clients are named", len(e.Held), count)
		}
		var part wire.MQTTCommand
		for i := range wire.MaxMQTTHeld {
			part.IDs = append(part.IDs, uint16(1+len(e.Held)+i))
		}
		e.run(e.next(part), wire.OK, uint64(len(e.Held)+wire.MaxMQTTHeld))
		e = p.dial(t, "gateway", hello).log(wire.Registered)
	}
	if _, named := p.ForgetfulClients(9); !slices.Equal(named, []mqttsessions.ForgetfulClient{{Credential: "gateway", Client: "meter", Held: limit, Limit: limit}}) {
		t.Errorf("the clients are %+v", named)
	}
	hello.Clean = true
	p.dial(t, "gateway", hello).log(wire.Registered)
	if count, _ := p.ForgetfulClients(9); count > 0 {
		t.Error("it is still named after a clean start")
	}
}

func TestAnMQTTConnectThatHasBeenOvertakenNeedsNoLog(t *testing.T) {
	p := mqttPrimary5()
	overtaken := p.dial(t, "gateway", persistent)
	granted := p.dial(t, "gateway", persistent).log(wire.Registered)
	for e, useless := range map[*mqttEdge]bool{overtaken: true, granted: false, p.dial(t, "gateway", persistent): false} {
		command := e.connect.Append(nil)
		var a wire.Answer
		if err := a.Decode(wire.Frame(p.Peek(nil, command)).Body()); err != nil || (a.Result == wire.Stale) != useless || (p.Appraise(command, 0)[0].Use == NoUse) != useless {
			t.Errorf("a CONNECT that is useless (%t) is answered %v and appraised as %+v", useless, a.Result, p.Appraise(command, 0))
		}
	}
}

func TestOnAFullDiskANinthMQTTClientIsRefused(t *testing.T) {
	p := mqttPrimary5()
	hello := func(client uint64) wire.MQTTCommand {
		return wire.MQTTCommand{Client: client, Clean: true, Spares: true, Lapses: true, Defers: true}
	}
	var eight []*mqttEdge
	for client := range uint64(wire.MaxMQTTClients) {
		eight = append(eight, p.dial(t, "gateway", hello(client)).log(wire.Registered))
	}
	p.commitEntry(AppendFull(nil, true))
	for _, wait := range []time.Duration{time.Minute, 2 * mqttsessions.Vanished} {
		p.now += wait
		ninth := p.dial(t, "gateway", hello(9)).log(wire.Refused)
		if use := p.Appraise(ninth.connect.Append(nil), 0)[0].Use; use != NoUse {
			t.Errorf("its CONNECT is rated %d, and so uses up the disk's reserve", use)
		}
	}
	for _, e := range eight {
		e.run(e.next(wire.MQTTCommand{Ends: true}), wire.OK, 0)
	}
	p.dial(t, "gateway", hello(9)).log(wire.Registered)
}
