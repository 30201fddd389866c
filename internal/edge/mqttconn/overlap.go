package mqttconn

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file keeps a session from getting a record twice because several of its filters match. Each subscription reads
// by itself. It passes a record that another has sent on this connection, or that the client has acknowledged under
// another before, even if that one has ended.

// sharesWith reports whether one message can serve two subscriptions. One that has an identifier gets its own
// copy. The standard also allows one message with several identifiers, but Node-RED acknowledges and drops that.
func (s *subscription) sharesWith(other *subscription) bool {
	return other.group == s.group && !s.isShare() && !other.isShare() && s.ID == 0 && other.ID == 0
}

// copyMark tells a subscription's own copies from those of others: see wire.MQTTOutgoing.Filter.
func (s *subscription) copyMark() uint64 {
	if s.ID == 0 {
		return 0
	}
	return wire.MQTTFilterHash(s.Filter)
}

// alsoFor reports whether the message that one subscription sends for a record counts for another.
func (sub *subscriber) alsoFor(s, other *subscription, r *wire.Record) bool {
	return s.sharesWith(other) && !other.ended && other.from < r.Commit && sub.isFor(other, r)
}

// anyHas reports whether an option is set in a subscription, or in any other that its record is for.
func (sub *subscriber) anyHas(option uint8, s *subscription, r *wire.Record) bool {
	return s.Options&option != 0 || slices.ContainsFunc(sub.list, func(other *subscription) bool { return other.Options&option != 0 && sub.alsoFor(s, other, r) })
}

// defersTo reports whether a subscription passes the records that lie before another's start. Only a later subscription defers to an earlier
// one. A gateway's new subscription starts after what its other sessions have acknowledged, and an older one may still be owed those records.
func (l subscriptionList) defersTo(s, other *subscription) bool {
	switch {
	case s == other || s.group != other.group || s.isShare() || other.isShare():
		return false
	case len(other.positions) == 0 && !other.stored || other.began > s.began: // its start says nothing of what this client has had
		return false
	case !s.sharesWith(other): // its copy may have been unfinished when the other's was acknowledged
		return s.isNew && !other.isNew
	}
	return s.isNew || l.staysBehind(s, other)
}

// staysBehind reports whether the session lists a subscription after another, so that it defers to that on later connections too.
func (l subscriptionList) staysBehind(s, other *subscription) bool {
	return s.stored && other.stored && slices.Index(l, other.root()) < slices.Index(l, s.root())
}

// holdersOf returns the subscriptions that would send a record again on a later connection, until their positions have passed it.
func (sub *subscriber) holdersOf(s *subscription, r *wire.Record) (holders []*subscription) {
	for _, other := range sub.list {
		if other == s || sub.alsoFor(s, other, r) && !sub.list.staysBehind(other, s) {
			holders = append(holders, other)
		}
	}
	return holders
}

// hadBefore reports whether the client has acknowledged a record under another subscription, before that started on this connection or ended.
func (sub *subscriber) hadBefore(s *subscription, r *wire.Record) bool {
	for _, other := range sub.list {
		if r.Commit <= other.from && sub.list.defersTo(s, other) && sub.isFor(other, r) {
			return true
		}
	}
	return !s.isShare() && slices.ContainsFunc(sub.former, func(f wire.MQTTFormer) bool {
		return r.Commit <= sub.groups.formerThrough(&f, s.group) && !slices.Contains(f.Spares, wire.MQTTFilterHash(s.Filter)) && sub.isFor(revive(&f, s.group), r)
	})
}

// revive returns enough of an ended subscription to read and send its records in a group.
func revive(f *wire.MQTTFormer, group int) *subscription {
	return &subscription{MQTTSubscription: f.MQTTSubscription, branch: branch{group: group}, match: f.Filter, prefix: []byte(prefixOf(&f.MQTTSubscription))}
}

// formerSenders returns the ended subscriptions that may have begun a delivery, latest first.
func (sub *subscriber) formerSenders(o *outgoing) (senders []*subscription) {
	for _, f := range slices.Backward(sub.former) {
		for group := range max(1, int(sub.groups.Count)) {
			if s := revive(&f, group); o.Commit <= sub.groups.formerThrough(&f, group) && sub.groups.mayMeet(s, o) && sub.config.MayRead(s.prefix) {
				senders = append(senders, s)
			}
		}
	}
	return senders
}

