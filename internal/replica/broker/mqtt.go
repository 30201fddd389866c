package broker

import (
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An MQTT connection is a session whose client is the edge. The commit number of its
// CONNECT fences every earlier connection of the same credential and client identifier,
// and its commands run strictly in order. A QoS 2 message and its packet id are stored
// by one command, so no failure can leave one without the other.

const (
	// MaxMQTTSessions bounds the sessions in all. Beyond Limits.Receipts, those that
	// hold neither a packet id nor a subscription are forgotten.
	MaxMQTTSessions = 1 << 22
	// A session that has been unused for mqttAbandoned gives way to another client of its
	// own credential, whatever it holds. Otherwise a device that draws a new identifier at
	// each start could shut itself out for good.
	mqttAbandoned = 7 * 24 * time.Hour
)

type mqttSessions struct {
	// table has each credential's sessions under the keys that seatKey gives. Those
	// that may not be forgotten are set aside.
	table flat.LRU[mqttSession]
	// horizon is the latest connection that has been forgotten, of those that fence.
	horizon wire.SessionID
	records uint64 // that MQTT clients have written

	reviews   mqttReviews
	expired   map[flat.Ref]struct{} // those in table that an edge should ask for: see mqttleftovers.go
	forgetful map[flat.Ref]struct{} // those in table that have a label
	summoned  []wire.SessionID      // not replicated: see mqttsummons.go

	command wire.MQTTCommand // scratch
	replies [wire.MaxWindow]wire.Reply
}

type mqttSession struct {
	client     uint64
	nonce      wire.Nonce
	connection wire.SessionID
	horizon    wire.SessionID // the latest connection of the sessions that it has displaced, of those that fence
	number     uint64         // of the connection's last command
	refused    uint16         // bit i: write i of that command was refused
	refusedTag uint16         // likewise, for its tag
	used       time.Duration
	ended      bool // from format 4 on: only its fence and its marks are left
	persistent bool
	// fences is set once the client has had a persistent session. A late CONNECT could then
	// bring a message that a later connection has delivered, so that must be remembered.
	fences bool
	// ousted is the connection that had the seat before, from format 4 on. If its session gave way to another
	// client's, its edge stores what is left of its messages in a new one, and must know whether its last command ran.
	ousted mqttOusted
	term   mqttTerm
	tags   mqttTags
	label  mqttLabel
	// The slices are replaced and never changed, so a snapshot may share them.
	wire.MQTTSession
}

type mqttOusted struct {
	connection wire.SessionID
	number     uint64
}

// pinned is also true in a session's last connection if that has subscriptions, whose positions would otherwise be left behind.
func (s *mqttSession) pinned() bool {
	return s.guardsRepeats() || len(s.Subscriptions) > 0 || len(s.Leftovers) > 0
}

// guardsRepeats reports whether a message could be stored twice if the session were forgotten.
func (s *mqttSession) guardsRepeats() bool {
	return s.persistent && len(s.Held)+len(s.tags.recent) > 0
}

// fence returns the connection that a CONNECT must know of once s is forgotten.
func (s *mqttSession) fence() wire.SessionID {
	if s.fences {
		return s.connection
	}
	return s.horizon
}

// seatKey returns the key of one of a credential's sessions.
func seatKey(credential *wire.Key, seat int) *wire.Key {
	key := *credential
	key[0] ^= byte(seat)
	return &key
}

// mqttSubmit runs a submit that has an MQTT part.
func (b *Broker) mqttSubmit(out *[]byte) {
	w, m := b.walk, &b.mqtt
	if b.format < wire.Format3 || m.command.DecodeIn(b.format, &w.submit) != nil {
		b.skip(out)
		return
	}
	a := wire.Answer{Session: w.submit.Session, Commit: w.end(), Nonce: w.submit.Nonce, First: w.submit.First}
	switch {
	case w.submit.Session == 0:
		a.Result = b.mqttConnect(&a)
	case m.command.Checks:
		var ref flat.Ref
		a.Result, ref = b.mqttCheck()
		if ref != 0 {
			b.raiseMarks(ref)
			b.mqttUsed(ref)
		}
	default:
		a.Result = b.mqttCommand(&a)
	}
	b.fold(uint64(a.Session)+uint64(a.Result), uint64(w.at))
	if out != nil {
		*out = a.Append(*out)
	}
}

func (b *Broker) mqttConnect(a *wire.Answer) wire.Result {
	w, m, cmd := b.walk, &b.mqtt, &b.mqtt.command
	since := wire.SessionID(w.submit.Since)
	own, free, victim, horizon := b.mqttSeats(cmd.Client)
	if cmd.Spares && w.command.Gateway && b.format >= wire.Format4 && free == nil && victim != 0 && b.isConnected(m.table.At(victim)) {
		free, victim = b.spareConnected(victim)
	}
	contested := own == 0 && free == nil && victim != 0 && b.isContested(victim)
	if contested {
		victim = b.contest()
	}
	var old mqttSession
	if own != 0 {
		old = *m.table.At(own)
	}
	switch {
	case own != 0 && old.nonce == w.submit.Nonce:
		a.Session, a.MQTT = old.connection, old.Append(nil)
		return wire.Registered
	case w.submit.Since >= w.at:
		return wire.Invalid
	case since < old.connection:
		return wire.Stale
	case own == 0 && since < horizon && (cmd.Persistent || !cmd.Clean):
		return wire.Stale
	case own != 0 && cmd.Defers && b.mayStillStore(&old):
		m.table.Edit(own).Wanted = true
		a.Next, a.MQTT = wire.RequestNum(old.number), (&wire.MQTTSession{Unconfirmed: old.Unconfirmed}).Append(nil)
		return wire.Conflict
	case own != 0:
		b.summon(&old)
	case contested && cmd.Defers:
		a.MQTT = (&wire.MQTTSession{Crowded: true}).Append(nil)
		return wire.Conflict
	case free == nil && victim == 0, free != nil && m.table.Len() >= MaxMQTTSessions && m.table.Oldest() == 0:
		return wire.Refused
	case free != nil:
		own, _ = m.table.Add(free)
	default:
		own = victim
		b.setSubscriptions(m.table.Edit(own), nil)
		old.horizon, old.Leftovers = m.table.At(own).fence(), m.table.At(own).Leftovers
	}
	clean := cmd.Clean || old.persistent && b.hasLapsed(&old)
	if old.persistent && clean {
		old.Marks = nil // those of a clean session stay: one that lags repeats records, and its lack would skip some
	}
	if clean || !old.persistent {
		b.setSubscriptions(&old, nil)
		old.Held, old.Refused, old.tags = nil, false, mqttTags{}
	}
	old.Present, old.Wanted = old.persistent && !clean, false
	s := m.table.Edit(own)
	var ousted mqttOusted
	if b.format >= wire.Format4 && s.connection != 0 && !s.ended {
		// The seat then outlasts the new session, so that the earlier connection can learn what became of it.
		ousted, old.fences = mqttOusted{s.connection, s.number}, true
	}
	*s = mqttSession{
		ousted: ousted,
		client: cmd.Client, nonce: w.submit.Nonce, connection: wire.SessionID(w.at), horizon: old.horizon,
		persistent: cmd.Persistent, fences: old.fences || cmd.Persistent, MQTTSession: old.MQTTSession, tags: old.tags,
	}
	if s.isForgetful() {
		s.label = mqttLabel{string(w.command.Name), cmd.Label}
	}
	if b.format >= wire.Format4 {
		s.term = mqttTerm{expiry: cmd.Expiry % math.MaxUint32, lapses: cmd.Lapses, review: old.term.review}
		b.watchExpiry(s)
	}
	a.Session, a.MQTT = s.connection, s.Append(nil)
	b.mqttUsed(own)
	return wire.Registered
}

// mayStillStore reports whether a session's connection may have messages on their way that the log could take.
func (b *Broker) mayStillStore(s *mqttSession) bool {
	return b.format >= wire.Format4 && !s.ended && !s.term.left && !b.table.Frozen()
}

func (b *Broker) mqttCommand(a *wire.Answer) wire.Result {
	w, m, cmd := b.walk, &b.mqtt, &b.mqtt.command
	ref := m.find(&w.command.Key, w.submit.Session)
	if ref == 0 {
		return b.mqttRefuseOusted(a)
	}
	s := m.table.Edit(ref)
	a.Next, a.Replies = w.submit.First+wire.RequestNum(len(w.submit.Writes)), m.replies[:len(w.submit.Writes)]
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
	held, fits := heldAfterReleases(s.Held, cmd, wire.MQTTHeldLimit(b.format))
	if cmd.Number != s.number+1 || !fits {
		a.Next, a.Replies = 0, nil
		return wire.Stale
	}
	s.number, s.refused, s.refusedTag, s.Held = cmd.Number, 0, 0, held
	if b.format >= wire.Format4 {
		s.Refused, s.Unconfirmed = s.Refused || cmd.Refuses, s.Unconfirmed || cmd.Unconfirmed
		if cmd.Swept {
			s.Leftovers = nil
		}
		if cmd.NoLocal && !slices.Contains(s.Writers, s.connection) {
			s.Writers = append(slices.Clone(s.Writers[max(0, len(s.Writers)+1-wire.MaxMQTTWriters):]), s.connection)
		}
	}
	for i := range a.Replies {
		a.Replies[i] = b.mqttPublish(s, i)
	}
	if cmd.Subscribes {
		b.setSubscriptions(s, cmd.Subscriptions)
	}
	if cmd.Ends {
		b.setSubscriptions(s, nil)
		s.Held, s.persistent, s.Marks, s.tags = nil, false, nil, mqttTags{}
	}
	b.fold(uint64(len(s.Held))<<8+uint64(len(s.Subscriptions)), s.number)
	if b.format >= wire.Format4 && (cmd.Subscribes || cmd.Expiry != 0) {
		if cmd.Expiry != 0 {
			s.term.expiry, s.term.left = cmd.Expiry%math.MaxUint32, true
		}
		b.watchExpiry(s)
	}
	a.MQTT = s.news()
	ended := cmd.Ends && len(s.Leftovers) == 0
	s.ended = ended && b.format >= wire.Format4
	if ended && s.fence() == 0 && len(cmd.Marks) == 0 {
		delete(m.expired, ref)
		delete(m.forgetful, ref)
		m.table.Remove(ref)
	} else {
		b.raiseMarks(ref)
		b.mqttUsed(ref)
	}
	return wire.OK
}

// news returns the MQTT part of the answer to a command.
func (s *mqttSession) news() []byte {
	if len(s.Leftovers) == 0 && !s.Wanted {
		return nil
	}
	return (&wire.MQTTSession{Leftovers: s.Leftovers, Wanted: s.Wanted}).Append(nil)
}

// find returns the session that a connection of a credential still has, or 0.
func (m *mqttSessions) find(credential *wire.Key, connection wire.SessionID) flat.Ref {
	for seat := range wire.MaxMQTTSeats {
		if ref := m.table.Find(seatKey(credential, seat)); ref != 0 && m.table.At(ref).connection == connection {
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

// mqttPublish stores write i, and with it the packet id if it has one. Only a tag can show it to be
// a repeat: the edge answers a repeat under a held id by itself, from the ids that its CONNECT was told of.
func (b *Broker) mqttPublish(s *mqttSession, i int) wire.Reply {
	w, cmd := b.walk, &b.mqtt.command
	var id uint16
	message := mqttTag{checksum: w.submit.Writes[i].Checksum}
	if len(cmd.IDs) > 0 {
		id = cmd.IDs[i]
	}
	if len(cmd.Tags) > 0 {
		message.tag = cmd.Tags[i]
	}
	reply, refused := wire.Reply{Result: wire.Applied, Commit: w.firstWrite() + wire.Commit(i)}, false
	switch s.tags.classify(message) {
	case tagNew:
		if reply.Offset, refused = b.write(reply.Commit, s.connection, i); !refused {
			b.mqtt.records++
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
		s.Refused = s.Refused || b.format >= wire.Format4 && id != 0
	case id != 0:
		s.Held = slices.DeleteFunc(s.Held, func(h wire.MQTTHeld) bool { return h.ID == id })
		s.Held = append(s.Held, wire.MQTTHeld{ID: id, Checksum: wire.MQTTChecksum(message.checksum, message.tag)})
	}
	return reply
}

// setSubscriptions also deletes a consumer's positions for those that end, and lists a gateway's as leftovers.
func (b *Broker) setSubscriptions(s *mqttSession, list []wire.MQTTSubscription) {
	cmd := &b.walk.command
	for _, old := range s.Subscriptions {
		if slices.ContainsFunc(list, func(kept wire.MQTTSubscription) bool { return kept.Filter == old.Filter }) {
			continue
		}
		ref := b.consumers.byName[consumerName{name: wire.MQTTPosition(&cmd.Key, s.client, old.Filter)}]
		if ref != 0 && b.consumers.pool.At(ref).owner == string(cmd.Name) {
			b.dropConsumer(ref)
		}
		own := wire.MQTTSessionPositionOf(s.client, old.Filter)
		if cmd.Gateway && b.format >= wire.Format4 && !slices.Contains(s.Leftovers, own) && len(s.Leftovers) < wire.MaxMQTTLeftovers {
			s.Leftovers = append(slices.Clip(s.Leftovers), own) // an edge makes no new position while there are any
		}
	}
	s.Subscriptions, s.Doubted = list, false
}

// lacksSubscription reports whether a position is that of a consumer's subscription which no session
// of the running command's credential has. Nothing would ever advance or delete it.
func (b *Broker) lacksSubscription(position string) bool {
	cmd := &b.walk.command
	if b.format < wire.Format3 || cmd.Gateway || !wire.IsMQTTPosition(position) {
		return false
	}
	for seat := range wire.MaxMQTTSeats {
		ref := b.mqtt.table.Find(seatKey(&cmd.Key, seat))
		if ref == 0 {
			continue
		}
		s := b.mqtt.table.At(ref)
		for _, subscription := range s.Subscriptions {
			if wire.MQTTPosition(&cmd.Key, s.client, subscription.Filter) == position {
				return false
			}
		}
	}
	return true
}
