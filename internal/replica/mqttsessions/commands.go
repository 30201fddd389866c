package mqttsessions

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// Apply runs a submit that has an MQTT part, and fills in its answer. That is valid until the
// next call. It reports false, and changes nothing, if the part is malformed.
func (t *Table) Apply(host Host, request Request, a *wire.Answer) bool {
	r := t.begin(host, request)
	if !r.Format.Has(rule.MQTTSessions) || t.command.DecodeIn(r.Format, r.Submit) != nil {
		return false
	}
	*a = wire.Answer{Session: r.Submit.Session, Commit: r.End, Nonce: r.Submit.Nonce, First: r.Submit.First}
	switch {
	case r.Submit.Session == 0:
		a.Result = r.connect(a)
	case t.command.StoresWill:
		a.Result = r.storeWill(a)
	case t.command.Checks:
		var ref flat.Ref
		a.Result, ref = r.check()
		if ref != 0 {
			r.raiseMarks(ref)
			if t.command.Revision != 0 {
				r.revise(r.table.Edit(ref))
			}
			r.use(ref)
			if s := r.table.Edit(ref); s.shares() {
				s.Subscriptions = r.dealt(s)
				a.MQTT = s.news()
			}
		}
	default:
		a.Result = r.runCommand(a)
	}
	r.host.Fold(uint64(a.Session)+uint64(a.Result), uint64(r.At))
	return true
}

func (r *run) connect(a *wire.Answer) wire.Result {
	cmd := &r.command
	since := wire.SessionID(r.Submit.Since)
	own, free, victim, horizon, contested := r.chooseSeat()
	if contested {
		victim = r.contest()
	}
	if contested && !cmd.Defers && r.takeForAway(victim) {
		_, free, victim, _, contested = r.chooseSeat()
		if contested {
			victim = 0
		}
	}
	var old session
	if own != 0 {
		old = *r.table.At(own)
	}
	outbox := r.newOutbox(&r.Command.Key)
	switch {
	case old.cut && old.nonce == r.Submit.Nonce:
		return wire.Stale
	case own != 0 && old.nonce == r.Submit.Nonce:
		a.Session, a.MQTT = old.connection, old.Append(nil)
		return wire.Registered
	case r.Submit.Since >= r.At:
		return wire.Invalid
	case since < old.connection:
		return wire.Stale
	case own == 0 && since < horizon && (cmd.Persistent || !cmd.Clean):
		return wire.Stale
	case !r.Presence.HasRoom(r.clientOf(cmd.Client), cmd.Will) || !r.willFits():
		return wire.Refused
	case own != 0 && cmd.Defers && r.mayStillStore(&old):
		r.table.Edit(own).Wanted = true
		a.Next, a.MQTT = wire.RequestNum(old.number), (&wire.MQTTSession{Unconfirmed: old.Unconfirmed}).Append(nil)
		return wire.Conflict
	case own != 0:
		r.summon(&old)
	case contested && cmd.Defers && !r.DiskFull:
		a.MQTT = (&wire.MQTTSession{Crowded: true}).Append(nil)
		return wire.Conflict
	case free == nil && victim == 0, free != nil && r.table.Len() >= r.mostSessions() && r.table.Oldest() == 0:
		return wire.Refused
	case free != nil:
		own, _ = r.table.Add(free)
	default:
		own = victim
		r.noteEviction(r.table.At(own))
		r.setSubscriptions(r.table.Edit(own), nil)
		old.horizon, old.Leftovers = r.table.At(own).fence(), r.table.At(own).Leftovers
	}
	clean := cmd.Clean || old.persistent && r.hasLapsed(&old)
	if old.persistent && clean {
		old.Marks = nil // those of a clean session stay: one that lags repeats records, and its lack would skip some
	}
	if clean || !old.persistent {
		r.setSubscriptions(&old, nil)
		old.Held, old.MQTTOutbox, old.Refused, old.tags = nil, outbox, false, tagWindow{}
		old.Doubted, old.Publishes, old.Finishing = false, false, false
	}
	old.Present, old.Wanted = old.persistent && !clean, false
	old.Finishing, old.Reopening = old.Finishing && !old.Reopening, false
	s := r.table.Edit(own)
	var ousted oustedConnection
	if r.Format.Has(rule.MQTTConnectionTracking) && s.connection != 0 && !s.ended {
		// The seat then outlasts the new session, so that the earlier connection can learn what became of it.
		ousted, old.fences = oustedConnection{s.connection, s.number}, true
	}
	*s = session{
		ousted: ousted, role: r.ownRole(),
		client: cmd.Client, nonce: r.Submit.Nonce, connection: wire.SessionID(r.At), horizon: old.horizon,
		persistent: cmd.Persistent, fences: old.fences || cmd.Persistent, MQTTSession: old.MQTTSession, tags: old.tags,
	}
	s.extra = r.isExtra(s, &old)
	s.Publishes = s.Publishes || r.Format.Has(rule.MQTTPresentAfterSalvage) && s.persistent && r.Command.Gateway
	if s.shares() {
		s.Subscriptions = new(session).keeping(s.Subscriptions)
		s.Subscriptions = r.dealt(s)
		r.summonMembers(s)
	}
	if s.isForgetful() {
		s.label = label{string(r.Command.Name), cmd.Label}
	}
	if r.Format.Has(rule.MQTTSessionExpiry) {
		s.term = term{expiry: cmd.Expiry % math.MaxUint32, lapses: cmd.Lapses, review: old.term.review}
		r.watchExpiry(s)
	}
	a.Session, a.MQTT = s.connection, s.Append(nil)
	r.use(own)
	r.watch()
	return wire.Registered
}

