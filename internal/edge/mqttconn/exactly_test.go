package mqttconn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// In these stories a record's packet id is its commit number plus 1.

func atQoS2(filters ...string) wire.MQTTSession {
	found := wire.MQTTSession{Present: true}
	for _, filter := range filters {
		found.Subscriptions = append(found.Subscriptions, wire.MQTTSubscription{Filter: filter, Options: 2})
	}
	return found
}

// resumedRig resumes a session whose subscriptions have these positions.
func resumedRig(t *testing.T, gateway bool, found wire.MQTTSession, positions ...wire.Commit) *rig {
	r := newRig(t, mqtt.V5)
	r.config.Gateway = gateway
	r.send(r.Connect("c", true, 0))
	r.grant(found)
	r.got = r.got[1:]
	r.open(positions...)
	return r
}

func (r *rig) open(positions ...wire.Commit) {
	for _, commit := range positions {
		r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: wire.OK, Commit: commit, Made: 3})
		r.positions = r.positions[1:]
		r.poll()
	}
}

// exactRig resumes a consumer's subscription at QoS 2, whose position is 10.
func exactRig(t *testing.T, outgoing ...wire.MQTTOutgoing) *rig {
	found := atQoS2("own/#")
	found.Outgoing = outgoing
	return resumedRig(t, false, found, 10)
}

// run answers every packet as a client does that hands on a message at QoS 2 at its PUBREL. It returns what the program gets.
func (r *rig) run(advances bool) (topics []string) {
	held := map[uint16]string{}
	for len(r.got) > 0 {
		p := r.got[0]
		switch r.got = r.got[1:]; {
		case p.Type == mqtt.Publish && p.QoS == 2:
			held[p.ID] = p.Topic
			r.send(r.Ack(nil, mqtt.PubRec, p.ID))
		case p.Type == mqtt.Publish:
			topics = append(topics, p.Topic)
			r.send(r.Ack(nil, mqtt.PubAck, p.ID))
		case p.Type == mqtt.PubRel:
			if topic, found := held[p.ID]; found {
				topics = append(topics, topic)
			}
			delete(held, p.ID)
			r.send(r.Ack(nil, mqtt.PubComp, p.ID))
		}
		if advances && len(r.got) == 0 {
			r.advances()
		}
	}
	return topics
}

func records(after wire.Commit, count int, topic string) (list []wire.Record) {
	for i := range wire.Commit(count) {
		list = append(list, record(after+1+i, topic))
	}
	return list
}

func fleetCommand(commit wire.Commit) wire.Record {
	r := record(commit, "own/valve")
	r.Session, r.Headers = wire.SessionID(commit), wire.Headers(nil).Add([]byte(wire.CommandHeader), []byte("id"))
	return r
}

func noticeOf(r wire.Record) wire.Record {
	r.Payload, r.Judgement = nil, wire.Judgement{Expires: 1, Expired: true, Binding: true}
	return r
}

func TestAtQoS2EachPacketWaitsForTheSessionAndThePositionForThePubComp(t *testing.T) {
	r := exactRig(t)
	r.manual = true
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b")
	r.expect("")
	part, _ := r.commit()
	if first := r.got[0]; len(part.Outgoing) != 2 || first.ID != part.Outgoing[0].ID || first.QoS != 2 {
		t.Fatalf("it stores %+v, and sends %+v", part.Outgoing, first)
	}
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.expect("publish own/a, publish own/b")
	r.commit()
	r.expect("pubrel 12")
	r.manual = false
	r.poll()
	r.expectNoAdvance("the program may not have the record")
	r.send(r.Ack(nil, mqtt.PubComp, 12))
	r.positioned(wire.PositionAdvance, 11)
}

func TestAResumedSessionFinishesItsDeliveriesUnderTheirIDs(t *testing.T) {
	passed, gone, repeated := wire.MQTTOutgoing{ID: 700, Commit: 10}, wire.MQTTOutgoing{ID: 701, Commit: 11}, wire.MQTTOutgoing{ID: 702, Commit: 12}
	r := exactRig(t, repeated, gone, passed)
	r.expect("pubrel 700")
	r.deliverTo(1, wire.Delivery{}, record(12, "own/a"))
	if r.got[1].ID != repeated.ID {
		t.Errorf("the repeat is %+v", r.got[1])
	}
	r.expect("pubrel 701, publish own/a")
}

