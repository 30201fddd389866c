package mqttsessions

import (
	"cmp"
	"container/heap"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file decides which MQTT sessions are forgotten.

// findSeats looks through the running command's credential's sessions. It returns the client's
// own, the key of a free seat, the session that can best give way, and the horizon.
func (r *run) findSeats(client uint64) (own flat.Ref, free *wire.Key, victim flat.Ref, horizon wire.SessionID) {
	cmd := r.Command
	horizon = r.horizon
	offLimits := 0
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&cmd.Key, seat)
		ref := r.table.Find(key)
		if ref == 0 {
			if free == nil && seat-offLimits < wire.MaxMQTTClients {
				free = key
			}
			continue
		}
		s := r.table.At(ref)
		horizon = max(horizon, s.horizon)
		switch {
		case r.isOffLimits(s):
			offLimits++
		case s.client == client && !r.isOtherRoles(s):
			own = ref
		case r.isNeeded(s):
		case victim == 0 || r.givesWayBefore(s, r.table.At(victim)):
			victim = ref
		}
	}
	return own, free, victim, horizon
}

// chooseSeat is findSeats for a CONNECT. It also reports whether a gateway's client could only have the seat of a session that may be in use.
func (r *run) chooseSeat() (own flat.Ref, free *wire.Key, victim flat.Ref, horizon wire.SessionID, contested bool) {
	own, free, victim, horizon = r.findSeats(r.command.Client)
	endsConnection := func() bool {
		return r.Command.Gateway && free == nil && victim != 0 && r.isConnected(r.table.At(victim))
	}
	if r.command.Spares && r.Format.Has(rule.MQTTConnectionTracking) && endsConnection() {
		free, victim = r.spareConnected(victim)
	}
	if r.Format.Has(rule.MQTTPersistentStay) && own == 0 && (free != nil || victim != 0) {
		free, victim = r.sparePersistent(free, victim)
	}
	if r.Format.Has(rule.MQTTPersistentStay) && own == 0 && free == nil && victim == 0 {
		free = r.furtherSeat()
	}
	return own, free, victim, horizon, own == 0 && r.Format.Has(rule.MQTTConnectedStay) && endsConnection()
}

// isNeeded reports whether a session of the running command's credential may not give way. A gateway's subscriptions
// give way last, but they do: its shared positions outlast them, and it may draw a new identifier at each start.
func (r *run) isNeeded(s *session) bool {
	needed := s.guardsRepeats() || s.persistent && len(s.Subscriptions) > 0 && !r.Command.Gateway
	return needed && r.Time-s.used < Abandoned
}

// spareConnected is for a CONNECT that would end a connected session. While a gateway's subscribers that are away take
// up its seats, it finds a further one. Only if there are MaxMQTTClients subscribers does one of those give way.
func (r *run) spareConnected(victim flat.Ref) (free *wire.Key, givesWay flat.Ref) {
	var subscribers, others int
	var longestAway flat.Ref
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&r.Command.Key, seat)
		ref := r.table.Find(key)
		if ref == 0 {
			free = cmp.Or(free, key)
			continue
		}
		s := r.table.At(ref)
		if r.isOffLimits(s) {
			continue
		}
		subscribers += min(len(s.Subscriptions), 1)
		switch {
		case len(s.Subscriptions) == 0 || len(s.Held)+len(s.tags.recent) > 0 || s.mayHaveReleased() || r.isConnected(s):
			others++
		case longestAway == 0 || s.used < r.table.At(longestAway).used:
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
// A full disk logs no hourly checks, so from format 5 on that time does not count as silence.
func (r *run) isConnected(s *session) bool {
	silence := r.Time - s.used
	if r.Format.Has(rule.MQTTConnectedStay) && s.term.lapses {
		silence = r.LeaseClock - s.term.clock
	}
	return !s.ended && !s.term.left && silence < Vanished
}

func (r *run) givesWayBefore(s, other *session) bool {
	if s.ended != other.ended {
		return s.ended
	}
	if s.ended && (len(s.Marks) == 0) != (len(other.Marks) == 0) {
		return len(s.Marks) == 0
	}
	if !r.Format.Has(rule.MQTTSubscribersStay) && s.persistent != other.persistent {
		return other.persistent
	}
	listens := func(s *session) bool { return len(s.Subscriptions) > 0 && r.Time-s.used < Abandoned }
	if r.Format.Has(rule.MQTTSubscribersStay) && listens(s) != listens(other) {
		return listens(other)
	}
	if r.Format.Has(rule.MQTTConnectedStay) && r.isConnected(s) != r.isConnected(other) {
		return r.isConnected(other)
	}
	return s.used < other.used
}

// use makes a session the last to be forgotten, and forgets others if there are too many.
// It must follow any change to whether the session is pinned, since Load goes by that.
func (r *run) use(ref flat.Ref) {
	r.noteLeftovers(ref)
	r.noteForgetful(ref)
	if r.table.At(ref).pinned() {
		r.table.SetAside(ref).used = r.Time
	} else {
		r.table.Use(ref).used = r.Time
	}
	if term := &r.table.Edit(ref).term; term.lapses {
		term.clock = r.LeaseClock
	}
	// Two at a time, so that a lowered limit is reached in the end.
	for range 2 {
		oldest := r.table.Oldest()
		if r.table.Len() <= min(r.Receipts, r.mostSessions()) || oldest == 0 || oldest == ref {
			return
		}
		if r.Format.Has(rule.MQTTConnectedOutlastLimit) && r.isConnected(r.table.At(oldest)) && r.table.Len() <= r.mostSessions() {
			r.table.Use(oldest) // busy clients could otherwise keep another from ever finishing a message
			continue
		}
		r.horizon = max(r.horizon, r.table.At(oldest).fence())
		r.handOnDrawn(oldest)
		r.table.Remove(oldest)
	}
}

// restore adds a session as the most recently used.
func (t *Table) restore(key *wire.Key, s *session) {
	ref, added := t.table.Add(key)
	*added = *s
	t.noteLeftovers(ref)
	t.noteForgetful(ref)
	if s.term.review != 0 {
		heap.Push(&t.reviews, review{s.term.review, *key})
	}
	if s.pinned() {
		t.table.SetAside(ref)
	}
}
