package mqttconn

import (
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// While the edge is cut off, a later connection may unsubscribe, and delete the session's position for good.
func TestAConnectionThatWasCutOffDoesNotMakeADeletedPositionAgain(t *testing.T) {
	const deletion = 40
	for elsewhere, known := range map[bool]wire.Commit{false: 5, true: 1} {
		for _, check := range []wire.Result{wire.SessionEnded, wire.OK} {
			r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/old", Options: 1}}})
			r.manual, r.config.ReadsElsewhere = true, elsewhere // so the rig answers no check
			r.positioned(wire.PositionOpen, 10)
			open := r.positions[0]
			if r.positions = nil; open.Made != known {
				t.Fatalf("its open would undo a deletion through %d, not %d", open.Made, known)
			}
			r.Positioned(r.now, &wire.Positioned{ID: open.ID, Result: wire.RetryLater, Commit: deletion})
			if r.poll(); len(r.positions) > 0 {
				t.Fatal("it opens the position again before it has checked its session")
			}
			r.answer(&wire.Answer{Result: check})
			if opens := len(r.positions) > 0; opens != (check == wire.OK) || opens && r.positions[0].Made != deletion {
				t.Errorf("after a check that gave %v it asks %+v", check, r.positions)
			}
		}
	}
}

// While the edge is cut off, a later connection may delete the same leftover, subscribe again, and make the position anew.
func TestAConnectionThatWasCutOffDoesNotDeleteAPositionThatWasMadeAnew(t *testing.T) {
	const made = 40
	for elsewhere, known := range map[bool]wire.Commit{false: 5, true: 1} {
		for _, check := range []wire.Result{wire.SessionEnded, wire.OK} {
			r := newRig(t, mqtt.V5)
			r.manual, r.config.ReadsElsewhere = true, elsewhere // so the rig answers no check
			r.send(r.Connect("c", true, 0))
			r.grant(wire.MQTTSession{Leftovers: []wire.MQTTSessionPosition{wire.MQTTSessionPositionOf(r.client, "own/old")}})
			deletion := r.positions[0]
			if r.positions = nil; deletion.Op != wire.PositionDelete || deletion.Commit != known {
				t.Fatalf("it would delete a position that was made after %d: %+v", known, deletion)
			}
			r.Positioned(r.now, &wire.Positioned{ID: deletion.ID, Result: wire.OK, Commit: made})
			if r.poll(); len(r.positions) > 0 || r.sub.sweptAll() {
				t.Fatal("it goes on before it has checked its session")
			}
			r.answer(&wire.Answer{Result: check})
			if deletes := len(r.positions) > 0; deletes != (check == wire.OK) || deletes && r.positions[0].Commit != made {
				t.Errorf("after a check that gave %v it asks %+v", check, r.positions)
			}
		}
	}
}

func TestAConsumerThatIsBehindMovesItsPositionSeldomButNeverLate(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.now, r.config.Gateway = time.Second, false
	r.send(r.Connect("c", true, 0))
	r.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.got = nil
	r.deliver(wire.Delivery{Result: wire.OK}, slices.Repeat([]string{"own/" + strings.Repeat("t", 200)}, 1000)...)
	acknowledge := func(i int) { r.send(r.Ack(nil, mqtt.PubAck, r.got[i].ID)) }

	acknowledge(0)
	r.positioned(wire.PositionAdvance, 11)
	acknowledge(1)
	acknowledge(2)
	if due := r.now + backlogClaims; len(r.positions) > 0 || r.last.Wake != due {
		t.Fatalf("it asks %+v, and wakes at %v in place of %v", r.positions, r.last.Wake, due)
	}
	r.now += backlogClaims
	r.poll()
	r.positioned(wire.PositionAdvance, 13)

	acknowledge(3)
	r.send(mqttclient.Goodbye)
	r.positioned(wire.PositionAdvance, 14)
}