// hasSent reports whether another subscription has sent a record on this connection, in a message that counts for this one.
func (sub *subscriber) hasSent(other, s *subscription, r *wire.Record) bool {
	return other != s && s.sharesWith(other) && other.from < r.Commit && r.Commit <= other.lastSent && sub.isFor(other, r)
}

// hasSentAhead reports whether a subscription has sent a record to which another has yet to come, and which only hasSent would make that pass.
func (sub *subscriber) hasSentAhead(s *subscription) bool {
	return slices.ContainsFunc(sub.list, func(other *subscription) bool {
		return other.Filter != s.Filter && s.sharesWith(other) && sub.awaits(other) && other.next() <= s.lastSent && !sub.list.defersTo(other, s)
	})
}

// hasHad reports whether another subscription has brought the client a record, on this connection or before.
func (sub *subscriber) hasHad(s *subscription, r *wire.Record) bool {
	return sub.hadBefore(s, r) || slices.ContainsFunc(sub.list, func(other *subscription) bool { return sub.hasSent(other, s, r) })
}

// share reports whether the client has had a record through another subscription. If its acknowledgement is still to come, this one awaits that too.
func (sub *subscriber) share(s *subscription, r *wire.Record) (shared bool) {
	for _, other := range sub.list {
		if !sub.hasSent(other, s, r) {
			continue
		}
		if i := slices.IndexFunc(other.unacknowledged, func(m sent) bool { return m.commit == r.Commit }); i >= 0 {
			s.await(sent{id: other.unacknowledged[i].id, commit: r.Commit, shared: true})
			return true
		}
		// Only a PUBACK lets a position pass a record.
		shared = shared || other.Options&mqtt.OptionQoS > 0 || len(s.positions) == 0
	}
	for _, o := range sub.outgoing {
		if o.Commit == r.Commit && published <= o.stage && o.stage < finished && !o.AnyCopy && !slices.Contains(sub.list, o.sender) && sub.groups.mayMeet(s, o) && sub.hadBefore(s, r) {
			s.await(sent{id: o.ID, commit: r.Commit, shared: true}) // an ended subscription began it
			if o.Received {
				o.holders = append(o.holders, s) // its advance must say if the delivery is unproven
			}
			return true
		}
	}
	if o := sub.outgoingFor(s, r.Commit); shared || o != nil && o.stage == dormant && !o.AnyCopy || !sub.hadBefore(s, r) {
		return shared
	}
	if sub.config.Gateway && r.IsFleetCommand() { // it is for the other subscription's position to prove the delivery
		after := r.Commit - 1
		if last := len(s.hadBefore) - 1; last >= 0 && s.hadBefore[last].Through > s.lastSent && len(s.unacknowledged) == 0 {
			s.hadBefore, after = s.hadBefore[:last], s.hadBefore[last].After
		}
		s.hadBefore = s.hadBefore.With(after, r.Commit)
	}
	return true
}

// othersThrough returns a commit number above which no record is shared with a subscription yet.
func (sub *subscriber) othersThrough(s *subscription) wire.Commit {
	through := sub.highestSent[s.group]
	for _, other := range sub.list {
		if sub.list.defersTo(s, other) {
			through = max(through, other.from)
		}
	}
	for i := range sub.former {
		through = max(through, sub.groups.formerThrough(&sub.former[i], s.group))
	}
	return through
}

// formerThrough returns how far an ended subscription had come in a group, which may have split from another since.
func (g readGroups) formerThrough(f *wire.MQTTFormer, group int) wire.Commit {
	if group < len(f.Through) {
		return f.Through[group]
	}
	if origin, split := g.Origin(group); split {
		return min(origin.At, g.formerThrough(f, int(origin.Parent)))
	}
	return 0
}