// mayStillStore reports whether a session's connection may have messages on their way that the log could take.
func (r *run) mayStillStore(s *session) bool {
	return r.Format.Has(rule.MQTTConnectionTracking) && !s.ended && !s.term.left && !r.DiskFull
}

func (r *run) runCommand(a *wire.Answer) wire.Result {
	cmd := &r.command
	ref := r.find(&r.Command.Key, r.Submit.Session)
	if ref == 0 {
		return r.refuseOusted(a)
	}
	s := r.table.Edit(ref)
	a.Next, a.Replies = r.Submit.First+wire.RequestNum(len(r.Submit.Writes)), r.replies[:len(r.Submit.Writes)]
	if cmd.Number == s.number {
		for i := range a.Replies {
			a.Replies[i] = wire.Reply{Result: wire.Replayed}
			if s.refused>>i&1 == 1 {
				a.Replies[i].Result = wire.Refused
			}
			if s.refusedTag>>i&1 == 1 {
				a.Replies[i].Offset = wire.RefusedMQTTTag
			}
		}
		a.MQTT = s.news()
		return wire.OK
	}
	if s.cut {
		a.Next, a.Replies = 0, nil
		return wire.SessionEnded
	}
	held, fits := heldAfterReleases(s.Held, cmd, wire.MQTTHeldLimit(r.Format))
	if cmd.Number != s.number+1 || !fits {
		a.Next, a.Replies = 0, nil
		return wire.Stale
	}
	s.number, s.refused, s.refusedTag, s.Held = cmd.Number, 0, 0, held
	if r.Format.Has(rule.MQTTRefusalMemory) {
		s.Refused, s.Unconfirmed = s.Refused || cmd.Refuses, s.Unconfirmed || cmd.Unconfirmed
		s.Reopening = s.Reopening || cmd.Reopens
		if cmd.Swept {
			s.Leftovers = nil
		}
		if cmd.NoLocal && !slices.Contains(s.Writers, s.connection) {
			s.Writers = append(slices.Clone(s.Writers[max(0, len(s.Writers)+1-wire.MaxMQTTWriters):]), s.connection)
		}
	}
	for i := range a.Replies {
		a.Replies[i] = r.publish(s, i)
	}
	if cmd.Subscribes {
		r.setSubscriptions(s, s.keeping(cmd.Subscriptions))
	}
	if cmd.Subscribes || cmd.Expiry != 0 {
		r.summonMembers(s)
	}
	if s.Subscriptions = r.dealt(s); cmd.Sends {
		r.revise(s)
	}
	if cmd.Ends {
		r.setSubscriptions(s, nil)
		s.Held, s.persistent, s.Marks, s.tags = nil, false, nil, tagWindow{}
		s.End()
	}
	r.host.Fold(uint64(len(s.Held))<<8+uint64(len(s.Subscriptions)), s.number)
	if r.Format.Has(rule.MQTTSessionExpiry) && (cmd.Subscribes || cmd.Expiry != 0) {
		if cmd.Expiry != 0 {
			s.term.expiry, s.term.left = cmd.Expiry%math.MaxUint32, true
		}
		r.watchExpiry(s)
	}
	if cmd.Ends || cmd.Expiry != 0 {
		r.endConnection(s)
	}
	a.MQTT = s.news()
	ended := cmd.Ends && len(s.Leftovers) == 0
	s.ended = ended && r.Format.Has(rule.MQTTConnectionTracking)
	if ended && s.fence() == 0 && len(cmd.Marks) == 0 && r.handOnDrawn(ref) {
		r.forget(ref)
	} else {
		r.raiseMarks(ref)
		r.use(ref)
	}
	return wire.OK
}

// endConnection follows a connection's last command.
func (r *run) endConnection(s *session) {
	how := presence.Ending{Goodbye: r.command.Goodbye, Most: seconds(r.command.Expiry)}
	if s.Finishing || s.Reopening { // its edge may have sent a healthy client away
		s.Finishing, how.Least = false, presence.MoveTime
	}
	r.Presence.End(r.clientOf(s.client), s.nonce, how)
}

