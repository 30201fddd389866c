package mqttconn

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file sends the client the records that its subscriptions have read. A record that
// several of them match is sent once, and its PUBACK counts for each: see overlap.go.

// A sent is a message that awaits its PUBACK.
type sent struct {
	id     uint16
	number uint32 // subscription.awaited before it
	commit wire.Commit
	after  wire.Commit // how far the position may go until it is acknowledged
	shared bool        // another subscription sent it
	tells  bool        // it tells of the gap that begins after subscription.toldAfter
}

// next returns the lowest commit number that the subscription's next record can have.
func (s *subscription) next() wire.Commit {
	var r wire.Record
	if _, err := r.NextStamped(s.records); err == nil {
		return r.Commit
	}
	return s.at.After + 1
}

// awaits reports whether other subscriptions' records must keep their order with this one's. One whose position
// a full disk cannot make is not waited for long, since reading the others may be what frees the disk.
func (sub *subscriber) awaits(s *subscription) bool {
	if s.ended || s.deferred {
		return false
	}
	return s.reading && s.started || s.granted && !sub.config.ReadsFull() || !sub.wakeAt(s.began+startPatience)
}

// sendInTurn sends the records of every group, and returns what sendInOrder does for each.
// Another group goes first after each one that has sent some, or a busy group would take all the client's window.
func (sub *subscriber) sendInTurn() (left []wire.Commit) {
	count := max(1, int(sub.groups.Count))
	if sub.highestSent == nil {
		sub.highestSent = make([]wire.Commit, count)
	}
	sub.left = slices.Grow(sub.left[:0], count)[:count]
	for i, first := 0, sub.turn; i < count; i++ {
		group := (first + i) % count
		before := sub.highestSent[group]
		if sub.left[group] = sub.sendInOrder(group); sub.highestSent[group] != before {
			sub.turn = group + 1
		}
	}
	return sub.left
}

// sendInOrder merges a group's subscriptions' records by commit number. Of two that have the same record, one that has
// a gap to tell of sends it. It returns the commit number of the first record which is left, or 0.
func (sub *subscriber) sendInOrder(group int) (left wire.Commit) {
	if !sub.sendRetained(group) {
		return 0
	}
	for {
		var first *subscription
		for _, s := range sub.list {
			if s.group == group && s.reading && len(s.records) > 0 && (first == nil || s.next() < first.next() || s.next() == first.next() && s.gap.open) {
				first = s
			}
		}
		if first == nil {
			return 0
		}
		through, before := wire.Commit(math.MaxUint64), len(first.records)
		for _, s := range sub.list {
			switch {
			case s == first || s.group != group || s.isShare() || first.isShare():
			case sub.awaits(s):
				through = min(through, s.next())
			case s.deferred && !s.ended:
				through = min(through, sub.lastInherited(group))
			}
		}
		if sub.sendRecords(first, through); len(first.records) == before {
			if sub.outgoingFor(first, first.next()) != nil {
				sub.reserveAhead(group)
			}
			return first.next()
		}
	}
}

func (sub *subscriber) sendRecords(s *subscription, through wire.Commit) {
	var r wire.Record
	for len(s.records) > 0 {
		rest, err := r.NextStamped(s.records)
		if err != nil {
			sub.owner.dismiss(mqtt.Errorf(mqtt.Unsupported, "reading %q: %v", s.prefix, err))
			return
		}
		sub.wakeUnmet() // this record may show that no subscription will read an earlier one, which must go first
		permitted := r.IsPermittedCommand()
		left := r.Age(sub.now - s.askedAt)
		switch {
		case r.Commit > through:
			return
		case !sub.isFor(s, &r), sub.share(s, &r):
		case r.Withheld() && permitted:
			sub.giveBack(s.reader) // reading it again tells the log that the position will pass a notice
			return
		case sub.resumeDelivery(s, &r, left):
		case r.Withheld():
		case sub.awaitsID(s, &r), !sub.checks.checked(s.ticket), (sub.sendRoom() <= 0 || s.isOvertaken()) && sub.needsAck(s, &r):
			return
		case sub.awaitsQueue(s, &r):
			return
		case !sub.sendRecord(s, &r, left):
			sub.out.Missed[missedTooLarge]++
			sub.miss(s, fmt.Sprintf("record %d is larger than the client's maximum packet size", r.Commit))
		}
		s.records, s.taken = rest, r.Commit
	}
	s.records, s.taken = nil, s.at.After
}

