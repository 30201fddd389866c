package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// releasedRig is a clean session behind a proxy, which has been sent the PUBREL of record 11.
func releasedRig(t *testing.T, client string, habits uint64) *rig {
	r := newRig(t, mqtt.V311)
	r.config.ReadAll = func() bool { return true } // the proxy has
	r.send(r.Connect(client, false, 0), r.Subscribe(1, 2, "own/#"))
	r.grant(wire.MQTTSession{MQTTOutbox: wire.MQTTOutbox{Habits: habits}})
	r.positioned(wire.PositionOpen, 10)
	r.commit()
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	r.got = nil
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	return r
}

// leave answers the PUBRELs of some ids and says goodbye. It reports whether the position then moves.
func (r *rig) leave(ids ...uint16) (passes bool) {
	for _, id := range ids {
		r.send(r.Ack(nil, mqtt.PubComp, id))
	}
	r.send(mqttclient.Goodbye)
	r.Closed(r.now)
	r.poll()
	return len(r.positions) > 0
}

func TestAGoodbyeThatCrossesAPubRelInAProxyLosesNothing(t *testing.T) {
	for _, client := range []string{"", "c"} {
		var habits uint64
		for visit := range 3 {
			r := releasedRig(t, client, habits)
			if r.leave() {
				t.Errorf("at visit %d of client %q the position passes the command", visit, client)
			}
			habits = max(habits, r.sub.learnt)
		}
	}
}

func TestOnlyAClientThatLeavesBeforeItsPubCompsGoesOnGettingTracers(t *testing.T) {
	first := releasedRig(t, "c", 0)
	first.expect("pubrel 12")
	first.leave()
	for client, habits := range map[string]uint64{"c": first.sub.learnt, "": 0} {
		r := releasedRig(t, client, habits)
		if r.expect("pubrel 32768, pubrel 12"); r.last.Break != len(r.last.Write)/2 {
			t.Errorf("a TLS record begins at %d", r.last.Break)
		}
		if !r.leave(emptyID) || r.sub.learnt != 0 {
			t.Errorf("the goodbye of client %q does not count, or changes its habits to %x", client, r.sub.learnt)
		}
		r = releasedRig(t, client, habits)
		r.Closed(r.now) // its library fails at the tracer
		r.poll()
		releasedRig(t, client, r.sub.learnt).expect("pubrel 12")
	}
}

func TestAGoodbyeFinishesOnlyADeliveryWhosePubRelItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		read, completes bool
		want            wire.Commit
	}{"it answers the first": {true, false, 11}, "it leaves that unread": {false, false, 0}, "it follows the first's PUBCOMP": {true, true, 11}} {
		r := listeningRig(t, 2, 10)
		r.sub.habits, r.config.ReadAll = r.sub.habitBit(r.sub.list[0]), func() bool { return c.read }
		r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
		r.send(r.Ack(nil, mqtt.PubRec, 12))
		if r.send(r.Ack(nil, mqtt.PubComp, emptyID)); c.completes {
			r.send(r.Ack(nil, mqtt.PubComp, 12))
		}
		r.leave()
		if to := r.advances()["mqtt own/#"]; to != c.want {
			t.Errorf("if %s, the position goes to %d", name, to)
		}
	}
}

func TestAnOrdinaryVisitDoesNotEndAClientsTracers(t *testing.T) {
	r := releasedRig(t, "", 0)
	r.leave(emptyID, 12)
	if !releasedRig(t, "", r.sub.learnt).leave(emptyID) {
		t.Error("a program that leaves only at some commands runs each of those twice")
	}
}

// Behind a proxy, a client that leaves between a tracer and its PUBREL sends the same packets as Paho's subscribe.simple, which has read both.
func TestAGoodbyeInPlaceOfAPubCompProvesNoDelivery(t *testing.T) {
	r := listeningRig(t, 2, 10)
	r.sub.habits, r.config.ReadAll = r.sub.habitBit(r.sub.list[0]), func() bool { return true }
	r.deliverTo(1, wire.Delivery{}, fleetCommand(11))
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.deliverTo(r.sub.review.reader, wire.Delivery{}, fleetCommand(11))
	if !r.leave(emptyID) || !r.positions[0].Unhanded.Has(11) || !r.notes[len(r.notes)-1].Loss {
		t.Errorf("the advances are %+v, and the edge logs %+v", r.positions, r.notes)
	}
}

// These are the packets of Paho's subscribe.simple, and of a client that has not read the command.
func TestAGoodbyeInPlaceOfAPubAckConfirmsNothing(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	if r.expect("publish own/valve"); r.leave() {
		t.Errorf("the advances are %+v", r.positions)
	}
}
