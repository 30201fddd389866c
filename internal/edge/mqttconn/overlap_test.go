package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAWiderFilterRepeatsNothingOnAnyLaterConnection(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		r := resumedRig(t, true, atQoS2("own/valve"))
		if r.send(r.Subscribe(1, 2, "own/#")); replaces {
			r.send(r.Unsubscribe(2, "own/valve"))
		}
		r.open(10, 0)
		r.advances()
		r.commit()

		r = resumedRig(t, true, r.kept)
		if !replaces {
			r.open(10)
		}
		r.open(0)
		r.deliverTo(r.sub.lastReader, wire.Delivery{}, record(8, "own/lamp"), fleetCommand(9))
		r.expect("publish own/lamp")
	}
}

// Another session of the gateway has acknowledged the records under the wider filter.
func TestAnOlderFilterLosesNothingToANewOneThatStartsFurtherOn(t *testing.T) {
	r := resumedRig(t, true, atQoS2("own/valve", "own/#"), 10, 20)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	r.expect("publish own/valve")
}

func TestChangesJustBeforeAGoodbyeAreStored(t *testing.T) {
	r := resumedRig(t, false, atQoS2("own/old"), 10)
	r.send(r.Unsubscribe(1, "own/old"), r.Subscribe(2, 1, "own/new"), mqttclient.Goodbye)
	if r.commit(); len(r.kept.Subscriptions) != 1 || r.kept.Subscriptions[0].Filter != "own/new" || !r.last.Done {
		t.Errorf("the session keeps %+v", r.kept.Subscriptions)
	}
}

func TestACleanConsumerLosesNothingToALaterFilterThatStartsAtThePresent(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.config.Gateway = false
	r.send(r.Connect("c", false, 0), r.Subscribe(1, 1, "own/a"))
	r.grant(wire.MQTTSession{})
	r.commit()
	r.send(r.Subscribe(2, 1, "own/#"))
	r.answer(&wire.Answer{Result: wire.OK, Commit: 20})
	r.deliverTo(1, wire.Delivery{}, record(15, "own/a"))
	r.expect("connack, suback 1 (01), suback 2 (01), publish own/a")
}

func TestAFilterThatIsGivenUpCountsForLaterOnesAndNotForEarlierOnes(t *testing.T) {
	r := resumedRig(t, false, atQoS2("own/a/1", "own/+/1", "own/b/+"), 5, 20, 5)
	r.send(r.Unsubscribe(1, "own/+/1"))
	r.commit()
	r = resumedRig(t, false, r.kept, 5, 5)
	r.deliverTo(1, wire.Delivery{Through: 20}, record(11, "own/a/1"))
	r.deliverTo(2, wire.Delivery{Through: 20}, record(12, "own/b/1"))
	r.expect("publish own/a/1")
}

func TestAnUnsubscribeBetweenAConnectAndAGoodbyeKeepsHowFarItsFilterHadCome(t *testing.T) {
	r := resumedRig(t, false, atQoS2("own/old"))
	r.send(r.Unsubscribe(1, "own/old"), mqttclient.Goodbye)
	r.open(10)
	if r.commit(); len(r.kept.Former) != 1 || r.kept.Former[0].Through[0] != 10 || len(r.kept.Subscriptions) > 0 || !r.last.Done {
		t.Errorf("the session keeps %+v", r.kept)
	}
}

func TestAFilterWhoseUnsubscribeWasNotStoredRepeatsNothingThatALaterOneSent(t *testing.T) {
	found := atQoS2("own/#", "own/a")
	found.Revision, found.Former = 1, []wire.MQTTFormer{{MQTTSubscription: found.Subscriptions[0], Through: []wire.Commit{10}}}
	r := resumedRig(t, false, found, 10, 20)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"), record(12, "own/b"))
	r.expect("publish own/b")
}

func TestAnUnsubscribeThatWaitsForUnfinishedDeliveriesDiesWithItsLink(t *testing.T) {
	r := exactRig(t, wire.MQTTOutgoing{ID: 12, Commit: 11})
	r.send(r.Unsubscribe(1, "own/#"))
	r.Closed(r.now)
	r.poll()
	if r.commit(); len(r.kept.Subscriptions) != 1 || !r.last.Done {
		t.Errorf("the session keeps %+v", r.kept)
	}
}
