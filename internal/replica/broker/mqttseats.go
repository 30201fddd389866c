package broker

import (
	"cmp"
	"container/heap"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file decides which MQTT sessions are forgotten.

// mqttSeats looks through the running command's credential's sessions. It returns the client's
// own, the key of a free seat, the session that can best give way, and the horizon.
func (b *Broker) mqttSeats(client uint64) (own flat.Ref, free *wire.Key, victim flat.Ref, horizon wire.SessionID) {
	m, cmd := &b.mqtt, &b.walk.command
	horizon = m.horizon
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&cmd.Key, seat)
		ref := m.table.Find(key)
		if ref == 0 {
			if free == nil && seat < wire.MaxMQTTClients {
				free = key
			}
			continue
		}
		s := m.table.At(ref)
		horizon = max(horizon, s.horizon)
		switch {
		case s.client == client:
			own = ref
		case b.isNeeded(s):
		case victim == 0 || b.givesWayBefore(s, m.table.At(victim)):
			victim = ref
		}
	}
	return own, free, victim, horizon
}

// isNeeded reports whether a session of the running command's credential may not give way. A gateway's subscriptions
// give way last, but they do: its shared positions outlast them, and it may draw a new identifier at each start.
func (b *Broker) isNeeded(s *mqttSession) bool {
	needed := s.guardsRepeats() || s.persistent && len(s.Subscriptions) > 0 && !b.walk.command.Gateway
	return needed && b.time-s.used < mqttAbandoned
}

// spareConnected is for a CONNECT that would end a connected session. While a gateway's subscribers that are away take
// up its seats, it finds a further one. Only if there are MaxMQTTClients subscribers does one of those give way.
func (b *Broker) spareConnected(victim flat.Ref) (free *wire.Key, givesWay flat.Ref) {
	m := &b.mqtt
	var subscribers, others int
	var longestAway flat.Ref
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&b.walk.command.Key, seat)
		ref := m.table.Find(key)
		if ref == 0 {
			free = cmp.Or(free, key)
			continue
		}
		s := m.table.At(ref)
		subscribers += min(len(s.Subscriptions), 1)
		switch {
		case len(s.Subscriptions) == 0 || len(s.Held)+len(s.tags.recent) > 0 || b.isConnected(s):
			others++
		case longestAway == 0 || s.used < m.table.At(longestAway).used:
			longestAway = ref
		}
	}
	switch {
	case others >= wire.MaxMQTTClients:
		return nil, victim
	case subscribers >= wire.MaxMQTTClients:
		return nil, cmp.Or(longestAway, victim)
	}
	return free, victim
}

// isConnected reports whether a session's connection is not known to have ended.
func (b *Broker) isConnected(s *mqttSession) bool {
	return !s.ended && !s.term.left && b.time-s.used < mqttVanished
}

func (b *Broker) givesWayBefore(s, other *mqttSession) bool {
	if s.ended != other.ended {
		return s.ended
	}
	if s.ended && (len(s.Marks) == 0) != (len(other.Marks) == 0) {
		return len(s.Marks) == 0
	}
	if b.format < wire.Format4 && s.persistent != other.persistent {
		return other.persistent
	}
	listens := func(s *mqttSession) bool { return len(s.Subscriptions) > 0 && b.time-s.used < mqttAbandoned }
	if b.format >= wire.Format4 && listens(s) != listens(other) {
		return listens(other)
	}
	if b.format >= wire.Format5 && b.isConnected(s) != b.isConnected(other) {
		return b.isConnected(other)
	}
	return s.used < other.used
}

// mqttUsed makes a session the last to be forgotten, and forgets others if there are too many.
func (b *Broker) mqttUsed(ref flat.Ref) {
	m := &b.mqtt
	m.noteLeftovers(ref)
	m.noteForgetful(ref)
	if m.table.At(ref).pinned() {
		m.table.SetAside(ref).used = b.time
	} else {
		m.table.Use(ref).used = b.time
	}
	if term := &m.table.Edit(ref).term; term.lapses {
		term.clock = b.table.Clock()
	}
	// Two at a time, so that a lowered limit is reached in the end.
	for range 2 {
		oldest := m.table.Oldest()
		if m.table.Len() <= min(b.limits.Receipts, MaxMQTTSessions) || oldest == 0 || oldest == ref {
			return
		}
		m.horizon = max(m.horizon, m.table.At(oldest).fence())
		m.table.Remove(oldest)
	}
}

// disownMQTT forgets every connection and packet id, for a cluster that has lost the end of its log. An
// id that was released in the lost part would otherwise swallow the next message that is like it. From
// format 4 on a session that has positions stays, since nothing else would ever delete them. So does
// one that has tags, which name records that the log still has.
func (b *Broker) disownMQTT() {
	if b.mqtt.table.Len() == 0 {
		return
	}
	m := &b.mqtt
	view := m.table.Freeze()
	var keys []wire.Key
	var kept []mqttSession
	for key, s := range view.All() {
		if b.format >= wire.Format4 && len(s.Subscriptions)+len(s.Leftovers)+len(s.tags.recent) > 0 {
			keys, kept = append(keys, *key), append(kept, *s)
		}
	}
	view.Release()
	*m = mqttSessions{horizon: wire.SessionID(b.walk.at), records: m.records}
	for i, s := range kept {
		s.nonce, s.connection, s.ousted, s.Held, s.Doubted = wire.Nonce{}, m.horizon, mqttOusted{}, nil, true
		m.restore(&keys[i], &s)
	}
}

// restore adds a session as the most recently used.
func (m *mqttSessions) restore(key *wire.Key, s *mqttSession) {
	ref, added := m.table.Add(key)
	*added = *s
	m.noteLeftovers(ref)
	m.noteForgetful(ref)
	if s.term.review != 0 {
		heap.Push(&m.reviews, mqttReview{s.term.review, *key})
	}
	if s.pinned() {
		m.table.SetAside(ref)
	}
}
