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
func (c *Conn) alsoFor(s, other *subscription, r *wire.Record) bool {
	return s.sharesWith(other) && !other.ended && other.from < r.Commit && c.isFor(other, r)
}

// anyHas reports whether an option is set in a subscription, or in any other that its record is for.
func (c *Conn) anyHas(option uint8, s *subscription, r *wire.Record) bool {
	return s.Options&option != 0 || slices.ContainsFunc(c.list, func(other *subscription) bool { return other.Options&option != 0 && c.alsoFor(s, other, r) })
}

// defersTo reports whether a subscription passes the records that lie before another's start. Only a later subscription defers to an earlier
// one. A gateway's new subscription starts after what its other sessions have acknowledged, and an older one may still be owed those records.
func (c *Conn) defersTo(s, other *subscription) bool {
	switch {
	case s == other || s.group != other.group || s.isShare() || other.isShare():
		return false
	case len(other.positions) == 0 && !other.stored || other.began > s.began: // its start says nothing of what this client has had
		return false
	case !s.sharesWith(other): // its copy may have been unfinished when the other's was acknowledged
		return s.isNew && !other.isNew
	}
	return s.isNew || c.staysBehind(s, other)
}

// staysBehind reports whether the session lists a subscription after another, so that it defers to that on later connections too.
func (c *Conn) staysBehind(s, other *subscription) bool {
	return s.stored && other.stored && slices.Index(c.list, other.root()) < slices.Index(c.list, s.root())
}

// holdersOf returns the subscriptions that would send a record again on a later connection, until their positions have passed it.
func (c *Conn) holdersOf(s *subscription, r *wire.Record) (holders []*subscription) {
	for _, other := range c.list {
		if other == s || c.alsoFor(s, other, r) && !c.staysBehind(other, s) {
			holders = append(holders, other)
		}
	}
	return holders
}

// hadBefore reports whether the client has acknowledged a record under another subscription, before that started on this connection or ended.
func (c *Conn) hadBefore(s *subscription, r *wire.Record) bool {
	for _, other := range c.list {
		if r.Commit <= other.from && c.defersTo(s, other) && c.isFor(other, r) {
			return true
		}
	}
	return !s.isShare() && slices.ContainsFunc(c.former, func(f wire.MQTTFormer) bool {
		return r.Commit <= c.formerThrough(&f, s.group) && !slices.Contains(f.Spares, wire.MQTTFilterHash(s.Filter)) && c.isFor(revive(&f, s.group), r)
	})
}

// revive returns enough of an ended subscription to read and send its records in a group.
func revive(f *wire.MQTTFormer, group int) *subscription {
	return &subscription{MQTTSubscription: f.MQTTSubscription, branch: branch{group: group}, match: f.Filter, prefix: []byte(prefixOf(&f.MQTTSubscription))}
}

// formerSenders returns the ended subscriptions that may have begun a delivery, latest first.
func (c *Conn) formerSenders(o *outgoing) (senders []*subscription) {
	for _, f := range slices.Backward(c.former) {
		for group := range max(1, int(c.groups.Count)) {
			if s := revive(&f, group); o.Commit <= c.formerThrough(&f, group) && c.mayMeet(s, o) && c.config.MayRead(s.prefix) {
				senders = append(senders, s)
			}
		}
	}
	return senders
}

// hasSent reports whether another subscription has sent a record on this connection, in a message that counts for this one.
func (c *Conn) hasSent(other, s *subscription, r *wire.Record) bool {
	return other != s && s.sharesWith(other) && other.from < r.Commit && r.Commit <= other.lastSent && c.isFor(other, r)
}

// hasSentAhead reports whether a subscription has sent a record to which another has yet to come, and which only hasSent would make that pass.
func (c *Conn) hasSentAhead(s *subscription) bool {
	return slices.ContainsFunc(c.list, func(other *subscription) bool {
		return other.Filter != s.Filter && s.sharesWith(other) && c.awaits(other) && other.next() <= s.lastSent && !c.defersTo(other, s)
	})
}

// hasHad reports whether another subscription has brought the client a record, on this connection or before.
func (c *Conn) hasHad(s *subscription, r *wire.Record) bool {
	return c.hadBefore(s, r) || slices.ContainsFunc(c.list, func(other *subscription) bool { return c.hasSent(other, s, r) })
}

// share reports whether the client has had a record through another subscription. If its acknowledgement is still to come, this one awaits that too.
func (c *Conn) share(s *subscription, r *wire.Record) (shared bool) {
	for _, other := range c.list {
		if !c.hasSent(other, s, r) {
			continue
		}
		if i := slices.IndexFunc(other.unacknowledged, func(m sent) bool { return m.commit == r.Commit }); i >= 0 {
			s.await(sent{id: other.unacknowledged[i].id, commit: r.Commit, shared: true})
			return true
		}
		// Only a PUBACK lets a position pass a record.
		shared = shared || other.Options&mqtt.OptionQoS > 0 || len(s.positions) == 0
	}
	for _, o := range c.outgoing {
		if o.Commit == r.Commit && published <= o.stage && o.stage < finished && !o.AnyCopy && !slices.Contains(c.list, o.sender) && c.mayMeet(s, o) && c.hadBefore(s, r) {
			s.await(sent{id: o.ID, commit: r.Commit, shared: true}) // an ended subscription began it
			if o.Received {
				o.holders = append(o.holders, s) // its advance must say if the delivery is unproven
			}
			return true
		}
	}
	if o := c.outgoingFor(s, r.Commit); shared || o != nil && o.stage == dormant && !o.AnyCopy || !c.hadBefore(s, r) {
		return shared
	}
	if c.config.Gateway && r.IsFleetCommand() { // it is for the other subscription's position to prove the delivery
		after := r.Commit - 1
		if last := len(s.hadBefore) - 1; last >= 0 && s.hadBefore[last].Through > s.lastSent && len(s.unacknowledged) == 0 {
			s.hadBefore, after = s.hadBefore[:last], s.hadBefore[last].After
		}
		s.hadBefore = s.hadBefore.With(after, r.Commit)
	}
	return true
}

