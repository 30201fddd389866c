package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/wire"
)

// readAll answers the reads that are under way with some records, and returns what the program gets.
func (r *rig) readAll(list ...wire.Record) (topics []string) {
	for r.review.reader != 0 {
		first := r.review.deliveries[0].Commit - list[0].Commit
		r.deliverTo(r.review.reader, wire.Delivery{}, list[first])
	}
	for _, s := range r.list {
		if s.fetching.id != 0 {
			r.deliverTo(s.reader, wire.Delivery{}, list...)
		}
	}
	return r.run(true)
}

func TestAnUnsubscribeAndAGoodbyeThatOvertakeUnfinishedDeliveriesDoubleNothing(t *testing.T) {
	needFormat(t, wire.Format6)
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
	needFormat(t, wire.Format6)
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
	needFormat(t, wire.Format6)
	found := atQoS2("own/#", "own/last")
	found.Subscriptions[1].Options = 1
	r, last := resumedRig(t, false, found, 10, 10), record(14, "own/last")
	r.sendWindow = 1
	r.deliverTo(2, wire.Delivery{}, last)
	r.deliverTo(1, wire.Delivery{}, append(records(10, 3, "own/a"), last)...)
	r.send(r.Unsubscribe(1, "own/#"))
	r.commit()
	if r = resumedRig(t, false, r.kept, 10); r.former[0].Through[0] != 11 {
		t.Errorf("a later filter would pass the records through %d, and only record 11 was sent", r.former[0].Through[0])
	}
}