func TestEachCopyOfARecordIsFinishedUnderItsOwnID(t *testing.T) {
	resume := func(found wire.MQTTSession) *rig {
		r := resumedRig(t, false, found, 10, 10)
		r.deliverTo(2, wire.Delivery{}, record(11, "own/a"))
		r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
		return r
	}
	found := atQoS2("own/#", "own/a")
	found.Subscriptions[0].ID, found.Subscriptions[1].ID = 1, 2
	r := resume(found)
	narrow, wide := r.got[0].ID, r.got[1].ID
	r.send(r.Ack(nil, mqtt.PubRec, narrow))

	r = resume(r.kept)
	got := r.got
	if r.expect(fmt.Sprintf("pubrel %d, publish own/a", narrow)); got[1].ID != wide || narrow == wide {
		t.Errorf("the copies had the ids %d and %d, and the second is repeated as %d", narrow, wide, got[1].ID)
	}
}

func TestAProgramGetsTheRecordsOfSeveralFiltersInOrder(t *testing.T) {
	for _, qos := range []uint8{1, 2} {
		found := atQoS2("own/open", "own/close")
		found.Subscriptions[1].Options = qos
		r := resumedRig(t, false, found, 10, 10)
		r.deliverTo(1, wire.Delivery{Through: 14}, record(11, "own/open"), record(13, "own/open"))
		r.deliverTo(2, wire.Delivery{}, record(12, "own/close"), record(14, "own/close"))
		if got := strings.Join(r.run(true), " "); got != "own/open own/close own/open own/close" {
			t.Errorf("with the second filter at QoS %d, the program gets %s", qos, got)
		}
	}
}

func TestNoPubRelPassesOneFromBeforeASplit(t *testing.T) {
	d := newDashboard(t, 1)
	d.sub.list[0].Options = 2
	d.serve(0, 20, 20)
	d.split()
	d.serve(1, 101, 101)
	d.send(d.Ack(nil, mqtt.PubRec, d.got[1].ID))
	d.expect("publish own/a, publish own/b")
}

func TestACleanSessionsPositionWaitsForThePubComp(t *testing.T) {
	r := listeningRig(t, 2, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.expect("publish own/a, pubrel 12")
	r.expectNoAdvance("the PUBREL may not have arrived")
	r.send(r.Ack(nil, mqtt.PubComp, 12))
	r.positioned(wire.PositionAdvance, 11)
}

func TestOnlyAPubCompOnTheConnectionOfItsPublishProvesADelivery(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		r := resumedRig(t, true, atQoS2("own/#"), 10)
		r.deliverTo(1, wire.Delivery{}, fleetCommand(11))
		r.send(r.Ack(nil, mqtt.PubRec, 12))
		if r.expect("publish own/valve"); reconnects {
			r = resumedRig(t, true, r.kept, 10)
			r.deliverTo(1, wire.Delivery{}, fleetCommand(11))
		}
		r.deliverTo(r.sub.review.reader, wire.Delivery{}, fleetCommand(11))
		r.expect("pubrel 12")
		if r.send(r.Ack(nil, mqtt.PubComp, 12)); r.positions[0].Unhanded.Has(11) != reconnects {
			t.Errorf("with a reconnection: %t, the advance is %+v", reconnects, r.positions[0])
		}
	}
}

func TestACommandThatHasEndedGetsNoPubRel(t *testing.T) {
	pubrec := mqttclient.Codec{}.Ack(nil, mqtt.PubRec, 12)
	returns := func(r *rig) *rig {
		r = resumedRig(t, true, r.kept, 10)
		r.deliverTo(1, wire.Delivery{}, noticeOf(fleetCommand(11)))
		return r
	}
	for name, story := range map[string]func(*rig) *rig{
		"it expires before its PUBREC":     func(r *rig) *rig { r.now = time.Minute; r.send(pubrec); return r },
		"it ends while the client is away": returns,
		"the same after its PUBREC":        func(r *rig) *rig { r.send(pubrec); return returns(r) },
		"it is cancelled before its PUBREC": func(r *rig) *rig {
			r.send(pubrec)
			r.deliverTo(r.sub.review.reader, wire.Delivery{}, noticeOf(fleetCommand(11)))
			return r
		},
	} {
		r, command := resumedRig(t, true, atQoS2("own/#"), 10), fleetCommand(11)
		command.Expiry, command.Judgement = 1, expiring(11, time.Minute, true).Judgement
		r.deliverTo(1, wire.Delivery{}, command)
		r.expect("publish own/valve")
		if r = story(r); len(r.got) > 0 || len(r.positions) == 0 || !r.positions[0].Unhanded.Has(11) {
			t.Fatalf("if %s, the client gets %+v, and the advances are %+v", name, r.got, r.positions)
		}
		r.advances()
		r = resumedRig(t, true, r.kept, 11)
		r.deliverTo(1, wire.Delivery{}, record(11+1<<15-1, "own/later")) // which would get the same id
		if len(r.got) != 1 || r.got[0].ID == 12 {
			t.Errorf("if %s, the next connection sends %+v", name, r.got)
		}
	}
}

