package broker

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 4 on a session ends when its client said that it should. Any later, its positions would hold the
// log, and its packet ids could swallow new messages. Any sooner, a message that its client repeats would be doubled.
const (
	// mqttVanished is how long a connection is unused before it counts as ended, if its edge has not
	// said so. A connection that lives is used each hour.
	mqttVanished = 3 * time.Hour
	// mqttReviewEvery bounds the time between two reviews of a session, and so how long a void one stays queued.
	mqttReviewEvery = time.Hour
	// mqttReviewStep is how many sessions one entry reviews.
	mqttReviewStep = 64
)

// An mqttTerm says when a session ends.
type mqttTerm struct {
	expiry uint32 // see wire.MQTTCommand.Expiry
	left   bool   // its connection ended when it was last used
	// lapses is wire.MQTTCommand.Lapses. clock is then the clock of the leases when it was last used.
	lapses bool
	clock  time.Duration
	// review is when it is next looked at, or 0. owner and gateway then describe its credential.
	// An expired session that has leftovers keeps its owner.
	review  time.Duration
	owner   string
	gateway bool
}

func (s *mqttSession) expires() bool {
	if s.persistent {
		return s.term.expiry != 0 && (s.term.lapses || len(s.Subscriptions) > 0)
	}
	return len(s.Subscriptions) > 0
}

// grace returns how long a session lasts after its last use.
func (s *mqttSession) grace() time.Duration {
	grace := time.Duration(s.term.expiry) * time.Second
	if !s.term.left {
		grace += mqttVanished
	}
	return grace
}

// timeLeft returns how long a session lasts if it stays unused. A full disk keeps its client out of
// the log, so that time does not count.
func (b *Broker) timeLeft(s *mqttSession) time.Duration {
	if s.term.lapses {
		return s.grace() - (b.table.Clock() - s.term.clock)
	}
	return b.logTimeLeft(s)
}

func (b *Broker) logTimeLeft(s *mqttSession) time.Duration { return s.grace() - (b.time - s.used) }

// untilReview returns how long a session is left alone, or at most 0 if it ends now.
func (b *Broker) untilReview(s *mqttSession) time.Duration {
	left := min(b.timeLeft(s), mqttReviewEvery)
	if b.table.Frozen() && s.isAbsentConsumer() {
		if byLog := b.logTimeLeft(s); byLog > 0 || b.leavesUnread(s) {
			return min(left, byLog)
		}
	}
	return left
}

// isAbsentConsumer reports whether the time on a full disk may count for a session. A consumer's unread records may be
// what fills the disk, and it is let in. A gateway may be refused, and has positions that outlast its session.
func (s *mqttSession) isAbsentConsumer() bool {
	return s.expires() && s.term.left && !s.term.gateway && len(s.Subscriptions) > 0
}

// leavesUnread reports whether a position of a consumer's session has yet to pass a record.
func (b *Broker) leavesUnread(s *mqttSession) bool {
	return slices.ContainsFunc(s.Subscriptions, func(sub wire.MQTTSubscription) bool {
		ref := b.consumers.byName[consumerName{name: wire.MQTTPosition(new(wire.KeyOf(s.term.owner)), s.client, sub.Filter)}]
		return ref != 0 && b.holdsRecord(b.consumers.pool.At(ref))
	})
}

// hasLapsed reports whether a session's time is up, though its review may be still to come.
func (b *Broker) hasLapsed(s *mqttSession) bool {
	return s.term.lapses && s.expires() && b.timeLeft(s) <= 0
}

// watchExpiry sees to it that a session which the running command uses is reviewed in time.
func (b *Broker) watchExpiry(s *mqttSession) {
	cmd := &b.walk.command
	if !s.expires() {
		s.term.review = 0
		return
	}
	s.term.owner, s.term.gateway = string(cmd.Name), cmd.Gateway
	at := b.time + min(s.grace(), mqttReviewEvery)
	if s.term.review != 0 && s.term.review <= at {
		return
	}
	s.term.review = at
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&cmd.Key, seat)
		if ref := b.mqtt.table.Find(key); ref != 0 && b.mqtt.table.At(ref).connection == s.connection {
			heap.Push(&b.mqtt.reviews, mqttReview{at, *key})
		}
	}
}

// Expiring reports whether some session may expire, which it does only as entries move log time on.
func (b *Broker) Expiring() bool { return len(b.mqtt.reviews) > 0 }

// expireMQTT follows each entry's commands. Void reviews are not counted, since a replica that has restarted lacks them.
func (b *Broker) expireMQTT() {
	m := &b.mqtt
	for reviewed := 0; reviewed < mqttReviewStep && len(m.reviews) > 0 && m.reviews[0].at <= b.time; {
		due := heap.Pop(&m.reviews).(mqttReview)
		ref := m.table.Find(&due.key)
		if ref == 0 || m.table.At(ref).term.review != due.at {
			continue
		}
		reviewed++
		s := m.table.Edit(ref)
		if b.table.Frozen() && !s.term.left {
			s.used = b.time // a full disk logs no checks
		}
		if wait := b.untilReview(s); wait > 0 {
			s.term.review = b.time + wait
			heap.Push(&m.reviews, mqttReview{s.term.review, due.key})
		} else {
			b.endExpired(ref)
		}
	}
}

// endExpired acts as the session's own last command would. It deletes a gateway's
// positions if they are in this group, and otherwise leaves them to an edge: see mqttleftovers.go.
func (b *Broker) endExpired(ref flat.Ref) {
	s := b.mqtt.table.Edit(ref)
	owner := s.term.owner
	b.walk = &step{at: b.commit, command: wire.Command{Key: wire.KeyOf(owner), Name: []byte(owner), Gateway: s.term.gateway}}
	b.setSubscriptions(s, nil)
	s.Leftovers = slices.DeleteFunc(slices.Clone(s.Leftovers), func(p wire.MQTTSessionPosition) bool {
		position := b.consumers.byName[consumerName{gateway: owner, name: p.Name()}]
		if position != 0 {
			b.dropConsumer(position)
		}
		return position != 0
	})
	s.Held, s.Marks, s.persistent, s.ended, s.term = nil, nil, false, true, mqttTerm{}
	if len(s.Leftovers) > 0 {
		s.term.owner = owner
	}
	b.fold(uint64(s.connection), uint64(b.commit))
	b.mqttUsed(ref)
}

// An mqttReview is void unless the session at its key has that time in its term.
type mqttReview struct {
	at  time.Duration
	key wire.Key
}

// mqttReviews implements heap.Interface, earliest first.
type mqttReviews []mqttReview

func (h mqttReviews) Len() int      { return len(h) }
func (h mqttReviews) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *mqttReviews) Push(x any)   { *h = append(*h, x.(mqttReview)) }

func (h mqttReviews) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].at, h[j].at), bytes.Compare(h[i].key[:], h[j].key[:])) < 0
}

func (h *mqttReviews) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
