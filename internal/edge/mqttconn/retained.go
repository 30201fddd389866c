package mqttconn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// After its SUBACK a subscription is sent the retained messages that it will not meet in the log. Meanwhile
// no records of that group are sent, for any subscription, so an old value never follows a newer one.

// mergePatience is how long the other groups' retained messages and records wait for a page from one that may be down.
const mergePatience = 10 * time.Second

// A Query asks a group's primary for retained messages: see wire.KindMQTTRetained.
type Query struct {
	ID    uint64
	Group int
	wire.MQTTRetainedQuery
}

// A recall is a subscription's way through the retained messages.
type recall struct {
	query request
	page  wire.MQTTRetainedPage // what is left of the last
	whole bool                  // no page follows that
	// shared says that this is the second way through them. It is for those in the log that the subscription will pass because the client has had them.
	shared bool
	// lost, if it is set, says that only the messages in a gap are wanted: see makeUpForGaps.
	lost *lostStretch
	// usedAt is when the recall began, or last got a page or used a message.
	usedAt time.Duration
	// clockOffset is the group's expiry clock less the host's, in milliseconds.
	clockOffset int64
}

// beginRecall follows a SUBSCRIBE that was committed at a number of the session's group.
func (sub *subscriber) beginRecall(trunk *subscription, commit wire.Commit) {
	if sub.config.IsCommand(trunk.prefix) || trunk.isShare() {
		return
	}
	for _, s := range sub.list.family(trunk) {
		s.recall = &recall{usedAt: sub.now}
		switch {
		case len(s.positions) == 0:
		case sub.elsewhere(s):
			s.retainedThrough = noMark
		default:
			s.retainedThrough = commit
		}
	}
}

// meetsRetained reports whether a record from the log stands in for a retained message of the subscription.
func (s *subscription) meetsRetained(r *wire.Record) bool {
	return r.Commit <= s.retainedThrough && r.Headers.IsMQTTRetained()
}

// hasRetain reports whether the message for a record from the log has RETAIN.
func (sub *subscriber) hasRetain(s *subscription, r *wire.Record) bool {
	recalls := func(other *subscription) bool {
		return other.meetsRetained(r) && (other == s || sub.alsoFor(s, other, r))
	}
	return r.Headers.IsMQTTRetained() && (slices.ContainsFunc(sub.list, recalls) && len(r.Payload) > 0 || sub.anyHas(mqtt.OptionRetainAsPublished, s, r))
}

// sendRetained goes on with the recalls in a group, and reports whether all are finished.
func (sub *subscriber) sendRetained(group int) (finished bool) {
	finished = true
	for _, s := range sub.list {
		if s.recall == nil || s.group != group || !s.reading || !s.started {
			continue
		}
		sub.mergePages(slices.DeleteFunc(sub.list.family(s), func(s *subscription) bool {
			return s.recall == nil || s.lacksPage() && sub.wakeAt(s.recall.usedAt+mergePatience)
		}))
		if r := s.recall; r != nil && s.lacksPage() && sub.mayAsk(&r.query, true, true) {
			r.page.Dated = sub.groups.Count > 1
			q := wire.MQTTRetainedQuery{ReadsAfter: s.sentThrough(), MaxBytes: wire.MaxMQTTRetained, Merges: r.page.Dated, Filter: s.Filter, After: r.page.Next}
			if r.shared {
				q.ReadsAfter = sub.othersThrough(s)
			} else if len(s.positions) == 0 {
				q.ReadsAfter = noMark // see standins.go
			}
			if sub.config.Gateway {
				q.MaxBytes = gatewayBytes
			}
			sub.out.Queries = append(sub.out.Queries, Query{sub.send(&r.query), group, q})
			sub.wakeAt(sub.now + answerPatience)
		}
		finished = finished && s.recall == nil
	}
	return finished
}

func (s *subscription) lacksPage() bool { return len(s.recall.page.Messages) == 0 && !s.recall.whole }

// mergePages sends one message for each topic in a subscription's pages from several groups, until one of those needs its next page.
func (sub *subscriber) mergePages(branches []*subscription) {
	for len(branches) > 0 && !slices.ContainsFunc(branches, (*subscription).lacksPage) {
		from, r := nextRetained(branches)
		if from != nil && !sub.sendRecalled(from, r) {
			return
		}
		if len(branches) > 1 {
			sub.wakeAt(sub.now + 1) // another group may have had its turn already
		}
		if from == nil {
			sub.endRecalls(branches)
			return
		}
		for _, s := range branches {
			// Messages from before format 6 have no time, so none is known to replace another.
			if page := &s.recall.page; len(page.Messages) > 0 && bytes.Equal(page.Messages[0].Topic, r.Topic) && (s == from || r.Time != 0) {
				page.Messages, s.recall.usedAt = page.Messages[1:], sub.now
			}
		}
	}
}

