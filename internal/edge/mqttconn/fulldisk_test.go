package mqttconn

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// backloggedRig is a subscriber that has been sent a record, and whose own messages a full disk puts off.
func backloggedRig(t *testing.T) *rig {
	r := listeningRig(t, 1, 10)
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a")
	r.expect("publish own/a")
	r.send(r.message(1, 1))
	r.send(r.Publish(nil, 1, 2, "own/t", make([]byte, readAhead)))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	return r
}

func TestASubscriberWhoseMessagesArePutOffStaysConnected(t *testing.T) {
	r := backloggedRig(t)
	for r.now < 4*answerPatience {
		r.now += time.Second
		if r.poll(); r.ending {
			t.Fatalf("at %v it is sent away: %v", r.now, r.farewell)
		}
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	}
	r.now += time.Second
	r.poll()
	r.commit()
	r.commit()
	r.expect("puback 1, puback 2")
}

func TestAcknowledgementsAreReadBehindMessagesThatArePutOff(t *testing.T) {
	r := backloggedRig(t)
	for id := range uint16(receiveMaximum - 2) {
		if !r.WantsBytes() {
			t.Fatalf("the PUBACK is not read behind %d more messages", id)
		}
		r.send(r.Publish(nil, 1, 3+id, "own/t", make([]byte, wire.MaxPayload)))
	}
	if r.config.Room.used += MaxShared / 2; r.WantsBytes() {
		t.Error("it takes memory that others need")
	}
	r.config.Room.used -= MaxShared / 2
	r.send(r.Ack(nil, mqtt.PubAck, r.sub.list[0].unacknowledged[0].id))
	if r.positioned(wire.PositionAdvance, 11); r.WantsBytes() {
		t.Error("it reads on though no PUBACK is owed")
	}
}

// An edge learns that a client has gone by reading from it or writing to it.
func TestASubscriberThatLeavesWhileItsMessagesArePutOffIsLetGo(t *testing.T) {
	r := backloggedRig(t)
	r.keepAlive = 2 * time.Second
	r.send(r.Ack(nil, mqtt.PubAck, r.sub.list[0].unacknowledged[0].id))
	r.positioned(wire.PositionAdvance, 11)
	r.now += time.Second
	r.poll()
	r.expect("pingresp")
	r.Closed(r.now) // since that write has failed
	for !r.last.Done && r.now <= time.Second+answerPatience {
		r.now += time.Second
		r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	}
	if !r.last.Done {
		t.Error("the connection is kept")
	}
}

func TestAConnectDoesNotWaitForMessagesThatArePutOffAndWillComeAgain(t *testing.T) {
	r := backloggedRig(t)
	if r.Storing() {
		t.Error("it waits for messages at QoS 1")
	}
	if r.send(r.message(0, 0)); !r.Storing() {
		t.Error("it does not wait for a message at QoS 0")
	}
}

func TestOnAFullDiskSubscriptionsChangeThoughAMessageWaits(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/old", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.manual = true
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	for id := range uint16(2 * maxEarlyChanges) {
		r.send(r.Unsubscribe(2+id, "own/old"))
	}
	r.send(r.Subscribe(99, 1, "own/new"))
	r.commit() // the check that comes before a deletion
	operations := map[string]wire.PositionOp{}
	for _, p := range r.positions {
		operations[string(p.Name)] = p.Op
	}
	own := wire.MQTTSessionPositionOf(r.Client(), "own/old").Name()
	if operations["mqtt own/new"] != wire.PositionOpen || operations[own] != wire.PositionDelete || !r.WantsBytes() {
		t.Errorf("it asks for %v, and reads on: %t", operations, r.WantsBytes())
	}
}