// noteFormer remembers how far the client has acknowledged a subscription that a later connection may not resume from there.
// That is one which has ended, or which has sent records at QoS 2 before it has its own position, as on a full disk.
func (sub *subscriber) noteFormer(s *subscription) {
	early := s.isExact() && !s.opened() && (s.lastSent != 0 || len(s.records) > 0)
	if !s.ended && !early || !s.started || s.isShare() || !s.stored && !sub.config.Gateway {
		return
	}
	through := sub.outgoing.acknowledgedThrough(s)
	known := wire.MQTTFormer{}
	i := slices.IndexFunc(sub.former, func(f wire.MQTTFormer) bool { return f.Filter == s.Filter })
	if i >= 0 {
		known = sub.former[i]
	}
	had := sub.groups.formerThrough(&known, s.group)
	f := wire.MQTTFormer{MQTTSubscription: s.MQTTSubscription, Renewed: sub.list.find(s.Filter) != nil}
	if i >= 0 && through <= had && f.Renewed == known.Renewed {
		return
	}
	for _, other := range sub.list {
		filter := wire.MQTTFilterHash(other.Filter)
		deferred := i >= 0 && s.from <= had && !slices.Contains(known.Spares, filter) && s.sharesWith(other)
		if other.Filter != s.Filter && !other.ended && other.group == s.group && !other.isShare() && !sub.list.defersTo(other, s) && !deferred {
			f.Spares = append(f.Spares, filter)
		}
	}
	for group := range max(len(known.Through), s.group+1) {
		f.Through = append(f.Through, sub.groups.formerThrough(&known, group))
	}
	if f.Through[s.group] = max(had, through); i >= 0 {
		sub.former = slices.Delete(sub.former, i, i+1)
	}
	sub.former = append(sub.former[max(0, len(sub.former)+1-wire.MaxMQTTFormer):], f)
	sub.reviseFormer()
}

// extendFormer has each ended subscription reach over the deliveries that it made, though its last connection never came to them.
func (sub *subscriber) extendFormer(deliveries []wire.MQTTOutgoing, listed []wire.MQTTSubscription) {
	for i := range sub.former {
		f := &sub.former[i]
		if f.Renewed && slices.ContainsFunc(listed, func(s wire.MQTTSubscription) bool { return s.Filter == f.Filter }) {
			continue
		}
		for _, o := range deliveries {
			if o.Sender == wire.MQTTFilterHash(f.Filter) && int(o.Group) < len(f.Through) && f.Through[o.Group] < o.Commit {
				f.Through[o.Group] = o.Commit
				sub.reviseFormer()
			}
		}
	}
}

// deferToFormer has a filter pass the records of all the subscriptions that have ended.
func (sub *subscriber) deferToFormer(filter string) {
	for i := range sub.former {
		f := &sub.former[i]
		if at := slices.Index(f.Spares, wire.MQTTFilterHash(filter)); at >= 0 {
			f.Spares = slices.Delete(f.Spares, at, at+1)
			sub.reviseFormer()
		}
	}
}

// noteNewFilter has a new subscription defer to all that have ended. But a consumer that subscribes to the same filter anew begins at the oldest record.
func (sub *subscriber) noteNewFilter(filter string) {
	sub.deferToFormer(filter)
	for i := range sub.former {
		if f := &sub.former[i]; f.Filter == filter {
			if f.Renewed = true; !sub.config.Gateway {
				f.Through = nil
			}
		}
	}
	if len(sub.former) > 0 {
		sub.reviseFormer() // which also stores the order
	}
}

// inOrder sorts those of a session's subscriptions that a wire.MQTTOutbox.Order has. The others keep their places.
func inOrder(stored []wire.MQTTSubscription, order []uint64) []wire.MQTTSubscription {
	rank := func(s wire.MQTTSubscription) int { return slices.Index(order, wire.MQTTFilterHash(s.Filter)) }
	ranked := slices.DeleteFunc(slices.Clone(stored), func(s wire.MQTTSubscription) bool { return rank(s) < 0 })
	slices.SortFunc(ranked, func(a, b wire.MQTTSubscription) int { return rank(a) - rank(b) })
	for i, s := range stored {
		if rank(s) >= 0 {
			stored[i], ranked = ranked[0], ranked[1:]
		}
	}
	return stored
}

// wasEnding reports whether an earlier connection had ended a subscription that the session still lists. The others have gone on without it.
func (sub *subscriber) wasEnding(filter string) bool {
	return slices.ContainsFunc(sub.former, func(f wire.MQTTFormer) bool { return f.Filter == filter && !f.Renewed })
}

func (sub *subscriber) reviseFormer() { sub.formerRevision = sub.revise() }

// acknowledgedThrough returns the commit number through which each of a subscription's records has had its PUBACK, or is in the outbox.
func (l outgoingList) acknowledgedThrough(s *subscription) wire.Commit {
	for _, m := range s.unacknowledged {
		if l.withID(m.id) == nil {
			return max(s.from, m.after)
		}
	}
	return max(s.from, s.taken)
}