func (sub *subscriber) endRecalls(branches []*subscription) {
	again := slices.ContainsFunc(branches, func(s *subscription) bool { return s.isNew && sub.othersThrough(s) > s.sentThrough() })
	for _, s := range branches {
		if again && !s.recall.shared && s.recall.lost == nil {
			s.recall = &recall{shared: true, usedAt: sub.now}
		} else {
			s.recall = nil
			sub.makeUpForGaps(s)
		}
	}
}

// willShare reports whether a subscription has yet to come to a record, and will then not send it.
func (sub *subscriber) willShare(s *subscription, r *wire.Record) bool {
	return r.Commit > s.sentThrough() && (sub.hadBefore(s, r) || slices.ContainsFunc(sub.list, func(other *subscription) bool { return sub.hasSent(other, s, r) }))
}

// nextRetained returns the newest message on the first topic that is left in any page, and whose page that is; or nil.
func nextRetained(branches []*subscription) (from *subscription, next *wire.Record) {
	for _, s := range branches {
		if list := s.recall.page.Messages; len(list) > 0 && (next == nil || cmp.Or(bytes.Compare(list[0].Topic, next.Topic), cmp.Compare(next.Time, list[0].Time)) < 0) {
			from, next = s, &list[0]
		}
	}
	return from, next
}

// sendRecalled sends a retained message, unless it is not for the client. It reports false if the message must wait.
func (sub *subscriber) sendRecalled(s *subscription, r *wire.Record) bool {
	left := time.Duration(int64(r.Expiry)-s.recall.clockOffset-sub.now.Milliseconds()) * time.Millisecond
	if len(r.Payload) == 0 || r.Expiry != 0 && left <= 0 || !sub.isFor(s, r) {
		return true
	}
	if s.recall.lost != nil && !s.recall.lost.has(r.Commit) || s.recall.shared && !sub.willShare(s, r) {
		return true
	}
	r.Expires = int64(r.Expiry) // only whether it is 0 matters
	if len(s.positions) == 0 && r.Commit > s.sentThrough() && s.recall.lost == nil && !s.recall.shared {
		s.keepStandIn(r, sub.now+left)
		return true
	}
	needsAck := s.Options&mqtt.OptionQoS > 0
	if needsAck && sub.sendRoom() <= 0 || sub.owesRelease(s.group) {
		return false
	}
	m := mqtt.Message{Retain: s.recall.lost == nil || sub.hasRetain(s, r)} // after a loss it stands in for a record
	if needsAck {
		m.ID = sub.newID(s, r.Commit)
	}
	if fits, _ := sub.write(s, &m, r, about{left: left}); !fits {
		sub.out.Missed[missedTooLarge]++
		sub.miss(s, fmt.Sprintf("the retained message on %q is larger than the client's maximum packet size", r.Topic))
	}
	if r.Commit > s.sentThrough() && len(s.recalled) < maxRecalled {
		s.recalled = append(s.recalled, r.Commit)
	}
	return true
}

func (sub *subscriber) takeRetained(id uint64, a *wire.Answer, expiryClock uint64) {
	i := slices.IndexFunc(sub.list, func(s *subscription) bool { return s.recall != nil && s.recall.query.id == id })
	if i < 0 {
		return
	}
	s := sub.list[i]
	page := wire.MQTTRetainedPage{Dated: s.recall.page.Dated}
	// A primary may have been deposed, or may apply an entry later than the backup that served its records.
	if a == nil || a.Result != wire.OK || a.Commit < max(s.from, s.taken, sub.highestSent[s.group]) || page.Decode(slices.Clone(a.MQTT)) != nil {
		s.recall.query = request{at: sub.now + retryPause}
		return
	}
	*s.recall = recall{page: page, whole: page.Next == "", shared: s.recall.shared, lost: s.recall.lost, usedAt: sub.now, clockOffset: int64(expiryClock) - sub.now.Milliseconds()}
	if len(s.positions) > 0 && s.recall.lost == nil {
		s.unkeptThrough = a.Commit
	}
	if s.retainedThrough == noMark {
		s.retainedThrough = a.Commit
	}
}
