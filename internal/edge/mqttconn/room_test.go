package mqttconn

import (
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// taken returns the bytes of whole messages and of packets that are arriving.
func (r *Room) taken() int { return r.used + r.Uploads.Usage().UploadBytes }

func rigIn(t *testing.T, room *Room, credential int) *rig {
	r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
	r.config.Room, r.config.Name = room, strconv.Itoa(credential)
	return r
}

func (r *rig) sendLargeInPieces() {
	r.t.Helper()
	for piece := range slices.Chunk(r.Publish(nil, 1, 1, "own/t", make([]byte, wire.MaxPayload)), 10_000) {
		r.send(piece)
	}
	r.commit()
	r.expect("puback 1")
}

func TestStalledPacketsKeepNoQuickOneOut(t *testing.T) {
	room := &Room{Uploads: new(upload.Room)}
	for i := range 1100 {
		r := rigIn(t, room, i)
		r.send(r.Publish(nil, 1, 1, "own/t", make([]byte, wire.MaxPayload))[:wire.MaxPayload])
	}
	rigIn(t, room, -1).sendLargeInPieces()
	if usage := room.Uploads.Usage(); usage.RefusedUploads == 0 || usage.UploadBytes > MaxShared {
		t.Errorf("none has given way: %+v", usage)
	}
}

func TestACrowdThatWaitsForTheClusterLosesNoUpload(t *testing.T) {
	const read = 16 << 10
	room := &Room{Uploads: new(upload.Room)}
	var stream []byte
	for id := range uint16(3) {
		stream = newRig(t, mqtt.V5).Publish(stream, 1, id+1, "own/t", make([]byte, 250_000))
	}
	sendWhileWanted := func(r *rig, rest []byte) []byte {
		for len(rest) > 0 && r.WantsBytes() {
			n := min(read, len(rest))
			r.send(rest[:n])
			rest = rest[n:]
		}
		return rest
	}
	unread := map[*rig][]byte{}
	for i := range 600 {
		r := rigIn(t, room, i)
		unread[r] = sendWhileWanted(r, stream)
	}
	if usage := room.Uploads.Usage(); usage != (upload.Usage{}) {
		t.Fatalf("connections that are not being read have %+v", usage)
	}
	for r, rest := range unread {
		for r.submit != nil {
			r.commit()
			rest = sendWhileWanted(r, rest)
		}
		r.expect("puback 1, puback 2, puback 3")
	}
	if room.taken() != 0 {
		t.Errorf("%d bytes are still counted", room.taken())
	}
}

func TestAConnectionThatEndsWithinALargePacketGivesItsRoomBack(t *testing.T) {
	for _, before := range []int{0, readAhead} { // the second stops the reading
		r := connectedRig(t, mqtt.V5, wire.MQTTSession{})
		r.send(r.message(1, 1))
		r.send(r.Publish(nil, 1, 2, "own/t", make([]byte, before)), r.Publish(nil, 1, 3, "own/t", make([]byte, wire.MaxPayload))[:10_000])
		if taken := r.config.Room.taken(); taken < before+10_000-ownBytes {
			t.Errorf("behind %d bytes, %d are counted", before, taken)
		}
		r.Closed(r.now)
		for r.poll(); r.submit != nil; {
			r.commit()
		}
		if taken := r.config.Room.taken(); taken != 0 {
			t.Errorf("behind %d bytes, %d are still counted", before, taken)
		}
	}
}

func TestTheLargestHolderOfMessagesGivesWay(t *testing.T) {
	room := &Room{Uploads: new(upload.Room)}
	var stuck []*rig
	for room.used < MaxShared-wire.MaxPayload {
		r := rigIn(t, room, len(stuck))
		for id := uint16(1); id < 70 && room.used < MaxShared-wire.MaxPayload; id++ {
			r.send(r.Publish(nil, 2, id, "own/t", make([]byte, wire.MaxPayload-10_000)))
			for r.submit != nil {
				r.commit()
			}
		}
		stuck = append(stuck, r)
	}
	first := rigIn(t, room, -1)
	first.send(first.message(1, 1), first.Publish(nil, 1, 2, "own/t", make([]byte, wire.MaxPayload)), first.Publish(nil, 1, 3, "own/t", make([]byte, wire.MaxPayload)))
	i := slices.IndexFunc(stuck, func(r *rig) bool { return r.pushedOut })
	if i < 0 || first.ending {
		t.Fatalf("holder %d gives way, and the newcomer ends: %t", i, first.ending)
	}
	stuck[i].got = nil
	stuck[i].GiveWay(0)
	stuck[i].poll()
	stuck[i].expectClosed(mqtt.Busy)
	rigIn(t, room, -2).sendLargeInPieces()
}

// Its PUBRELs lie behind the whole burst.
func TestABurstOfLargeMessagesAtQoS2IsNotCutOff(t *testing.T) {
	const count = 1200
	r, payload, stored := connectedRig(t, mqtt.V311, wire.MQTTSession{}), make([]byte, 200<<10), 0
	drain := func() {
		for r.submit != nil && !r.ending {
			_, writes := r.commit()
			stored += writes
		}
	}
	for id := range uint16(count) {
		r.send(r.Publish(nil, 2, id+1, "own/t", payload))
		drain()
	}
	for id := range uint16(count) {
		r.send(r.Ack(nil, mqtt.PubRel, id+1))
		drain()
	}
	if r.ending || stored != count || !r.publisher.isIdle() {
		t.Errorf("%d messages are stored, and the connection has ended: %t", stored, r.ending)
	}
}
