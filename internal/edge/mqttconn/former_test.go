package mqttconn

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// readAll answers the reads that are under way with some records, and returns what the program gets.
func (r *rig) readAll(list ...wire.Record) (topics []string) {
	for r.sub.review.reader != 0 {
		first := r.sub.review.deliveries[0].Commit - list[0].Commit
		r.deliverTo(r.sub.review.reader, wire.Delivery{}, list[first])
	}
	for _, s := range r.sub.list {
		if s.fetching.id != 0 {
			r.deliverTo(s.reader, wire.Delivery{}, list...)
		}
	}
	return r.run(true)
}

func TestAnUnsubscribeAndAGoodbyeThatOvertakeUnfinishedDeliveriesDoubleNothing(t *testing.T) {
	r, backlog := exactRig(t), records(10, 3, "own/a")
	r.deliverTo(1, wire.Delivery{}, backlog[:2]...)

	r = resumedRig(t, false, r.kept, 10)
	r.send(r.Unsubscribe(1, "own/#"), mqttclient.Goodbye)
	r.commit()

	r = resumedRig(t, false, r.kept)
	r.expect("") // a PUBREL would hand over a record that the next filter then repeats
	r.send(r.Subscribe(1, 2, "own/+"))
	r.commit()
	r.open(10)
	r.commit()
	if got := r.readAll(backlog...); len(got) != len(backlog) {
		t.Errorf("the program gets %q", got)
	}
}

func TestAChangeOfFiltersThatWasNeverStoredDoublesNothing(t *testing.T) {
	for _, unsubscribesFirst := range []bool{true, false} {
		r, backlog := resumedRig(t, true, atQoS2("own/a"), 10), records(10, 2, "own/a")
		r.send(r.message(1, 1))
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
		if unsubscribesFirst {
			r.send(r.Unsubscribe(2, "own/a"), r.Subscribe(3, 2, "own/a"))
			r.open(10)
		} else {
			r.send(r.Subscribe(2, 2, "own/#"))
			r.open(10)
			r.send(r.Unsubscribe(3, "own/a"))
		}
		if got := r.readAll(backlog[0]); len(got) != 1 {
			t.Fatalf("the new filter delivers %q", got)
		}
		if got := resumedRig(t, true, r.kept, 10).readAll(backlog...); len(got) != 1 {
			t.Errorf("with the UNSUBSCRIBE first: %t, the next connection delivers %q", unsubscribesFirst, got)
		}
	}
}

func TestAnEndedFilterDoesNotReachOverRecordsThatItHadOnlyGivenIDs(t *testing.T) {
	found := atQoS2("own/#", "own/last")
	found.Subscriptions[1].Options = 1
	r, last := resumedRig(t, false, found, 10, 10), record(14, "own/last")
	r.sub.sendWindow = 1
	r.deliverTo(2, wire.Delivery{}, last)
	r.deliverTo(1, wire.Delivery{}, append(records(10, 3, "own/a"), last)...)
	r.send(r.Unsubscribe(1, "own/#"))
	r.commit()
	if r = resumedRig(t, false, r.kept, 10); r.sub.former[0].Through[0] != 11 {
		t.Errorf("a later filter would pass the records through %d, and only record 11 was sent", r.sub.former[0].Through[0])
	}
}

func TestRecordsKeepTheirOrderIfAFilterIsReplacedBehindUnfinishedDeliveries(t *testing.T) {
	found, list := atQoS2("own/open", "own/close"), []wire.Record{record(11, "own/close"), record(12, "own/open"), record(13, "own/close")}
	found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 7, Commit: 11}}
	r := resumedRig(t, false, found, 10, 10)
	r.sub.sendWindow = 0
	r.deliverTo(1, wire.Delivery{Through: 13}, list[1])
	r.deliverTo(2, wire.Delivery{}, list[0], list[2])
	r.send(r.Subscribe(1, 2, "own/#"), r.Unsubscribe(2, "own/open"))
	r.commit()
	r.open(10)
	r.commit()
	r.sub.sendWindow = defaultSendWindow
	r.poll()
	r.deliverTo(3, wire.Delivery{}, list...)
	if got := strings.Join(r.run(true), " "); got != "own/close own/open own/close" {
		t.Errorf("the program gets %s", got)
	}
}

