package mqttconn

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// deliverTo answers a subscription's last read with records.
func (r *rig) deliverTo(reader uint32, m wire.Delivery, records ...wire.Record) {
	for _, fetch := range slices.Backward(r.fetches) {
		if fetch.Reader != reader {
			continue
		}
		var data []byte
		m.ID, m.Result, m.Through = fetch.ID, wire.OK, max(m.Through, fetch.After)
		for i := range records {
			data, m.Through = records[i].AppendStamped(data), max(m.Through, records[i].Commit)
		}
		r.Delivered(r.now, &m, data)
		r.poll()
		return
	}
	r.t.Fatalf("reader %d has not read", reader)
}

func record(commit wire.Commit, topic string) wire.Record {
	return wire.Record{Commit: commit, Topic: []byte(topic), Payload: []byte("open")}
}

// addSubscription has a listening rig subscribe to another filter, whose position is at a commit number.
func (r *rig) addSubscription(filter string, position wire.Commit) {
	r.send(r.Subscribe(2, 1, filter))
	r.positioned(wire.PositionOpen, position)
	r.commit()
}

// advances answers the operations on positions, and returns how far each name is advanced.
func (r *rig) advances() map[string]wire.Commit {
	to := map[string]wire.Commit{}
	for len(r.positions) > 0 {
		p := r.positions[0]
		r.positions, to[string(p.Name)] = r.positions[1:], p.Commit
		r.Positioned(r.now, &wire.Positioned{ID: p.ID, Result: wire.OK, Commit: p.Commit})
		r.poll()
	}
	return to
}

func TestOverlappingFiltersDeliverOneCopyWhosePubackMovesBoth(t *testing.T) {
	const receiveMaximum = 0x21
	r := listeningRig(t, 1, 10, receiveMaximum, 0, 2)
	r.addSubscription("own/valve", 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"), record(12, "own/lamp"))
	r.deliverTo(2, wire.Delivery{Through: 12}, record(11, "own/valve"))
	got := r.got
	r.expect("suback 2 (01), publish own/valve, publish own/lamp")
	r.expectNoAdvance("nothing is acknowledged")
	r.send(r.Ack(nil, mqtt.PubAck, got[1].ID))
	if to := r.advances(); to["mqtt own/#"] != 11 || to["mqtt own/valve"] != 12 {
		t.Errorf("the positions go to %v", to)
	}
}

func TestALaterSubscriptionGetsNothingThatTheClientHasHad(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"), record(12, "own/valve"))
	got := r.got
	r.send(r.Ack(nil, mqtt.PubAck, got[0].ID))
	r.advances()
	r.addSubscription("own/valve", 7)
	r.deliverTo(2, wire.Delivery{}, record(9, "own/valve"), record(11, "own/valve"), record(12, "own/valve"))
	r.expect("publish own/valve, publish own/valve, suback 2 (01)")
	if to := r.advances(); to["mqtt own/valve"] != 11 {
		t.Errorf("the positions go to %v, though record 12 is not acknowledged", to)
	}
}

func TestWhatAnEarlierConnectionMayHaveSentHasDUP(t *testing.T) {
	dups := func(r *rig) (flags []bool) {
		for _, p := range r.got {
			flags = append(flags, p.Dup)
		}
		return flags
	}
	r := listeningRig(t, 1, 2) // and its CONNECT is number 5
	r.deliverTo(1, wire.Delivery{}, record(4, "own/a"), record(6, "own/a"))
	if !slices.Equal(dups(r), []bool{true, false}) {
		t.Errorf("DUP is %v", dups(r))
	}

	r = newRig(t, mqtt.V311)
	r.config.ReadsElsewhere = true
	r.send(r.Connect("c", false, 0))
	r.grant(wire.MQTTSession{})
	r.addSubscription("own/#", 100)
	r.got = nil
	r.deliverTo(1, wire.Delivery{}, record(101, "own/a"))
	r.deliverTo(1, wire.Delivery{CaughtUp: true}, record(102, "own/a"))
	r.deliverTo(1, wire.Delivery{CaughtUp: true}, record(103, "own/a"))
	if !slices.Equal(dups(r), []bool{true, true, false}) || r.fetches[1].Wait != 0 || r.fetches[2].Wait == 0 {
		t.Errorf("in another group DUP is %v, after the reads %+v", dups(r), r.fetches)
	}
}

func TestAMessageHasItsRecordsWholeIdentity(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{View: 0xabc}, record(11, "own/a"))
	if got := describe(r.got[0].Properties); got != `[harrowgate-commit="11" harrowgate-view="0000000000000abc"]` {
		t.Errorf("it has %s", got)
	}
}

