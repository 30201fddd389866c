package edge

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

// controlRoom connects, and sends a command in so many parts.
func (w *world) controlRoom(parts uint32, size int) *client {
	room := w.open(Identity{Name: "control", Role: Gateway, Priority: true, Speaks: wire.Format5}, StreamTerms)
	for i := range parts {
		room.send((&wire.FleetRequest{Token: uint64(i), Op: wire.FleetSend, ID: []byte("shed"), Part: wire.FleetPart{
			Total: parts, First: i, Count: 1, Names: wire.AppendText(nil, "valve"),
			Topic: wire.Template{Before: []byte("commands/")}, Payload: make([]byte, size),
		}}).Append(nil))
	}
	return room
}

func TestAControlRoomThatReconnectsHasItsQueuedPartsLoggedOnce(t *testing.T) {
	t.Parallel()
	const parts, connections, size = 8, 10, 100 << 10
	w := newWorld(t, 8, Config{})
	var room *client
	for range connections {
		if room != nil {
			w.core.Closed(w.now, room.conn)
		}
		room = w.controlRoom(parts, size)
	}
	logged := 0
	for batches := w.take(); len(batches) > 0; batches = w.take() {
		for _, batch := range batches {
			logged += len(batch.Commands) / size
			w.fromReplica(w.leader(), w.commit(batch))
		}
	}
	if most := parts + w.core.Uplink.Grant()/size + 1; logged > most || len(room.frames) != parts {
		t.Errorf("%d parts were logged, want at most %d; the last connection had %d answers, want %d", logged, most, len(room.frames), parts)
	}
	w.requireIdle()
}

func TestSmallPartsDoNotPassTheGrantTogether(t *testing.T) {
	t.Parallel()
	const grant = 512
	w := newWorld(t, 8, Config{Grant: grant})
	w.controlRoom(40, 100)
	for batches := w.take(); len(batches) > 0; batches = w.take() {
		for _, batch := range batches {
			if len(batch.Commands) > 2*grant {
				t.Fatalf("%d bytes went ahead of any other gateway, with a grant of %d", len(batch.Commands), grant)
			}
			w.fromReplica(w.leader(), w.commit(batch))
		}
	}
	w.requireIdle()
}
