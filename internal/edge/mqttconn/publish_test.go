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

func (r *rig) repeat(qos uint8, id uint16) []byte { return mqttclient.MarkRepeat(r.message(qos, id)) }

// inheritingRig answers nothing by itself, and its session holds so many packet ids from 100 on.
func inheritingRig(t *testing.T, held int) *rig {
	t.Helper()
	var found wire.MQTTSession
	for id := range uint16(held) {
		found.Held = append(found.Held, wire.MQTTHeld{ID: 100 + id, Checksum: sameChecksum})
	}
	r := newRig(t, mqtt.V5)
	r.manual = true
	r.send(r.Connect("c", true, 60))
	r.grant(found)
	r.expect("connack")
	return r
}

func TestARepeatAtQoS1IsNotStoredBesideItsFirstCopy(t *testing.T) {
	r := connectedRig(t, mqtt.V311, wire.MQTTSession{})
	r.send(r.message(1, 1))
	r.send(r.message(1, 2), r.repeat(1, 1), r.repeat(1, 2))
	r.commit()
	r.commit()
	r.expect("puback 1, puback 2")
	r.send(r.repeat(1, 1))
	if _, writes := r.commit(); writes != 1 {
		t.Error("an id that has been acknowledged does not begin a new message")
	}
}

func TestARefusedMessageIsNotCompletedAsASuccess(t *testing.T) {
	r := inheritingRig(t, 1)
	r.send(r.Publish(nil, 2, 1, "another's", nil))
	r.commit()
	r.send(r.Ack(nil, mqtt.PubRel, 1), r.Ack(nil, mqtt.PubRel, 100))
	r.commit()
	r.expect("pubrec 1 (87), pubcomp 1 (92), pubcomp 100")
}

func TestIDsOfEarlierConnectionsStayAndHoldNothingUp(t *testing.T) {
	r := inheritingRig(t, wire.MaxMQTTHeld)
	r.send(r.message(2, 1))
	r.now = 10 * time.Second
	r.send(mqttclient.Ping)
	if part, writes := r.commit(); writes != 1 || len(part.Released) > 0 {
		t.Fatalf("the command is %+v", part)
	}
	r.send(r.message(2, 100))
	r.expect("pingresp, pubrec 1, pubrec 100")
	r.send(r.Publish(nil, 2, 101, "own/t", []byte("other")))
	if _, writes := r.commit(); writes != 1 {
		t.Error("another message under a forgotten id was taken for a repeat")
	}
}

// holdsEqual is a session whose earlier connection has not released an id, for a message like any that a rig makes.
func holdsEqual(id uint16) wire.MQTTSession {
	return wire.MQTTSession{Present: true, Held: []wire.MQTTHeld{{ID: id, Checksum: sameChecksum}}}
}

// A client that has missed its PUBREC and one that has restarted without its state can send the same bytes, with DUP or
// without. So a client must keep its state or start clean, and an equal message under a held id is always a repeat.
func TestAnEqualMessageUnderAHeldIDIsARepeatUnlessTheClientStartsClean(t *testing.T) {
	for _, id := range []uint16{1, 500} {
		for _, dup := range []bool{false, true} {
			r := newRig(t, mqtt.V311)
			again := r.message(2, id)
			if dup {
				mqttclient.MarkRepeat(again)
			}
			r.send(r.Connect("c", true, 0), again)
			r.grant(holdsEqual(id))
			r.expect(fmt.Sprint("connack, pubrec ", id))

			r = connectedRig(t, mqtt.V311, holdsEqual(id))
			r.send(r.message(2, 499))
			r.commit()
			r.send(again)
			if r.expect(fmt.Sprint("pubrec 499, pubrec ", id)); r.submit != nil {
				t.Errorf("after a new message, the repeat under id %d is stored", id)
			}
		}
	}
	r := newRig(t, mqtt.V311)
	r.send(r.Connect("c", false, 0), r.repeat(2, 1))
	var connect wire.MQTTCommand
	if err := connect.Decode(r.submit); err != nil || !connect.Clean {
		t.Fatalf("the CONNECT is %+v: %v", connect, err)
	}
	r.grant(wire.MQTTSession{})
	if _, writes := r.commit(); writes != 1 {
		t.Error("after a clean start the message is not stored")
	}
}

