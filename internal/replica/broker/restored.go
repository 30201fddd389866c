package broker

import "corvale.example/harrowgate/internal/proto/wire"

// kindRestored says that the log has started from a copy, which ended at a commit number.
// Only version 0.4.0 logs it, in format 4.
const kindRestored = wire.KindBroker + 26 // | end 8 |

// restored forgets the packet ids of the MQTT sessions that have not connected since the copy. Their clients
// may have released those ids in the lost history, and a new message would then be taken for a repeat.
// They may also have subscribed there, so such a session is doubted until its list is stored again.
func (b *Broker) restored(end wire.Commit) {
	table := &b.mqtt.table
	view := table.Freeze()
	var keys []wire.Key
	for key, s := range view.All() {
		if (s.persistent || len(s.Held) > 0) && wire.Commit(s.connection) <= end {
			keys = append(keys, *key)
		}
	}
	view.Release()
	for i := range keys {
		ref := table.Find(&keys[i])
		s := table.Edit(ref)
		pinned := s.pinned()
		if s.Held, s.Doubted = nil, true; pinned && !s.pinned() {
			table.Use(ref)
		}
	}
	b.fold(uint64(end), uint64(len(keys)))
}
