package mqttsessions

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// Disown forgets every connection and packet id, for a cluster that has lost the end of its log. An id that was
// released in the lost part would otherwise swallow the next message that is like it. at is the running command's number,
// and history says how many further ids each session skips. apart says that the seam has chosen that number: see wire.MQTTOutbox.MarkApart.
//
// From format 4 on a session that has positions stays, since nothing else would ever delete them. From format 5
// on so does every persistent one: its tags name records that the log still has, and its client may have subscribed since.
func (t *Table) Disown(format wire.Format, at wire.Commit, history uint64, apart bool) {
	if !format.Has(rule.MQTTIDsByHistory) {
		history = 0
	}
	t.Presence = presence.Table{} // a client may have said goodbye in the lost part
	if t.table.Len() == 0 {
		return
	}
	view := t.table.Freeze()
	var keys []wire.Key
	var kept []session
	for key, s := range view.All() {
		if format.Has(rule.MQTTSubscribersStay) && len(s.Subscriptions)+len(s.Leftovers) > 0 || format.Has(rule.MQTTPersistentOutlastSalvage) && s.persistent || s.Drawn != 0 {
			keys, kept = append(keys, *key), append(kept, *s)
		}
	}
	view.Release()
	*t = Table{horizon: wire.SessionID(at), records: t.records}
	for i, s := range kept {
		s.nonce, s.connection, s.ousted, s.Held, s.Doubted = wire.Nonce{}, t.horizon, oustedConnection{}, nil, true
		s.term.left = s.term.left || s.shares() // nothing watches its connection any more, and the other members need its shares
		s.Finishing, s.Reopening = s.Publishes, false
		if s.Doubt(history); apart {
			s.MarkApart()
		}
		s.ended = s.ended || s.Drawn != 0 && !s.persistent && !s.pinned() // it stays only for that count
		t.restore(&keys[i], &s)
	}
}

// Doubt forgets the packet ids of the MQTT sessions that have not connected since the copy. Their clients
// may have released those ids in the lost history, and a new message would then be taken for a repeat.
// They may also have subscribed there, so such a session is doubted until its list is stored again.
// The copy ended at a commit number. It returns how many sessions those are.
func (t *Table) Doubt(end wire.Commit) int {
	t.Presence.Doubt(end)
	table := &t.table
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
	return len(keys)
}