func TestAFullSessionRefusesAMessageAndForgetsNoID(t *testing.T) {
	for version, want := range map[mqtt.Version]string{mqtt.V5: "pubrec 1 (97)", mqtt.V311: ""} {
		r := inheritingRig(t, heldLimit)
		r.writer.Version, r.Version = version, version
		r.now = time.Minute
		r.send(r.message(2, 1))
		if part, writes := r.commit(); writes > 0 || len(part.Released) > 0 {
			t.Errorf("the command is %+v, with %d writes", part, writes)
		}
		r.now += refusalDelay
		r.poll()
		if r.expect(want); r.hungUp != (version == mqtt.V311) || !strings.Contains(r.notes[0].Why.Text, `client "c"`) {
			t.Fatalf("it has hung up: %t, and noted %v", r.hungUp, r.notes)
		}
		if version == mqtt.V5 {
			r.send(r.message(2, 100), r.Ack(nil, mqtt.PubRel, 100), r.message(2, 1))
			r.commit()
			r.expect("pubrec 100, pubcomp 100, pubrec 1")
		}
	}
}

func TestABridgeIsAcceptedAndNotSentItsOwnMessages(t *testing.T) {
	r := newRig(t, mqtt.V311)
	r.send(mqttclient.Codec{Version: 0x80 | mqtt.V311}.Connect("c", true, 0), r.Subscribe(1, 1, "own/#"))
	r.grant(wire.MQTTSession{})
	r.expect("connack")
	r.positioned(wire.PositionOpen, 10)
	if part, _ := r.commit(); part.Subscriptions[0].Options&mqtt.OptionNoLocal == 0 {
		t.Errorf("its subscription is %+v", part.Subscriptions[0])
	}
}

// A client that has had its PUBCOMP may use the id for an equal message. One that has missed the PUBCOMP and publishes
// again, as Paho for Python can, sends the same bytes. So that is a new message, and only a tag can show it to be a repeat.
func TestAPublishAfterItsPubrelIsANewMessage(t *testing.T) {
	r := inheritingRig(t, 1)
	r.send(r.Ack(nil, mqtt.PubRel, 100))
	r.commit()
	for _, publish := range [][]byte{r.message(2, 100), r.repeat(2, 100)} {
		next := newRig(t, mqtt.V5)
		next.send(next.Connect("c", true, 0), publish)
		next.grant(wire.MQTTSession{Present: true, Held: slices.Clone(r.pub.held)})
		if _, writes := next.commit(); writes != 1 {
			t.Fatal("the message is lost")
		}
	}
}

func TestATagTellsEqualMessagesUnderOneIDApart(t *testing.T) {
	r := newRig(t, mqtt.V5)
	r.manual = true
	r.send(r.Connect("c", true, 0))
	r.grant(wire.MQTTSession{Held: []wire.MQTTHeld{{ID: 1, Checksum: wire.MQTTChecksum(sameChecksum, 7)}}})
	tagged := func(id uint16, tag string) []byte {
		return r.WithUser(tagProperty, tag).Publish(nil, 2, id, "own/t", []byte("same"))
	}
	r.send(tagged(1, "7"))
	r.expect("connack, pubrec 1")
	r.send(r.message(1, 5), tagged(1, "8"), tagged(2, "3"))
	var part wire.MQTTCommand
	if err := part.Decode(r.submit); err != nil || !slices.Equal(part.Tags, []uint64{0, 8, 3}) || len(r.submit.Writes[1].Headers) > 0 {
		t.Fatalf("the command is %+v: %v", part, err)
	}
	r.answer(&wire.Answer{Result: wire.OK, Replies: []wire.Reply{{Result: wire.Applied}, {Result: wire.Replayed}, {Result: wire.Refused, Offset: wire.RefusedMQTTTag}}})
	r.expect("puback 5, pubrec 1, pubrec 2 (83)")
}