func TestTheIDOfARepeatedPublishIsNotUsedAgain(t *testing.T) {
	r := exactRig(t)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	r = resumedRig(t, false, r.kept, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	r.run(true)
	r = resumedRig(t, false, r.kept, 11)
	if r.deliverTo(1, wire.Delivery{}, record(11+1<<15-1, "own/later")); r.got[0].ID == 12 {
		t.Error("a client that has kept both copies would hand on the second")
	}
}

func TestAConsumerThatGivesNoReceiveMaximumHasTwentyMessagesUnfinished(t *testing.T) {
	r := exactRig(t)
	if r.deliverTo(1, wire.Delivery{}, records(10, 50, "own/a")...); len(r.got) != 20 || len(r.run(true)) != 50 {
		t.Errorf("it is sent %d at once, or not all in the end", len(r.got))
	}
}

func TestAFullOutboxOfLaterRecordsStopsNothing(t *testing.T) {
	var later []wire.MQTTOutgoing
	for i := range uint16(200) {
		later = append(later, wire.MQTTOutgoing{ID: 5000 + i, Commit: wire.Commit(5000 + i)})
	}
	r := exactRig(t, later...) // as after a salvage, which has put the position back
	if r.deliverTo(1, wire.Delivery{}, records(10, 300, "own/a")...); len(r.run(true)) != 300 {
		t.Error("the earlier records do not all come")
	}
}

func TestUnfinishedDeliveriesGoBeforeANewFiltersBacklog(t *testing.T) {
	r, readings := resumedRig(t, false, atQoS2("own/reading"), 10), records(10, 300, "own/reading")
	r.deliverTo(1, wire.Delivery{}, readings...)

	r = resumedRig(t, false, r.kept, 10)
	r.send(r.Subscribe(1, 2, "own/alarm"))
	r.commit()
	r.open(0)
	r.commit()
	r.deliverTo(1, wire.Delivery{}, readings...)
	got := r.run(true)
	r.deliverTo(2, wire.Delivery{Through: 310}, record(1, "own/alarm"))
	if got = append(got, r.run(true)...); len(got) != 301 || slices.Index(got, "own/alarm") < 20 {
		t.Errorf("the program gets %d records, with the alarm at %d", len(got), slices.Index(got, "own/alarm"))
	}
}

func TestAGroupThatIsDownStopsNoOtherAtQoS2(t *testing.T) {
	d := newDashboard(t, 2)
	d.sub.list[0].Options, d.sub.list[1].Options, d.sub.sendWindow = 2, 2, 1
	d.deliverTo(2, wire.Delivery{}, records(10, 300, "own/b")...)
	d.run(false)
	d.positions = nil // the second group never answers
	if d.deliverTo(1, wire.Delivery{}, records(10, 300, "own/a")...); len(d.run(true)) != 300 {
		t.Error("the first group's records do not all come")
	}
}

func TestQoS2GoesOnBehindAMessageThatAFullDiskPutsOff(t *testing.T) {
	r := resumedRig(t, true, atQoS2("own/#"), 10)
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
	r.now += 10 * time.Second
	if r.deliver(wire.Delivery{Result: wire.OK}, "own/a"); len(r.got) != 1 || r.got[0].QoS != 2 || len(r.run(true)) != 1 {
		t.Errorf("the client got %+v", r.got)
	}
}

func TestADeliveryThatAnUnsubscribeAndAGoodbyeCutShortIsFinished(t *testing.T) {
	r := exactRig(t)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	r.send(r.Unsubscribe(1, "own/#"), mqttclient.Goodbye)
	r.commit()
	r = resumedRig(t, false, r.kept)
	r.expect("")
	if r.deliverTo(r.sub.review.reader, wire.Delivery{}, record(11, "own/a")); r.got[0].ID != 12 || len(r.run(true)) != 1 || len(r.kept.Outgoing) > 0 {
		t.Errorf("the session is left with %+v", r.kept.MQTTOutbox)
	}
}

func TestASubscriptionThatAFullDiskCannotStoreReadsMoreThanItsOutboxHolds(t *testing.T) {
	r := resumedRig(t, true, atQoS2())
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
	r.send(r.Subscribe(2, 2, "own/#"))
	r.open(10)
	if r.deliverTo(1, wire.Delivery{}, records(10, 300, "own/a")...); len(r.run(true)) != 300 {
		t.Error("the records do not all come")
	}
}

func TestReadingAheadGivesNoIDToARecordThatTheClientHasHad(t *testing.T) {
	found := atQoS2("own/#")
	found.Revision = 1
	found.Former = []wire.MQTTFormer{{MQTTSubscription: wire.MQTTSubscription{Filter: "own/had", Options: 2}, Through: []wire.Commit{41}}}
	backlog := append(records(10, 30, "own/new"), record(41, "own/had")) // more than the client's window
	r := resumedRig(t, false, found, 10)
	r.deliverTo(1, wire.Delivery{}, backlog...)

	found.Outgoing = r.kept.Outgoing
	r = resumedRig(t, false, found, 10)
	r.deliverTo(1, wire.Delivery{}, backlog...)
	if got := r.run(true); len(got) != 30 || slices.Contains(got, "own/had") {
		t.Errorf("the program gets %s", got)
	}
}

func TestAnUnsubscribeWaitsForTheDeliveriesOfAFilterThatWasNeverStored(t *testing.T) {
	found := atQoS2()
	found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Unlisted: true}}
	r := resumedRig(t, true, found)
	r.send(r.Subscribe(1, 2, "own/#"), r.Unsubscribe(2, "own/#"))
	r.open(10)
	r.expect("")
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	r.expect("publish own/a")
	r.send(r.Ack(nil, mqtt.PubRec, 12))
	r.commit()
	if r.expect("suback 1 (02), unsuback 2, pubrel 12"); len(r.sub.former) != 1 || r.sub.former[0].Through[0] != 11 {
		t.Errorf("the session remembers %+v", r.sub.former)
	}
}