// isFor reports whether a subscription delivers a record. Another group's sessions have numbers of their own.
func (sub *subscriber) isFor(s *subscription, r *wire.Record) bool {
	wrote := s.noLocal() && !sub.elsewhere(s) && (r.Session == sub.conn.session || slices.Contains(sub.writers, r.Session))
	return !wrote && bytes.HasPrefix(r.Topic, s.prefix) && s.share.Has(r.Credential) && mqtt.Matches(s.match, r.Topic)
}

// needsAck reports whether any subscription that a record is for is at QoS 1.
func (sub *subscriber) needsAck(s *subscription, r *wire.Record) bool {
	return sub.anyHas(mqtt.OptionQoS, s, r)
}

func (s *subscription) await(m sent) {
	m.after, m.number = s.taken, s.awaited
	s.awaited++
	s.unacknowledged = append(s.unacknowledged, m)
}

// isOvertaken reports whether the client has acknowledged maxOvertaken messages that were sent after one which it has not.
func (s *subscription) isOvertaken() bool {
	return len(s.unacknowledged) > 0 && int(s.awaited-s.unacknowledged[0].number)-len(s.unacknowledged) >= maxOvertaken
}

func (sub *subscriber) watchOverdue(s *subscription) {
	if !s.isOvertaken() {
		s.overdueAt = 0
		return
	}
	s.overdueAt = cmp.Or(s.overdueAt, sub.now+overduePatience)
	if sub.wakeAt(s.overdueAt) {
		sub.owner.dismiss(mqtt.Errorf(mqtt.ProtocolError, "the client has not acknowledged record %d, though it has %d later ones", s.unacknowledged[0].commit, maxOvertaken))
	}
}

// expectRepeats notes which of a new subscription's records an earlier connection may have sent: any that was committed
// before the CONNECT. If they are in another group, whose numbers differ, it is any until a read has caught up.
func (sub *subscriber) expectRepeats(s *subscription) {
	switch {
	case len(s.positions) == 0:
	case sub.elsewhere(s):
		s.repeatsThrough = noMark
	default:
		s.repeatsThrough = wire.Commit(sub.conn.session)
	}
}

// sendRecord reports false if the record is too large for the client. left is how long it lasts, if it has an expiry.
func (sub *subscriber) sendRecord(s *subscription, r *wire.Record, left time.Duration) (fits bool) {
	m := mqtt.Message{Dup: r.Commit <= max(s.repeatsThrough, sub.highestSent[s.group])}
	o := sub.outgoingFor(s, r.Commit)
	if o != nil {
		m.ID, m.ExactlyOnce = o.ID, true
	} else if sub.needsAck(s, r) {
		m.ID = sub.newID(s, r.Commit)
	}
	m.Retain = sub.hasRetain(s, r)
	// An answer's records are all of one view.
	fits, tells := sub.write(s, &m, r, about{left: left, view: s.at.View, gap: s.gap.open})
	if !fits {
		return false
	}
	if m.ExactlyOnce {
		sub.beginDelivery(o, s, r, left)
	}
	if r.Binding {
		sub.noteExpiry(sub.now + left)
	}
	if r.Expired && sub.writer.Version != mqtt.V5 {
		sub.out.Missed[missedExpiry]++
	}
	if tells {
		s.told(m.ID)
	}
	sub.noteSent(s, r)
	return true
}

// noteExpiry follows a packet that must not arrive after a time.
func (sub *subscriber) noteExpiry(at time.Duration) {
	if at < cmp.Or(sub.out.Expires, Never) {
		sub.out.Expires = at
	}
}

func (sub *subscriber) noteSent(s *subscription, r *wire.Record) {
	s.lastSent, sub.highestSent[s.group] = r.Commit, max(sub.highestSent[s.group], r.Commit)
}

