package mqttconn

import (
	"slices"
	"strconv"
	"testing"

	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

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
	stuck[i].expect("disconnect (89)")
	rigIn(t, room, -2).sendLargeInPieces()
}