// The new subscription cannot use the position until the session lists it, which waits behind the message.
func TestOnAFullDiskAFilterThatIsTakenUpAgainLeavesNoPositionStanding(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.manual = true
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	r.send(r.Unsubscribe(2, "own/#"), r.Subscribe(3, 1, "own/#"))
	if r.submit != nil {
		r.commit() // the check that comes before a deletion
	}
	own := wire.MQTTSessionPositionOf(r.Client(), "own/#").Name()
	if !slices.ContainsFunc(r.positions, func(p wire.Position) bool { return string(p.Name) == own && p.Op == wire.PositionDelete }) {
		t.Errorf("it asks for %+v", r.positions)
	}
}

func TestAFilterThatIsTakenUpAgainKeepsThePositionThatItHasOpened(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.manual = true
	r.send(r.Unsubscribe(2, "own/#"), r.Subscribe(3, 1, "own/#"))
	r.positioned(wire.PositionOpen, 10)
	r.commit() // the list
	r.send(r.message(1, 1))
	r.answer(&wire.Answer{Result: wire.RetryLater, RetryAfter: 1000})
	if r.submit != nil {
		r.commit()
	}
	r.positioned(wire.PositionOpen, 10)
	if r.submit != nil || len(r.positions) > 0 {
		t.Errorf("it asks for %+v and %+v", r.submit, r.positions)
	}
}

// A full disk has room only for the deletion of the position that holds its log.
func TestALeftoverPositionThatMustWaitHoldsUpNoOther(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	idle, holder := wire.MQTTSessionPositionOf(r.client, "own/idle"), wire.MQTTSessionPositionOf(r.client, "own/busy")
	r.manual, r.sub.unswept = true, []wire.MQTTSessionPosition{idle, holder}
	r.poll()
	for _, step := range []struct {
		position wire.MQTTSessionPosition
		result   wire.Result
	}{{idle, wire.RetryLater}, {holder, wire.OK}, {idle, wire.OK}} {
		if r.submit != nil {
			r.commit() // the check that comes before a deletion is repeated
			r.now += retryPause
			r.poll()
		}
		if len(r.positions) != 1 || string(r.positions[0].Name) != step.position.Name() {
			t.Fatalf("it asks for %+v, and not to delete %s", r.positions, step.position.Name())
		}
		r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: step.result})
		r.positions = nil
		r.poll()
	}
	if part, _ := r.commit(); !part.Swept {
		t.Errorf("the command is %+v", part)
	}
}

// That position may be left from an earlier subscription to the filter, and be what fills the disk.
func TestALeftoverThatMustWaitKeepsNoOtherFiltersPositionClosed(t *testing.T) {
	for leftover, want := range map[string]bool{"own/idle": true, "own/#": false} {
		r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
		r.manual, r.sub.unswept = true, []wire.MQTTSessionPosition{wire.MQTTSessionPositionOf(r.client, leftover)}
		r.send(r.Subscribe(1, 1, "own/#"))
		opened := false
		for range 10 {
			if r.submit != nil {
				r.commit()
			}
			for _, p := range r.positions {
				a := wire.Positioned{ID: p.ID, Result: wire.RetryLater}
				if p.Op == wire.PositionOpen {
					a.Result, a.Commit = wire.OK, 10
					opened = opened || string(p.Name) == wire.MQTTSessionPositionOf(r.client, "own/#").Name()
				}
				r.Positioned(r.now, &a)
			}
			r.positions, r.now = nil, r.now+retryPause
			r.poll()
		}
		if opened != want {
			t.Errorf("while the position of %s waits to be deleted, that of own/# is opened: %t", leftover, opened)
		}
	}
}

// The UNSUBSCRIBE waits for the shared position's last advance, which frees nothing while the session's own position stands.
func TestOnAFullDiskAnUnsubscribeThatWaitsForAnAdvanceLeavesNoPositionStanding(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.manual, r.full = true, true
	if r.send(r.Unsubscribe(2, "own/#")); r.submit != nil {
		r.commit() // the check that comes before a deletion
	}
	own := wire.MQTTSessionPositionOf(r.Client(), "own/#").Name()
	if !slices.ContainsFunc(r.positions, func(p wire.Position) bool { return string(p.Name) == own && p.Op == wire.PositionDelete }) {
		t.Errorf("it asks for %+v", r.positions)
	}
}