func TestAnOlderFilterThatWaitsDoesNotRepeatTheLastRecordOfOneThatEnds(t *testing.T) {
	found, last := atQoS2("own/a", "own/+"), record(12, "own/a")
	found.Revision, found.Outgoing = 1, []wire.MQTTOutgoing{{ID: 7, Commit: 12}}
	r := resumedRig(t, false, found, 10, 10)
	r.send(r.Subscribe(1, 2, "own/new/1"), r.Unsubscribe(2, "own/+"))
	r.commit()
	r.open(0)
	r.deliverTo(1, wire.Delivery{}, last)
	r.deliverTo(2, wire.Delivery{}, record(11, "own/b"), last)
	r.commit()
	got := r.run(true)
	r.deliverTo(3, wire.Delivery{Through: 12})
	if got = append(got, r.run(true)...); len(got) != 2 {
		t.Errorf("the program gets %q", got)
	}
}

func TestAFilterWhoseRenewalWasNeverStoredRepeatsNothingThatALaterOneHasBrought(t *testing.T) {
	r, backlog := resumedRig(t, true, atQoS2("own/a", "own/+"), 10, 10), records(10, 2, "own/a")
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
	r.send(r.Unsubscribe(2, "own/a"))
	if got := r.readAll(backlog[0]); len(got) != 1 {
		t.Fatalf("the later filter delivers %q", got)
	}
	r.send(r.Subscribe(3, 2, "own/a"))
	found := r.kept
	r = newRig(t, mqtt.V5)
	r.send(r.Connect("c", true, 0))
	r.grant(found)
	for opens := r.positions; len(opens) > 0; opens = opens[1:] {
		r.positions = opens[:1:1]
		r.positioned(wire.PositionOpen, map[string]wire.Commit{"mqtt own/a": 10, "mqtt own/+": 11}[string(opens[0].Name)])
	}
	for _, s := range r.sub.list {
		r.deliverTo(s.reader, wire.Delivery{}, backlog[s.from-10:]...)
	}
	if got := r.run(true); len(got) != 1 {
		t.Errorf("the next connection delivers %q", got)
	}
}

func TestAGatewayGetsTheDeliveriesOfAnEndedFilterOneAtATime(t *testing.T) {
	r, backlog := exactRig(t), records(10, 3, "own/a")
	r.deliverTo(1, wire.Delivery{}, backlog...)
	r = resumedRig(t, false, r.kept, 10)
	r.send(r.Unsubscribe(1, "own/#"), mqttclient.Goodbye)
	r.commit()

	r = resumedRig(t, true, r.kept)
	for i, command := range backlog {
		for r.sub.review.reader != 0 && r.sub.review.deliveries[0].Commit >= command.Commit && len(r.got) < 2 {
			first := r.sub.review.deliveries[0].Commit - backlog[0].Commit
			r.deliverTo(r.sub.review.reader, wire.Delivery{}, backlog[first])
		}
		if len(r.got) != 1 {
			t.Fatalf("before it has finished command %d, it is sent %d packets", i, len(r.got))
		}
		if got := r.run(true); len(got) != 1 {
			t.Fatalf("for command %d the program gets %q", i, got)
		}
	}
}

// Some libraries hand a message to their program at its PUBLISH, so those must be in order too.
func TestAnEndedFiltersUnfinishedDeliveryIsPublishedBeforeALaterRecord(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		older, later := record(11, "own/a"), record(12, "own/b")
		r := resumedRig(t, false, atQoS2("own/a", "own/b", "own/c"), 10, 10, 10)
		r.deliverTo(3, wire.Delivery{Through: 12})
		r.deliverTo(1, wire.Delivery{Through: 12}, older)
		r.deliverTo(2, wire.Delivery{}, later)
		r = resumedRig(t, false, r.kept, 10, 10, 10)
		r.send(r.Unsubscribe(1, "own/a"), mqttclient.Goodbye)
		r.commit()

		r = resumedRig(t, gateway, r.kept, 10, 10)
		r.deliverTo(1, wire.Delivery{}, later)
		r.deliverTo(2, wire.Delivery{Through: 12}) // only now has every filter passed the older record
		r.deliverTo(r.sub.review.reader, wire.Delivery{}, older)
		if len(r.got) == 0 || r.got[0].Topic != "own/a" || gateway && len(r.got) > 1 {
			t.Fatalf("as a gateway: %t, the client is sent %+v", gateway, r.got)
		}
		if got := strings.Join(r.run(true), " "); got != "own/a own/b" {
			t.Errorf("as a gateway: %t, the program gets %s", gateway, got)
		}
	}
}
