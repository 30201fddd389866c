package mqttconn

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// listeningRig has a gateway's subscription to own/#, with its shared position at a commit number.
func listeningRig(t *testing.T, qos uint8, position wire.Commit, properties ...byte) *rig {
	t.Helper()
	r := newRig(t, mqtt.V5)
	r.send(mqttclient.Codec{Version: mqtt.V5, Properties: properties}.Connect("c", false, 0), r.Subscribe(1, qos, "own/#"))
	r.grant(wire.MQTTSession{})
	r.positioned(wire.PositionOpen, position)
	r.commit()
	r.got = nil
	return r
}

func (r *rig) expectNoAdvance(why string) {
	r.t.Helper()
	if len(r.positions) > 0 {
		r.t.Fatalf("the position goes to %d, though %s", r.positions[0].Commit, why)
	}
}

func TestAPubackFromBeforeAReconnectionMeansItsOwnRecord(t *testing.T) {
	first := listeningRig(t, 1, 10)
	first.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
	late := first.Ack(nil, mqtt.PubAck, first.got[1].ID)

	r := listeningRig(t, 1, 11)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/b", "own/c")
	r.send(late, r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.positioned(wire.PositionAdvance, 12)
}

func TestARepeatedPubackDoesNotPassARecordWithTheSameID(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	twice := r.Ack(nil, mqtt.PubAck, r.got[0].ID)
	r.send(twice)
	r.positioned(wire.PositionAdvance, 11)
	record := wire.Record{Commit: 11 + math.MaxInt16, Topic: []byte("own/b")}
	r.Delivered(r.now, &wire.Delivery{ID: r.fetches[1].ID, Result: wire.OK, Through: record.Commit}, record.AppendStamped(nil))
	r.poll()
	r.send(twice)
	r.expect("publish own/a, publish own/b")
	r.expectNoAdvance("the second record is not acknowledged")
}

func TestAPositionWaitsForAPubackThoughQoS0WasAskedFor(t *testing.T) {
	r := listeningRig(t, 0, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.expectNoAdvance("the record may not have arrived")
	r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.positioned(wire.PositionAdvance, 11)
}

func TestAFleetCommandThatExpiresAtTheEdgeIsReadAgain(t *testing.T) {
	r := listeningRig(t, 1, 10)
	command := expiring(11, time.Second, true)
	command.Session, command.Headers = 11, wire.Headers(nil).Add([]byte(wire.CommandHeader), []byte("id"))
	r.now = 2 * time.Second
	r.deliverTo(1, wire.Delivery{}, command)
	r.expectNoAdvance("the cluster would count the command as delivered")
	if r.expect(""); len(r.fetches) != 2 || r.fetches[1].After != 10 {
		t.Errorf("it reads %+v", r.fetches)
	}
}

// advanced answers an advance, which must say whether the client has yet to be told of a gap.
func (r *rig) advanced(commit wire.Commit, untold bool) {
	r.t.Helper()
	if len(r.positions) > 0 && r.positions[0].Untold != untold {
		r.t.Errorf("the advance to %d says that a notice is owed: %t", r.positions[0].Commit, !untold)
	}
	r.positioned(wire.PositionAdvance, commit)
}

func TestAGapThatAPositionHasPassedIsToldOnALaterConnection(t *testing.T) {
	const maxPacketSize = 0x27
	r := listeningRig(t, 1, 10, maxPacketSize, 0, 0, 0, 150)
	r.full = true
	r.deliver(wire.Delivery{Result: wire.OK}, "own/"+strings.Repeat("x", 200))
	r.advanced(11, true)

	r = newRig(t, mqtt.V5)
	r.send(r.Connect("c", false, 0), r.Subscribe(1, 1, "own/+/v"))
	r.grant(wire.MQTTSession{})
	open := r.positions[0]
	r.positions = nil
	r.Positioned(r.now, &wire.Positioned{ID: open.ID, Result: wire.OK, Commit: 11, Made: 3, Untold: true})
	r.poll()
	r.commit()
	r.got = nil
	r.deliver(wire.Delivery{Result: wire.OK}, "own/other", "own/a/v", "own/b/v")
	if len(r.got) != 2 || !bytes.Contains(r.got[0].Properties, []byte(releasedProperty)) || bytes.Contains(r.got[1].Properties, []byte(releasedProperty)) {
		t.Fatalf("the client got %+v", r.got)
	}
	r.advanced(12, true) // the message that tells of the gap may not have arrived
	r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.advanced(13, false)
}

func TestAGapHoldsNoRecordsOnAFullDisk(t *testing.T) {
	const maxPacketSize = 0x27
	r := listeningRig(t, 1, 10, maxPacketSize, 0, 0, 0, 150)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/"+strings.Repeat("x", 200))
	r.full = true
	r.positioned(wire.PositionAdvance, 11)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	if len(r.got) != 1 || !bytes.Contains(r.got[0].Properties, []byte(releasedProperty)) {
		t.Errorf("the client got %+v", r.got)
	}
}

// The subscription's own position waits for a deletion that the full disk puts off, and its shared one may be what fills the disk.
func TestANewSubscriptionReadsAFullDiskWhateverItsSubackWaitsFor(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.manual, r.full = true, true
	r.sub.unswept = []wire.MQTTSessionPosition{wire.MQTTSessionPositionOf(r.client, "own/old")}
	r.poll()
	r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: wire.RetryLater})
	r.positions = nil
	r.send(r.Subscribe(1, 1, "own/#"))
	r.positioned(wire.PositionOpen, 0)
	r.commit()
	if r.expect(""); len(r.fetches) == 0 {
		t.Error("the subscription does not read")
	}
}

