package mqttconn

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// recallingRig is a listening rig whose further queries for retained messages the test answers.
func recallingRig(t *testing.T) *rig {
	r := listeningRig(t, 1, 10)
	r.holdsQueries = true
	return r
}

func (r *rig) retained(commit wire.Commit, next string, messages ...wire.Record) {
	q := r.queries[0]
	r.queries = r.queries[1:]
	r.Queried(r.now, q.ID, &wire.Answer{Result: wire.OK, Commit: commit, MQTT: (&wire.MQTTRetainedPage{Dated: q.Merges, Next: next, Messages: messages}).Append(nil)}, rigClock)
	r.poll()
}

func retainedRecord(commit wire.Commit, topic string) wire.Record {
	r := record(commit, topic)
	r.Headers = wire.MQTTRetainHeaders()
	return r
}

func TestRetainedMessagesComeBeforeAnyNewerRecord(t *testing.T) {
	r := recallingRig(t)
	r.send(r.Subscribe(2, 1, "own/#"))
	r.commit()
	r.deliverTo(1, wire.Delivery{}, retainedRecord(11, "own/new"))
	r.retained(9, "", retainedRecord(2, "own/from-a-deposed-primary"))
	r.expect("suback 2 (01)")
	r.now += retryPause
	r.poll()
	expired := retainedRecord(4, "own/expired")
	expired.Expiry = rigClock
	r.retained(11, "own/f", retainedRecord(3, "own/a"), expired)
	if q := r.queries[0]; q.After != "own/f" || q.ReadsAfter != 10 {
		t.Errorf("the next query is %+v", q)
	}
	r.retained(11, "", retainedRecord(5, "own/z"))
	got := r.got
	r.expect("publish own/a, publish own/z, publish own/new")
	if !got[0].Retain || got[2].Retain || bytes.Contains(got[0].Properties, []byte(wire.MQTTRetainHeader)) {
		t.Errorf("the messages are %+v", got)
	}
}

func TestTheOptionsForRetainedMessages(t *testing.T) {
	for _, handling := range []uint8{mqtt.OptionRetainedIfNew, mqtt.OptionNoRetained} {
		r := recallingRig(t)
		r.send(r.Subscribe(2, 1|handling|mqtt.OptionRetainAsPublished, "own/#"))
		r.commit()
		r.deliverTo(1, wire.Delivery{}, retainedRecord(11, "own/a"), record(12, "own/a"))
		if len(r.queries) > 0 || !r.got[1].Retain || r.got[2].Retain {
			t.Errorf("it asks %+v, and sends %+v", r.queries, r.got)
		}
	}
}

// Node-RED acknowledges and drops a message that has two identifiers.
func TestEachSubscriptionWithAnIdentifierGetsItsOwnCopy(t *testing.T) {
	r := recallingRig(t)
	identified := func(id uint32) mqttclient.Codec { return r.With(mqtt.Field{ID: mqtt.SubscriptionID, Number: id}) }
	r.send(identified(300).Subscribe(2, 1|mqtt.OptionNoRetained, "own/#"), identified(7).Subscribe(3, 1|mqtt.OptionNoRetained, "own/a"))
	r.positioned(wire.PositionOpen, 10)
	r.commit()
	r.got = nil
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"), record(12, "own/b"))
	r.deliverTo(2, wire.Delivery{Through: 12}, record(11, "own/a"))
	var ids []uint32
	for _, p := range r.got {
		for f := range p.Properties.All() {
			if f.ID == mqtt.SubscriptionID {
				ids = append(ids, f.Number)
			}
		}
	}
	var stored wire.MQTTSession
	if err := stored.Decode((&wire.MQTTSession{Subscriptions: r.sub.list.current()}).Append(nil)); err != nil || stored.Subscriptions[0].ID != 300 {
		t.Errorf("a session would keep %+v: %v", stored, err)
	}
	got := r.got
	if r.expect("publish own/a, publish own/a, publish own/b"); !slices.Equal(ids, []uint32{300, 7, 300}) {
		t.Errorf("the identifiers are %v", ids)
	}
	r.send(r.Ack(nil, mqtt.PubAck, got[0].ID))
	if to := r.advances(); to["mqtt own/#"] != 11 || to["mqtt own/a"] > 10 {
		t.Errorf("the PUBACK of the first copy takes the positions to %v", to)
	}
}

func TestAClientGetsAsManyMessagesAsItsReceiveMaximum(t *testing.T) {
	r := listeningRig(t, 1, 10, 0x21, 0x10, 0)
	if r.deliver(wire.Delivery{Result: wire.OK}, slices.Repeat([]string{"own/t"}, 5000)...); len(r.got) != 0x1000 {
		t.Errorf("it got %d", len(r.got))
	}
}

func TestOneMissingPubAckHasOnlySoManyMessagesRepeated(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, slices.Repeat([]string{"own/t"}, 5000)...)
	for i := 1; i < len(r.got); i++ {
		r.send(r.Ack(nil, mqtt.PubAck, r.got[i].ID))
	}
	r.now += overduePatience
	if r.poll(); len(r.got) > maxOvertaken+defaultSendWindow+1 || !r.hungUp || !strings.Contains(r.notes[0].Why.Text, "record 11") {
		t.Errorf("it got %d packets, and the notes are %+v", len(r.got), r.notes)
	}
}

