package mqttconn

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (r *rig) repeat(qos uint8, id uint16) []byte { return mqttclient.MarkRepeat(r.message(qos, id)) }

// inheritingRig is in format 4, and its session holds so many packet ids from 100 on.
func inheritingRig(t *testing.T, held int) *rig {
	t.Helper()
	var found wire.MQTTSession
	for id := range uint16(held) {
		found.Held = append(found.Held, wire.MQTTHeld{ID: 100 + id, Checksum: sameChecksum})
	}
	r := newRig(t, mqtt.V5)
	r.format = wire.Format4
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
	r.send(r.repeat(2, 100))
	r.expect("pingresp, pubrec 1, pubrec 100")
	r.send(r.message(2, 101))
	if _, writes := r.commit(); writes != 1 {
		t.Error("a first copy under a forgotten id was taken for a repeat")
	}
}

// holdsEqual is a session whose earlier connection has not released an id, for a message like any that a rig makes.
func holdsEqual(id uint16) wire.MQTTSession {
	return wire.MQTTSession{Present: true, Held: []wire.MQTTHeld{{ID: id, Checksum: sameChecksum}}}
}

func TestAClientThatHasRestartedMayUseAHeldIDForAnEqualMessage(t *testing.T) {
	stores := func(r *rig, id uint16, when string) {
		t.Helper()
		if part, writes := r.commit(); writes != 1 || !slices.Equal(part.Released, []uint16{id}) {
			t.Errorf("%s the command is %+v, with %d writes", when, part, writes)
		}
	}
	r := connectedRig(t, mqtt.V311, holdsEqual(1))
	r.send(r.message(2, 1))
	stores(r, 1, "for its first message")
	r.send(r.message(2, 1))
	r.expect("pubrec 1, pubrec 1")

	r = newRig(t, mqtt.V311)
	r.send(r.Connect("c", true, 0), r.message(2, 1))
	r.grant(holdsEqual(1))
	stores(r, 1, "before the CONNACK")
	r.expect("connack, pubrec 1")

	r = connectedRig(t, mqtt.V311, holdsEqual(2))
	r.send(r.message(0, 0))
	r.commit()
	r.send(r.message(2, 2))
	stores(r, 2, "after a message at QoS 0")

	r = connectedRig(t, mqtt.V311, holdsEqual(500))
	r.send(r.message(2, 499))
	r.commit()
	r.send(r.message(2, 500))
	stores(r, 500, "after a new message")
}

func TestARepeatNeedsNoDUPUnlessItsClientSeemsToHaveRestarted(t *testing.T) {
	r := connectedRig(t, mqtt.V311, holdsEqual(500))
	r.send(r.message(2, 500))
	r.expect("pubrec 500")

	r = newRig(t, mqtt.V311)
	r.send(r.Connect("c", true, 0), r.message(2, 500))
	r.grant(holdsEqual(500))
	r.expect("connack, pubrec 500")
}

// Two clients send the same bytes. One has missed its PUBREC. The other has restarted, and the link lost its first copy.
func TestARestartedClientsEqualMessageIsStoredThoughItsFirstCopyWasLost(t *testing.T) {
	r := connectedRig(t, mqtt.V311, holdsEqual(1))
	if r.send(r.repeat(2, 1)); r.submit != nil {
		t.Fatal("the first client's message is stored twice")
	}
	knownbug.Expect(t, errors.New("the second client's message is acknowledged and not stored"))
}

func TestAFullSessionDropsItsOldestIDsThoughNoPingComes(t *testing.T) {
	r := inheritingRig(t, wire.MQTTHeldLimit(wire.Format4))
	r.send(r.message(2, 1))
	r.now = orphanPatience
	r.send(r.message(2, 2))
	if part, writes := r.commit(); writes != 2 || len(part.Released) != wire.MaxMQTTHeld || part.Released[0] != 100 {
		t.Errorf("the command is %+v, with %d writes", part, writes)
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

// Two clients send the same bytes. One has had its PUBCOMP and uses the id for an equal message. The other has missed
// the PUBCOMP and publishes again. Paho does that without DUP. Mosquitto sets it, as the first does if the link lost a copy.
func TestAPublishThatIsRepeatedAfterItsPubrelIsStoredOnce(t *testing.T) {
	r := inheritingRig(t, 1)
	r.send(r.Ack(nil, mqtt.PubRel, 100))
	r.commit()
	for _, publish := range [][]byte{r.message(2, 100), r.repeat(2, 100)} {
		next := newRig(t, mqtt.V5)
		next.format = wire.Format4
		next.send(next.Connect("c", true, 0), publish)
		next.grant(wire.MQTTSession{Present: true, Held: slices.Clone(r.held)})
		if _, writes := next.commit(); writes != 1 {
			t.Fatal("the first client's message is lost")
		}
	}
	knownbug.Expect(t, errors.New("the second client's message is stored twice"))
}