func TestRecordsThatAClientCannotTakeArePassedOver(t *testing.T) {
	const maxPacketSize = 0x27
	r := listeningRig(t, 1, 10, maxPacketSize, 0, 0, 0, 150)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/"+strings.Repeat("x", 200), "own/a")
	got := r.got
	r.expect("publish own/a")
	if !bytes.Contains(got[0].Properties, []byte(releasedProperty)) || len(r.notes) != 1 {
		t.Errorf("the client got %+v, and the log %v", got, r.notes)
	}
}

func TestAcknowledgementsCountBeforeAndAfterAnUnsubscribe(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
	got := r.got
	r.send(r.Ack(nil, mqtt.PubAck, got[0].ID), r.Unsubscribe(2, "own/#"))
	if r.submit != nil {
		t.Error("the UNSUBSCRIBE goes ahead of the position")
	}
	r.positioned(wire.PositionAdvance, 11)
	r.commit()
	r.expect("publish own/a, publish own/b, unsuback 2")
	r.send(r.Ack(nil, mqtt.PubAck, got[1].ID))
	r.positioned(wire.PositionAdvance, 12)
}

func TestOnlyAnEdgeThatStaysCutOffSendsASubscriberAway(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		r := listeningRig(t, 1, 10)
		r.config.ReadsElsewhere = elsewhere
		for r.now = time.Second; r.now <= time.Second+answerPatience; r.now += time.Second {
			if r.poll(); r.hungUp {
				t.Fatalf("it hangs up after %v", r.now)
			}
			r.deliver(wire.Delivery{Result: wire.RetryLater, Elsewhere: true})
		}
		if !elsewhere {
			r.expectClosed(mqtt.Unavailable)
		} else if r.hungUp {
			t.Error("another group's outage ends the connection")
		}
	}
}

func TestAPositionInAGroupThatIsDownDoesNotEndPublishing(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.config.ReadsElsewhere = true
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.now, r.positions = answerPatience, nil
	r.send(r.message(1, 1))
	r.commit()
	r.expect("publish own/a, puback 1")
	r.positioned(wire.PositionAdvance, 11)
}

// An edge drops a read whose id is not above the last.
func TestTheIDsOfReadsDoNotWrap(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.sub.requests = math.MaxUint32
	r.deliver(wire.Delivery{Result: wire.OK})
	if r.fetches[1].ID <= r.fetches[0].ID {
		t.Errorf("read %d follows read %d", r.fetches[1].ID, r.fetches[0].ID)
	}
}

func TestASubscriptionThatIsNoLongerAllowedMakesTheSessionAbsent(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.send(r.Connect("c", true, 0))
	r.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "+/energy", Options: 1}}})
	if r.got[0].Present {
		t.Error("the client has no reason to subscribe again")
	}
	r.send(mqttclient.Ping)
	if part, _ := r.commit(); !part.Subscribes || len(part.Subscriptions) > 0 {
		t.Errorf("the session keeps the subscription and its position: %+v", part)
	}
}

func TestWordOfAGapDoesNotMakeARecordTooLarge(t *testing.T) {
	const maxPacketSize = 0x27
	r := listeningRig(t, 1, 10, maxPacketSize, 0, 0, 0, 150)
	topic := func(size int) string { return "own/" + strings.Repeat("x", size) }
	r.deliver(wire.Delivery{Result: wire.OK}, topic(200), topic(100), topic(130), "own/a")
	got := r.got
	r.expect("publish " + topic(100) + ", publish " + topic(130) + ", publish own/a")
	if !bytes.Contains(got[0].Properties, []byte(commitProperty)) || !bytes.Contains(got[2].Properties, []byte(releasedProperty)) {
		t.Errorf("the client got %+v", got)
	}
}

func TestRecordsThatAreGivenBackAreReadAgainOnceTheClientHasRoom(t *testing.T) {
	const receiveMaximum = 0x21
	r := listeningRig(t, 1, 10, receiveMaximum, 0, 1)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
	r.GiveBack(r.fetches[0].Reader)
	if r.poll(); r.HasUnsent(r.fetches[0].Reader) || len(r.fetches) > 1 {
		t.Fatalf("it keeps the records, or asks for them at once: %+v", r.fetches)
	}
	r.send(r.Ack(nil, mqtt.PubAck, r.got[0].ID))
	r.positioned(wire.PositionAdvance, 11)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/b")
	if r.expect("publish own/a, publish own/b"); r.fetches[1].After != 11 {
		t.Errorf("it goes on after %d", r.fetches[1].After)
	}
}

func TestRecordsDoNotWaitLongForASubscriptionThatCannotBegin(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.send(r.Subscribe(2, 1, "own/other"))
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.expect("")
	r.now = r.last.Wake
	if r.poll(); r.now != startPatience {
		t.Errorf("it waits until %v", r.now)
	}
	r.expect("publish own/a")
}