func TestRecordsWithRetainComeOnceOnOverlappingFilters(t *testing.T) {
	r := recallingRig(t)
	r.holdsQueries = false
	r.addSubscription("own/a", 0)
	r.sub.list[0].from, r.sub.list[0].at.After, r.fetches[0].After = 0, 0, 0 // both have a backlog from before the SUBSCRIBE, which is number 9
	r.deliverTo(1, wire.Delivery{}, retainedRecord(2, "own/a"), retainedRecord(3, "own/a"))
	r.deliverTo(2, wire.Delivery{}, retainedRecord(2, "own/a"), retainedRecord(3, "own/a"))
	got := r.got
	if r.expect("suback 2 (01), publish own/a, publish own/a"); !got[2].Retain {
		t.Error("the retained message lacks RETAIN")
	}
}

func TestANewFilterGetsARetainedMessageThatItPassesInTheLog(t *testing.T) {
	r := recallingRig(t)
	r.addSubscription("own/a", 0)
	r.retained(10, "") // it is left out, since the log has it
	if len(r.queries) != 1 || r.queries[0].ReadsAfter != 10 {
		t.Fatalf("it asks %+v", r.queries)
	}
	r.retained(10, "", retainedRecord(3, "own/a"))
	r.deliverTo(2, wire.Delivery{}, retainedRecord(2, "own/a"), retainedRecord(3, "own/a"))
	r.expect("suback 2 (01), publish own/a")
}

// dashboardRig is a consumer's clean session, whose SUBSCRIBE is number 9 and finds some retained messages.
func dashboardRig(t *testing.T, retained ...wire.Record) *rig {
	r := newRig(t, mqtt.V5)
	r.config.Gateway, r.holdsQueries = false, true
	r.send(r.Connect("c", false, 0), r.Subscribe(1, 0, "own/#"))
	r.grant(wire.MQTTSession{})
	r.commit()
	r.expect("connack, suback 1")
	readsAfter := r.queries[0].ReadsAfter // the log still has the later records
	r.retained(20, "", slices.DeleteFunc(slices.Clone(retained), func(m wire.Record) bool { return m.Commit > readsAfter })...)
	return r
}

func TestARetainedMessageComesThoughItsRecordGoesBeforeItIsRead(t *testing.T) {
	r := dashboardRig(t, retainedRecord(15, "own/new"), retainedRecord(3, "own/old"))
	r.deliverTo(1, wire.Delivery{Released: true, Through: 20})
	got := r.got
	if r.expect("publish own/old, publish own/new"); !got[0].Retain || got[1].Retain {
		t.Errorf("only the message from before the SUBSCRIBE should have RETAIN: %+v", got)
	}
}

func TestARetainedMessageComesThoughItsRecordGoesAfterAnEarlierOneWasSent(t *testing.T) {
	r := dashboardRig(t, retainedRecord(18, "own/18"), retainedRecord(15, "own/15"), retainedRecord(16, "own/16"))
	r.deliverTo(1, wire.Delivery{}, record(12, "own/12"))
	r.expect("publish own/12")
	r.deliverTo(1, wire.Delivery{Released: true, Through: 20}, record(14, "own/14"), retainedRecord(16, "own/16"), record(17, "own/17"))
	r.expect("publish own/14, publish own/15, publish own/16, publish own/17, publish own/18")
}

func TestRetainedMessagesThatWereTooManyToKeepAreAskedForAfterAGap(t *testing.T) {
	var large []wire.Record
	for i, topic := range []string{"own/a", "own/b", "own/c", "own/d", "own/e", "own/f"} {
		large = append(large, retainedRecord(wire.Commit(13+i), topic))
		large[i].Payload = make([]byte, maxStandInBytes/5)
	}
	r := dashboardRig(t, large...)
	r.deliverTo(1, wire.Delivery{}, large[0])
	r.deliverTo(1, wire.Delivery{Released: true, Through: 20}, large[5])
	r.retained(20, "", large...)
	r.expect("publish own/a, publish own/e, publish own/b, publish own/c, publish own/d, publish own/f")
	if r.deliverTo(1, wire.Delivery{Released: true, Through: 30}); len(r.queries) > 0 {
		t.Error("it asks again after a later gap")
	}
}

func TestARetainedMessageComesThoughALimitDeletesItsRecordFromABacklog(t *testing.T) {
	r := recallingRig(t)
	r.send(r.Subscribe(2, 1, "own/#"))
	r.commit()
	gone, read, lost, next := retainedRecord(13, "own/gone"), retainedRecord(11, "own/read"), retainedRecord(15, "own/lost"), retainedRecord(18, "own/next")
	r.retained(20, "", gone) // it leaves out those whose records are in the log
	r.deliverTo(1, wire.Delivery{}, read)
	r.expect("suback 2 (01), publish own/gone, publish own/read")
	if r.deliverTo(1, wire.Delivery{Released: true, Through: 20}, next); len(r.queries) == 0 {
		t.Fatal("the subscription does not ask for the retained messages again")
	}
	r.retained(20, "", gone, lost, next, read)
	r.expect("publish own/lost, publish own/next")
	if r.deliverTo(1, wire.Delivery{Released: true, Through: 30}); len(r.queries) > 0 {
		t.Error("it asks again after a later gap")
	}
}
