package mqttconn

import (
	"errors"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/wire"
)

func expectBug(t *testing.T, shows bool, what string) {
	t.Helper()
	var shown error
	if shows {
		shown = errors.New(what)
	}
	knownbug.Expect(t, shown)
}

// Mosquitto's library keeps an unreleased message through a clean start, and hands it on at its id's next PUBREL.
func TestACleanStartAvoidsTheIDsOfUnreleasedMessages(t *testing.T) {
	needFormat(t, wire.Format6)
	first, second := listeningRig(t, 2, 10), listeningRig(t, 2, 11)
	first.deliverTo(1, wire.Delivery{}, record(11, "own/cancelled"))
	second.deliverTo(1, wire.Delivery{}, record(11+1<<15-1, "own/later"))
	expectBug(t, first.got[0].ID == second.got[0].ID, "a later record gets the id of a message that the client may still hold")
}

func TestASessionAvoidsEveryIDThatWasPublishedTwice(t *testing.T) {
	var doubled []uint16
	for id := range uint16(wire.MaxMQTTSpent + 1) {
		doubled = wire.AddMQTTSpent(doubled, 1+id)
	}
	expectBug(t, !slices.Contains(doubled, 1), "the oldest id is used again")
}

// These are the packets of Paho's subscribe.simple.
func TestAClientThatLeavesOnGettingACommandAtQoS1GetsItOnce(t *testing.T) {
	r := listeningRig(t, 1, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/valve"))
	r.send(mqttclient.Goodbye)
	expectBug(t, len(r.positions) == 0, "the command comes again at every connection")
}

func TestAnUnsubscribeAndAGoodbyeThatOvertakeUnfinishedDeliveriesDoubleNothing(t *testing.T) {
	needFormat(t, wire.Format6)
	r := exactRig(t, wire.MQTTOutgoing{ID: 12, Commit: 11})
	r.send(r.Unsubscribe(1, "own/#"), mqttclient.Goodbye)
	r.commit()
	expectBug(t, r.kept.Former[0].Through[0] < 11, "the next connection releases record 11, and a later filter sends it again")
}

func TestAChangeOfFiltersThatWasNeverStoredDoublesNothing(t *testing.T) {
	needFormat(t, wire.Format6)
	r := resumedRig(t, true, atQoS2("own/a"), 10)
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 60_000})
	r.send(r.Subscribe(2, 2, "own/#"))
	r.open(10)
	r.send(r.Unsubscribe(3, "own/a"))
	if r.deliverTo(2, wire.Delivery{}, record(11, "own/a")); len(r.run(true)) != 1 {
		t.Fatal("the new filter does not deliver the record")
	}
	r = resumedRig(t, true, r.kept, 10)
	r.deliverTo(1, wire.Delivery{}, record(11, "own/a"))
	expectBug(t, len(r.run(true)) > 0, "the filter that was given up sends record 11 again")
}
