package mqttconn

import (
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An MQTT 5 client may take up its session for one last connection, by asking for neither a clean start nor an expiry.
func TestASessionsLastConnectionGoesOnFromItsPositions(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.config.Gateway = false
	const protocolAndFlags, keepAlive, properties, client = "\x00\x04MQTT\x05\x00", "\x00\x00", "\x00", "\x00\x01c"
	r.send([]byte("\x10\x0e" + protocolAndFlags + keepAlive + properties + client))
	r.grant(wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	if len(r.fetches) > 0 {
		t.Fatalf("it reads from commit %d, and has not asked for its position", r.fetches[0].After)
	}
	if want := wire.MQTTPosition(new(wire.KeyOf("gw")), r.Client(), "own/#"); string(r.positions[0].Name) != want {
		t.Errorf("it opens %q, not %q", r.positions[0].Name, want)
	}
	r.positioned(wire.PositionOpen, 10)
	if r.fetches[0].After != 10 {
		t.Errorf("it reads from commit %d", r.fetches[0].After)
	}
	r.send(r.Unsubscribe(1, "own/#"))
	if part, _ := r.commit(); !part.Subscribes || len(part.Subscriptions) > 0 {
		t.Errorf("the position outlasts its UNSUBSCRIBE: %+v", part)
	}
	r.send(mqttclient.Goodbye)
	if part, _ := r.commit(); !part.Ends {
		t.Errorf("the session outlasts the connection: %+v", part)
	}
}

// Each group numbers its sessions by itself, so a command's may have the number of its reader's connection.
func TestOnlyARecordOfItsOwnGroupIsAClientsOwn(t *testing.T) {
	for elsewhere, want := range map[bool]string{false: "", true: "publish own/open"} {
		r := connectedRig(t, mqtt.V5, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1 | mqtt.OptionNoLocal}}})
		r.config.ReadsElsewhere = elsewhere
		r.positioned(wire.PositionOpen, 10)
		record := wire.Record{Commit: 11, Session: r.Session(), Topic: []byte("own/open")}
		r.Delivered(r.now, &wire.Delivery{ID: r.fetches[0].ID, Result: wire.OK, Through: 11}, record.AppendStamped(nil))
		r.poll()
		r.expect(want)
	}
}

func TestAConsumersSubscriptionIsStoredBeforeItsPositionIsMade(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.config.Gateway = false
	r.send(r.Subscribe(1, 1, "own/#"))
	if len(r.positions) > 0 {
		t.Fatal("the position would stay for good if the edge died now")
	}
	if part, _ := r.commit(); !part.Subscribes || len(part.Subscriptions) != 1 {
		t.Fatalf("the first command is %+v", part)
	}
	r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: wire.Refused})
	r.poll()
	if part, _ := r.commit(); !part.Subscribes || len(part.Subscriptions) != 0 {
		t.Fatalf("the session keeps a subscription that was refused: %+v", part)
	}
	r.expect("suback 1 (97)")
}

func TestEachFilterOfALongSubscribeIsAnswered(t *testing.T) {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.send(r.Subscribe(1, 1, slices.Repeat([]string{"another's"}, 66)...))
	r.commit()
	r.expect("suback 1 (" + strings.Repeat("87", 64) + "9797)")
}

func TestASubackFitsTheClientsMaximumPacketSize(t *testing.T) {
	const maximumPacketSize, limit = 0x27, 100
	r := newRig(t, mqtt.V5)
	r.send(mqttclient.Codec{Version: mqtt.V5, Properties: []byte{maximumPacketSize, 0, 0, 0, limit}}.Connect("c", true, 0))
	r.grant(wire.MQTTSession{})
	const most = limit - 5
	r.send(r.Subscribe(1, 1, slices.Repeat([]string{"another's"}, most)...))
	if r.commit(); len(r.last.Write) != limit {
		t.Errorf("the largest SUBACK has %d bytes", len(r.last.Write))
	}
	r.got = nil
	r.send(r.Subscribe(2, 1, slices.Repeat([]string{"another's"}, most+1)...))
	r.expect("disconnect (95)")
}

func markedRig(t *testing.T, persistent bool, found wire.MQTTSession) *rig {
	r := newRig(t, mqtt.V5)
	r.manual, found.Marks = true, []wire.MQTTMark{{Filter: wire.MQTTFilterHash("own/#"), Commit: 7}}
	r.send(r.Connect("c", persistent, 0))
	r.grant(found)
	return r
}

func TestASessionThatLacksItsPositionMakesItAtItsMark(t *testing.T) {
	r := markedRig(t, true, wire.MQTTSession{Present: true, Subscriptions: []wire.MQTTSubscription{{Filter: "own/#", Options: 1}}})
	r.positioned(wire.PositionOpen, 10)
	r.Positioned(r.now, &wire.Positioned{ID: r.positions[0].ID, Result: wire.Invalid})
	if r.poll(); len(r.positions) != 2 || r.positions[0].Commit != 7 || r.positions[1].Commit != 10 {
		t.Errorf("it does not try its mark and then the shared position: %+v", r.positions)
	}
}

func TestAMarkIsRaisedBeforeThePositionAndSurvivesALostHistory(t *testing.T) {
	r := markedRig(t, false, wire.MQTTSession{})
	r.send(r.Subscribe(1, 1, "own/#"))
	r.positioned(wire.PositionOpen, 10)
	r.commit()
	r.deliver(wire.Delivery{Result: wire.Invalid, Foreign: true, Floor: 5})
	if len(r.fetches) != 2 || r.fetches[0].After != 7 || r.fetches[1].After != 5 {
		t.Fatalf("its reads are %+v", r.fetches)
	}
	r.deliver(wire.Delivery{Result: wire.OK}, "own/a", "own/b", "own/c")
	r.commit()
	r.send(r.Ack(nil, mqtt.PubAck, r.got[2].ID), r.Ack(nil, mqtt.PubAck, r.got[3].ID), r.Ack(nil, mqtt.PubAck, r.got[4].ID))
	if part, _ := r.commit(); len(part.Marks) != 1 || part.Marks[0].Commit != 8 {
		t.Errorf("its check is %+v", part)
	}
}
