package mqttconn

import (
	"math"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/mqttclient"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

func bridgeRig(t *testing.T, held []wire.MQTTHeld) *rig {
	t.Helper()
	r := newRig(t, mqtt.V311)
	r.format = wire.Format4
	r.send(mqttclient.Codec{Version: 0x80 | mqtt.V311}.Connect("c", true, 0))
	r.grant(wire.MQTTSession{Present: true, Held: slices.Clone(held)})
	r.expect("connack")
	return r
}

// complete takes a message at QoS 2 to its PUBCOMP, and returns how many records that made.
func (r *rig) complete(publish []byte, id uint16) (stored int) {
	r.t.Helper()
	for _, packet := range [][]byte{publish, r.Ack(nil, mqtt.PubRel, id)} {
		for r.send(packet); r.submit != nil; {
			_, writes := r.commit()
			stored += writes
		}
	}
	if len(r.got) != 2 || r.got[0].Type != mqtt.PubRec || r.got[1].Type != mqtt.PubComp {
		r.t.Fatalf("message %d is answered %+v", id, r.got)
	}
	r.got = nil
	return stored
}

func TestABridgesRepeatAfterItsPubrelIsStoredOnce(t *testing.T) {
	r := bridgeRig(t, nil)
	const last = 1000
	for id := uint16(1); id <= last; id++ {
		r.complete(r.message(2, id), id)
	}
	r = bridgeRig(t, r.held)
	for id := uint16(last - 100); id <= last+500; id++ { // the link has lost the first copies of the later ones
		if stored := r.complete(r.repeat(2, id), id); (stored == 1) != (id > last) {
			t.Fatalf("message %d makes %d more records", id, stored)
		}
	}
}

func TestABridgesEqualMessageUnderAnOldIDIsStored(t *testing.T) {
	r := bridgeRig(t, nil)
	r.complete(r.message(2, 2), 2)
	if restarted := bridgeRig(t, r.held); restarted.complete(r.message(2, 2), 2) != 1 {
		t.Error("it is lost after a restart of the count")
	}
	r.send(r.message(1, math.MaxUint16))
	r.commit()
	if next := bridgeRig(t, r.held); next.complete(r.repeat(2, 2), 2) != 1 {
		t.Error("it is lost when the count has come round")
	}
}
