package mqttsessions

import (
	"bytes"
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// From format 4 on a session ends when its client said that it should. Any later, its positions would hold the
// log, and its packet ids could swallow new messages. Any sooner, a message that its client repeats would be doubled.
const (
	// Vanished is how long a connection is unused before it counts as ended, if its edge has not
	// said so. A connection that lives is used each hour.
	Vanished = 3 * time.Hour
	// reviewEvery bounds the time between two reviews of a session, and so how long a void one stays queued.
	reviewEvery = time.Hour
	// reviewStep is how many sessions one entry reviews.
	reviewStep = 64
)

// A term says when a session ends.
type term struct {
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

func (s *session) expires() bool {
	if s.persistent {
		return s.term.expiry != 0 && (s.term.lapses || len(s.Subscriptions) > 0)
	}
	return len(s.Subscriptions) > 0
}

// grace returns how long a session lasts after its last use.
func (s *session) grace() time.Duration {
	grace := time.Duration(s.term.expiry) * time.Second
	if !s.term.left {
		grace += Vanished
	}
	return grace
}

// timeLeft returns how long a session lasts if it stays unused. A full disk keeps its client out of
// the log, so that time does not count.
func (r *run) timeLeft(s *session) time.Duration {
	if s.term.lapses {
		return s.grace() - r.unusedFor(s, r.LeaseClock-s.term.clock)
	}
	return r.logTimeLeft(s)
}

func (r *run) logTimeLeft(s *session) time.Duration {
	return s.grace() - r.unusedFor(s, r.Time-s.used)
}

// unusedFor returns how much counts of the time for which the log has not heard of a session.
func (r *run) unusedFor(s *session, byLog time.Duration) time.Duration {
	if r.Restored != 0 && s.connection <= r.Restored {
		return min(byLog, r.SinceRestore)
	}
	return byLog
}

// untilReview returns how long a session is left alone, or at most 0 if it ends now.
func (r *run) untilReview(s *session) time.Duration {
	left := min(r.timeLeft(s), reviewEvery)
	if r.DiskFull && s.isAbsentConsumer() {
		if byLog := r.logTimeLeft(s); byLog > 0 || r.leavesUnread(s) {
			return min(left, byLog)
		}
	}
	return left
}

// isAbsentConsumer reports whether the time on a full disk may count for a session. A consumer's unread records may be
// what fills the disk, and it is let in. A gateway may be refused, and has positions that outlast its session.
func (s *session) isAbsentConsumer() bool {
	return s.expires() && s.term.left && !s.term.gateway && len(s.Subscriptions) > 0
}

// leavesUnread reports whether a position of a consumer's session has yet to pass a record.
func (r *run) leavesUnread(s *session) bool {
	return slices.ContainsFunc(s.Subscriptions, func(sub wire.MQTTSubscription) bool {
		return slices.ContainsFunc(sub.Positions(new(wire.KeyOf(s.term.owner)), s.client), r.host.HasUnread)
	})
}

// hasLapsed reports whether a session's time is up, though its review may be still to come.
func (r *run) hasLapsed(s *session) bool {
	return s.term.lapses && s.expires() && r.timeLeft(s) <= 0
}

// watchExpiry sees to it that a session which the running command uses is reviewed in time.
func (r *run) watchExpiry(s *session) {
	cmd := r.Command
	if !s.expires() {
		s.term.review = 0
		return
	}
	s.term.owner, s.term.gateway = string(cmd.Name), cmd.Gateway
	at := r.Time + min(s.grace(), reviewEvery)
	if s.term.review != 0 && s.term.review <= at {
		return
	}
	s.term.review = at
	for seat := range wire.MaxMQTTSeats {
		key := seatKey(&cmd.Key, seat)
		if ref := r.table.Find(key); ref != 0 && r.table.At(ref).connection == s.connection {
			heap.Push(&r.reviews, review{at, *key})
		}
	}
}

// Expiring reports whether some session may expire, which it does only as entries move log time on.
func (t *Table) Expiring() bool { return len(t.reviews) > 0 }

// IsDue reports whether Expire may have work at a log time.
func (t *Table) IsDue(now time.Duration) bool { return len(t.reviews) > 0 && t.reviews[0].at <= now }

// UntilExpiry returns the log time until the first of a consumer's absent sessions that have unread records ends.
func (t *Table) UntilExpiry(host Host, consumer string) (in time.Duration, found bool) {
	r, in := t.begin(host, Request{}), time.Duration(math.MaxInt64)
	for _, s := range t.seatsOf(new(wire.KeyOf(consumer))) {
		if s.isAbsentConsumer() && r.leavesUnread(s) {
			in, found = min(in, max(r.logTimeLeft(s), s.term.review-r.Time)), true
		}
	}
	return in, found
}

// Excuse keeps a stretch of log time from counting against a consumer's absent sessions.
func (t *Table) Excuse(host Host, consumer string, stretch time.Duration) {
	for ref, s := range t.seatsOf(new(wire.KeyOf(consumer))) {
		if s.isAbsentConsumer() {
			t.table.Edit(ref).used = min(s.used+stretch, host.Now().Time)
		}
	}
}

// Expire follows each entry's commands. Void reviews are not counted, since a replica that has restarted lacks them.
func (t *Table) Expire(host Host) {
	r := t.begin(host, Request{})
	for reviewed := 0; reviewed < reviewStep && t.IsDue(r.Time); {
		due := heap.Pop(&t.reviews).(review)
		ref := t.table.Find(&due.key)
		if ref == 0 || t.table.At(ref).term.review != due.at {
			continue
		}
		reviewed++
		s := t.table.Edit(ref)
		if host.Disowns(s.term.owner, s.term.gateway) {
			t.forget(ref)
			continue
		}
		if r.DiskFull && !s.term.left {
			s.used = r.Time // a full disk logs no checks
		}
		if wait := r.untilReview(s); wait > 0 {
			s.term.review = r.Time + wait
			heap.Push(&t.reviews, review{s.term.review, due.key})
		} else {
			r.endExpired(ref)
		}
	}
}

// endExpired acts as the session's own last command would. It deletes a gateway's
// positions if they are in this group, and otherwise leaves them to an edge: see leftovers.go.
func (r *run) endExpired(ref flat.Ref) {
	s := r.table.Edit(ref)
	owner := s.term.owner
	r.Command = &wire.Command{Key: wire.KeyOf(owner), Name: []byte(owner), Gateway: s.term.gateway}
	r.setSubscriptions(s, nil)
	s.Leftovers = slices.DeleteFunc(slices.Clone(s.Leftovers), func(p wire.MQTTSessionPosition) bool {
		return r.host.DropPosition(owner, true, p.Name())
	})
	s.Held, s.Marks, s.persistent, s.ended, s.term = nil, nil, false, true, term{}
	s.End()
	if len(s.Leftovers) > 0 {
		s.term.owner = owner
	}
	r.host.Fold(uint64(s.connection), uint64(r.Commit))
	r.use(ref)
}

// A review is void unless the session at its key has that time in its term.
type review struct {
	at  time.Duration
	key wire.Key
}

// reviews implements heap.Interface, earliest first.
type reviews []review

func (h reviews) Len() int      { return len(h) }
func (h reviews) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *reviews) Push(x any)   { *h = append(*h, x.(review)) }

func (h reviews) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].at, h[j].at), bytes.Compare(h[i].key[:], h[j].key[:])) < 0
}

func (h *reviews) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