// about is what a message says beside its record.
type about struct {
	left time.Duration // how long the record lasts, if it has an expiry
	view wire.ViewID   // of the record, or 0 if that is not known
	gap  bool          // records before it were missed
}

// publishOverhead is the most that a PUBLISH has beside its topic, properties and payload.
const publishOverhead = 13

// write completes a message and sends it. It reports whether the client can take its size, and whether it has told of a gap.
func (sub *subscriber) write(s *subscription, m *mqtt.Message, r *wire.Record, a about) (fits, tells bool) {
	topic, escaped := mqtt.EscapeTopic(r.Topic)
	full := *m
	full.Topic, full.Payload = topic, r.Payload
	// The record matters more than the properties that give its identity
	// or tell of a gap, so those are left out if they do not fit.
	var room [128]byte
	var plain, numbered, all mqtt.PropertyList
	if sub.writer.Version == mqtt.V5 {
		plain = propertiesOf(room[:0], r, a.left, escaped)
		if s.ID != 0 {
			plain = plain.Add(mqtt.Field{ID: mqtt.SubscriptionID, Number: s.ID})
		}
		numbered = appendOwn(plain, commitProperty, strconv.FormatUint(uint64(r.Commit), 10))
		if sub.groups.Count > 1 {
			numbered = appendOwn(numbered, groupProperty, strconv.Itoa(sub.groups.Writer(s.group, r.Commit)))
		}
		if a.view != 0 {
			numbered = appendOwn(numbered, viewProperty, string(cursor.AppendView(nil, a.view)))
		}
	}
	if all = numbered; a.gap {
		all = appendOwn(numbered, releasedProperty, "true")
	}
	if written := len(sub.out.Write); written > 0 && cap(sub.out.Write)-written < len(topic)+len(all)+len(r.Payload)+publishOverhead {
		sub.out.Write = slices.Grow(sub.out.Write, min(7*written, len(s.records))) // append alone would add only a quarter each time
	}
	for _, full.Properties = range [...]mqtt.PropertyList{all, numbered, plain} {
		if sub.out.Write, fits = sub.writer.Publish(sub.out.Write, &full); fits {
			break
		}
	}
	if _, again := sub.inFlight[m.ID]; fits && m.ID != 0 && !again {
		sub.takeWindow(m.ID)
		s.await(sent{id: m.ID, commit: r.Commit})
	}
	return fits, fits && a.gap && len(full.Properties) == len(all)
}

// told closes the gap, of which the latest message has told. If that has a packet id, the notice is owed until its PUBACK.
func (s *subscription) told(id uint16) {
	if id != 0 {
		s.toldAfter = s.untoldAfter()
		s.unacknowledged[len(s.unacknowledged)-1].tells = true
	}
	s.gap = gap{}
}

// untoldAfter returns where the first gap begins of which the client may not know, or noMark.
func (s *subscription) untoldAfter() wire.Commit {
	switch {
	case slices.ContainsFunc(s.unacknowledged, func(m sent) bool { return m.tells }):
		return s.toldAfter
	case s.gap.open:
		return s.gap.after
	}
	return noMark
}

func (s *subscription) awaits(id uint16) int {
	return slices.IndexFunc(s.unacknowledged, func(m sent) bool { return m.id == id })
}

// acknowledged takes a PUBACK or a PUBREC. One for an id that is not in use is a repeat, and means nothing.
func (sub *subscriber) acknowledged(p *mqtt.Packet) {
	for _, s := range sub.list {
		i := s.awaits(p.ID)
		if i < 0 {
			continue
		}
		if p.Reason.Failed() && !s.unacknowledged[i].shared {
			why := mqtt.Errorf(p.Reason, "its commit number is %d", s.unacknowledged[i].commit)
			sub.out.Notes = append(sub.out.Notes, Note{What: "a client refused a record", Why: why, ByClient: true})
		}
		// Most acknowledgements come in order, so it is the earlier messages that are moved.
		copy(s.unacknowledged[1:], s.unacknowledged[:i])
		s.unacknowledged = s.unacknowledged[1:]
	}
}
