package mqttconn

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// While the edge is cut off, a later connection may unsubscribe, and delete the session's position for good.
func TestAConnectionThatWasCutOffDoesNotMakeADeletedPositionAgain(t *testing.T) {
	const deletion = 40
	for elsewhere, known := range map[bool]wire.Commit{false: 5, true: 1} {
		for _, check := range []wire.Result{wire.SessionEnded, wire.OK} {
			r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/old", Options: 1}}})
			r.format, r.config.ReadsElsewhere = storyFormat, elsewhere // so the rig answers no check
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