// othersThrough returns a commit number above which no record is shared with a subscription yet.
func (c *Conn) othersThrough(s *subscription) wire.Commit {
	through := c.highestSent[s.group]
	for _, other := range c.list {
		if c.defersTo(s, other) {
			through = max(through, other.from)
		}
	}
	for i := range c.former {
		through = max(through, c.formerThrough(&c.former[i], s.group))
	}
	return through
}

// formerThrough returns how far an ended subscription had come in a group, which may have split from another since.
func (c *Conn) formerThrough(f *wire.MQTTFormer, group int) wire.Commit {
	if group < len(f.Through) {
		return f.Through[group]
	}
	if origin, split := c.groups.Origin(group); split {
		return min(origin.At, c.formerThrough(f, int(origin.Parent)))
	}
	return 0
}

// noteFormer remembers how far the client has acknowledged a subscription that a later connection may not resume from there.
// That is one which has ended, or which has sent records at QoS 2 before it has its own position, as on a full disk.
func (c *Conn) noteFormer(s *subscription) {
	early := s.isExact() && !s.opened() && (s.lastSent != 0 || len(s.records) > 0)
	if !s.ended && !early || !s.started || s.isShare() || !s.stored && !c.config.Gateway {
		return
	}
	through := c.acknowledgedThrough(s)
	known := wire.MQTTFormer{}
	i := slices.IndexFunc(c.former, func(f wire.MQTTFormer) bool { return f.Filter == s.Filter })
	if i >= 0 {
		known = c.former[i]
	}
	had := c.formerThrough(&known, s.group)
	f := wire.MQTTFormer{MQTTSubscription: s.MQTTSubscription, Renewed: c.find(s.Filter) != nil}
	if i >= 0 && through <= had && f.Renewed == known.Renewed {
		return
	}
	for _, other := range c.list {
		filter := wire.MQTTFilterHash(other.Filter)
		deferred := i >= 0 && s.from <= had && !slices.Contains(known.Spares, filter) && s.sharesWith(other)
		if other.Filter != s.Filter && !other.ended && other.group == s.group && !other.isShare() && !c.defersTo(other, s) && !deferred {
			f.Spares = append(f.Spares, filter)
		}
	}
	for group := range max(len(known.Through), s.group+1) {
		f.Through = append(f.Through, c.formerThrough(&known, group))
	}
	if f.Through[s.group] = max(had, through); i >= 0 {
		c.former = slices.Delete(c.former, i, i+1)
	}
	c.former = append(c.former[max(0, len(c.former)+1-wire.MaxMQTTFormer):], f)
	c.reviseFormer()
}

// extendFormer has each ended subscription reach over the deliveries that it made, though its last connection never came to them.
func (c *Conn) extendFormer(deliveries []wire.MQTTOutgoing, listed []wire.MQTTSubscription) {
	for i := range c.former {
		f := &c.former[i]
		if f.Renewed && slices.ContainsFunc(listed, func(s wire.MQTTSubscription) bool { return s.Filter == f.Filter }) {
			continue
		}
		for _, o := range deliveries {
			if o.Sender == wire.MQTTFilterHash(f.Filter) && int(o.Group) < len(f.Through) && f.Through[o.Group] < o.Commit {
				f.Through[o.Group] = o.Commit
				c.reviseFormer()
			}
		}
	}
}

// deferToFormer has a filter pass the records of all the subscriptions that have ended.
func (c *Conn) deferToFormer(filter string) {
	for i := range c.former {
		f := &c.former[i]
		if at := slices.Index(f.Spares, wire.MQTTFilterHash(filter)); at >= 0 {
			f.Spares = slices.Delete(f.Spares, at, at+1)
			c.reviseFormer()
		}
	}
}

// noteNewFilter has a new subscription defer to all that have ended. But a consumer that subscribes to the same filter anew begins at the oldest record.
func (c *Conn) noteNewFilter(filter string) {
	c.deferToFormer(filter)
	for i := range c.former {
		if f := &c.former[i]; f.Filter == filter {
			if f.Renewed = true; !c.config.Gateway {
				f.Through = nil
			}
		}
	}
	if len(c.former) > 0 {
		c.reviseFormer() // which also stores the order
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
func (c *Conn) wasEnding(filter string) bool {
	return slices.ContainsFunc(c.former, func(f wire.MQTTFormer) bool { return f.Filter == filter && !f.Renewed })
}

func (c *Conn) reviseFormer() { c.formerRevision = c.revise() }

// acknowledgedThrough returns the commit number through which each of a subscription's records has had its PUBACK, or is in the outbox.
func (c *Conn) acknowledgedThrough(s *subscription) wire.Commit {
	for _, m := range s.unacknowledged {
		if c.outgoingWith(m.id) == nil {
			return max(s.from, m.after)
		}
	}
	return max(s.from, s.taken)
}