func TestStoringAFilterAtLastDoesNotReleaseItsDeliveriesUnread(t *testing.T) {
	found := atQoS2("own/old")
	found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Unlisted: true}, {ID: 22, Commit: 21}}
	r := resumedRig(t, false, found, 20)
	r.send(r.Subscribe(1, 2, "own/new"))
	r.commit()
	r.expect("")
	r.open(10)
	r.commit()
	r.deliverTo(1, wire.Delivery{}, record(21, "own/old"))
	r.deliverTo(2, wire.Delivery{Through: 21}, record(11, "own/new"))
	if last := r.got[len(r.got)-1]; last.Topic != "own/new" || last.ID != 12 {
		t.Errorf("the client gets %+v", r.got)
	}
}

func TestACommandWhoseFilterEndsAfterItsPubRecIsStillJudged(t *testing.T) {
	for _, live := range []bool{true, false} {
		found, command := atQoS2(), fleetCommand(11)
		found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 12, Commit: 11, Received: true, MayEnd: true}}
		found.Former = []wire.MQTTFormer{{MQTTSubscription: wire.MQTTSubscription{Filter: "own/#", Options: 2}, Through: []wire.Commit{11}}}
		r := resumedRig(t, true, found)
		if r.sub.review.reader == 0 {
			t.Fatal("the command is not read again")
		}
		if !live {
			r.deliverTo(r.sub.review.reader, wire.Delivery{}, noticeOf(command))
			r.expect("")
			continue
		}
		r.deliverTo(r.sub.review.reader, wire.Delivery{}, command)
		r.deliverTo(r.sub.review.reader, wire.Delivery{}, command)
		r.expect("pubrel 12")

		r.send(r.Subscribe(1, 2, "own/#"))
		r.open(10)
		r.commit()
		r.deliverTo(r.sub.lastReader, wire.Delivery{}, command)
		if r.send(r.Ack(nil, mqtt.PubComp, 12)); len(r.positions) == 0 || !r.positions[0].Unhanded.Has(11) {
			t.Errorf("a PUBCOMP without its PUBLISH proves nothing, but the advances are %+v", r.positions)
		}
	}
}

func TestAProgramThatExitsAtItsSecondCommandGetsTheOthersLater(t *testing.T) {
	r, backlog := resumedRig(t, true, atQoS2("own/#"), 10), records(10, 4, "own/a")
	r.deliverTo(1, wire.Delivery{}, backlog...)
	for taken := 0; taken < 2; r.got = r.got[1:] {
		if p := r.got[0]; p.Type == mqtt.Publish {
			r.send(r.Ack(nil, mqtt.PubRec, p.ID))
		} else {
			r.send(r.Ack(nil, mqtt.PubComp, p.ID))
			taken++
		}
	}
	r.send(mqttclient.Goodbye)
	later := resumedRig(t, true, r.kept, 12).readAll(backlog[2:]...)
	if len(later) != 2 {
		t.Errorf("its next run gets %d of the other two commands", len(later))
	}
}