// news returns the MQTT part of the answer to a command.
func (s *session) news() []byte {
	if s.shares() {
		return (&wire.MQTTSession{Subscriptions: s.Subscriptions, Wanted: s.Wanted}).Append(nil)
	}
	if len(s.Leftovers) == 0 && !s.Wanted {
		return nil
	}
	return (&wire.MQTTSession{Leftovers: s.Leftovers, Wanted: s.Wanted}).Append(nil)
}

// find returns the session that a connection of a credential still has, or 0.
func (t *Table) find(credential *wire.Key, connection wire.SessionID) flat.Ref {
	for ref, s := range t.seatsOf(credential) {
		if s.connection == connection {
			return ref
		}
	}
	return 0
}

// heldAfterReleases returns the ids that a command leaves held before its writes, as a copy
// if it may change them. It also reports whether the ids of those writes will fit.
func heldAfterReleases(held []wire.MQTTHeld, cmd *wire.MQTTCommand, limit int) (left []wire.MQTTHeld, fits bool) {
	if len(cmd.Released)+len(cmd.IDs) == 0 {
		return held, true
	}
	left = make([]wire.MQTTHeld, 0, min(len(held)+len(cmd.IDs), limit))
	count := 0
	for _, h := range held {
		if slices.Contains(cmd.Released, h.ID) {
			continue
		}
		left = append(left, h)
		if !slices.Contains(cmd.IDs, h.ID) {
			count++
		}
	}
	for _, id := range cmd.IDs {
		count += int(min(id, 1))
	}
	return left, count <= limit
}

// publish stores write i, and with it the packet id if it has one. Only a tag can show it to be
// a repeat: the edge answers a repeat under a held id by itself, from the ids that its CONNECT was told of.
func (r *run) publish(s *session, i int) wire.Reply {
	cmd := &r.command
	var id uint16
	message := taggedMessage{checksum: r.Submit.Writes[i].Checksum}
	if len(cmd.IDs) > 0 {
		id = cmd.IDs[i]
	}
	if len(cmd.Tags) > 0 {
		message.tag = cmd.Tags[i]
	}
	reply, refused := wire.Reply{Result: wire.Applied, Commit: r.FirstWrite + wire.Commit(i)}, false
	switch s.tags.classify(message) {
	case tagNew:
		if reply.Offset, refused = r.host.Write(reply.Commit, s.connection, i); !refused {
			r.records++
			s.tags.add(message)
		}
	case tagRepeat:
		reply = wire.Reply{Result: wire.Replayed}
	case tagUnusable:
		reply.Offset, refused = wire.RefusedMQTTTag, true
		s.refusedTag |= 1 << i
	}
	switch {
	case refused:
		reply.Result = wire.Refused
		s.refused |= 1 << i
		s.Refused = s.Refused || r.Format.Has(rule.MQTTRefusalMemory) && id != 0
	case id != 0:
		s.Held = slices.DeleteFunc(s.Held, func(h wire.MQTTHeld) bool { return h.ID == id })
		s.Held = append(s.Held, wire.MQTTHeld{ID: id, Checksum: wire.MQTTChecksum(message.checksum, message.tag)})
	}
	return reply
}

// setSubscriptions also deletes a consumer's positions for those that end, and lists a gateway's as leftovers.
func (r *run) setSubscriptions(s *session, list []wire.MQTTSubscription) {
	cmd := r.Command
	r.summonMembers(s)
	for _, old := range s.Subscriptions {
		if slices.ContainsFunc(list, func(kept wire.MQTTSubscription) bool { return kept.Filter == old.Filter }) || old.IsShared() && r.hasOtherMember(s, old.Filter) {
			continue
		}
		if r.ownRole() != gatewayRole {
			for _, position := range old.Positions(&cmd.Key, s.client) {
				r.host.DropPosition(string(cmd.Name), false, position)
			}
		}
		own := wire.MQTTSessionPositionOf(s.client, old.Filter)
		if cmd.Gateway && r.Format.Has(rule.MQTTSessionPositions) && !slices.Contains(s.Leftovers, own) && len(s.Leftovers) < wire.MaxMQTTLeftovers {
			s.Leftovers = append(slices.Clip(s.Leftovers), own) // an edge makes no new position while there are any
		}
	}
	s.Subscriptions, s.Doubted = list, s.Finishing
}

// HasPosition reports whether some session of a consumer has the subscription that a wire.MQTTPosition is for.
func (t *Table) HasPosition(consumer *wire.Key, position string) bool {
	for _, s := range t.seatsOf(consumer) {
		for _, subscription := range s.Subscriptions {
			if s.role != gatewayRole && slices.Contains(subscription.Positions(consumer, s.client), position) {
				return true
			}
		}
	}
	return false
}