func TestATopicThatMQTTCannotCarryIsEscaped(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a+b#", "own/\u0096", "own/\ufffe", "own/50%é")
	for i, p := range r.got {
		if _, marked := p.Properties.User(escapedProperty); marked != (i < 3) {
			t.Errorf("%q is marked as escaped: %t", p.Topic, marked)
		}
	}
	r.expect("publish own/a%2Bb%23, publish own/%C2%96, publish own/%EF%BF%BE, publish own/50%é")
}

func expiring(commit wire.Commit, life time.Duration, binding bool) wire.Record {
	r := record(commit, "own/valve")
	r.Expiry, r.Judgement = 1, wire.Judgement{Expires: 1, Life: life, Binding: binding}
	return r
}

func TestAGatewayIsNotSentWhatExpiredWhileItWaitedAtTheEdge(t *testing.T) {
	for _, version := range []mqtt.Version{mqtt.V311, mqtt.V5} {
		r := listeningRig(t, 1, 10)
		r.writer.Version, r.Version, r.sub.sendWindow = version, version, 1
		r.now = time.Second // since it asked
		r.deliverTo(1, wire.Delivery{}, expiring(11, time.Second, true), record(12, "own/a"), expiring(13, 3*time.Second, true), record(14, "own/b"))
		r.now = 3 * time.Second
		r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
		r.send(r.Ack(nil, mqtt.PubAck, r.got[1].ID))
		r.expect("publish own/a, publish own/b")
		if to := r.advances(); to["mqtt own/#"] != 14 {
			t.Errorf("the position goes to %v", to)
		}
	}
}

func TestAConsumerIsToldHowLongARecordLastsOrThatItHasExpired(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.now = 1500 * time.Millisecond
	r.deliverTo(1, wire.Delivery{}, expiring(11, time.Minute, false), expiring(12, time.Second, false))
	if want := `[2=58 harrowgate-commit="11"]`; describe(r.got[0].Properties) != want {
		t.Errorf("the first has %s", describe(r.got[0].Properties))
	}
	if want := `[harrowgate-expired="true" harrowgate-commit="12"]`; describe(r.got[1].Properties) != want || string(r.got[1].Payload) != "open" {
		t.Errorf("the second has %s and %q", describe(r.got[1].Properties), r.got[1].Payload)
	}
}

func TestAPositionIsToldItsFilterAndThatItsSubscriptionHasEnded(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.send(r.Subscribe(2, 1, "own/+"))
	if filter := string(r.positions[0].Filter); filter != "own/+" {
		t.Errorf("the position is opened with the filter %q", filter)
	}
	r.positioned(wire.PositionOpen, 10)
	r.commit()
	r.send(r.Unsubscribe(3, "own/+"))
	if !r.positions[0].Unsubscribed {
		t.Errorf("its last operation is %+v", r.positions[0])
	}
	r.positioned(wire.PositionAdvance, 10)
	r.commit()
	r.expect("suback 2 (01), unsuback 3")
}

func TestAnIdleConnectionLearnsThatItHasBeenReplaced(t *testing.T) {
	for _, missed := range []bool{false, true} {
		r := listeningRig(t, 1, 10)
		r.manual, r.now = true, time.Minute
		if r.send(mqttclient.Ping); r.submit != nil {
			t.Fatal("a ping costs the log a command")
		}
		if missed {
			r.primaries++
			r.send(mqttclient.Ping)
		} else {
			r.Summoned(r.now)
			r.poll()
		}
		if r.got = nil; r.submit == nil {
			t.Fatal("it does not ask the cluster")
		}
		r.answer(&wire.Answer{Result: wire.SessionEnded})
		r.expect("disconnect (8e)")
	}
}

func TestAConnectWaitsForSummonedSessionsAndIsThenRefused(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.send(r.Connect("ninth", false, 0))
	for part := new(wire.MQTTCommand); part.Decode(r.submit) == nil && part.Defers; {
		r.answer(&wire.Answer{Result: wire.Conflict, MQTT: (&wire.MQTTSession{Crowded: true}).Append(nil)})
		if r.submit == nil {
			r.now = r.last.Wake
			r.poll()
		}
	}
	r.answer(&wire.Answer{Result: wire.Refused})
	if r.expect("connack (97)"); r.now < longPatience || r.now > longPatience+mostPause {
		t.Errorf("it waited for %v", r.now)
	}
}
