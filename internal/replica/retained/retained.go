// Package retained is the replicated state of MQTT's retained messages: a copy of the last one on each
// topic, which outlasts its record. Each belongs to the gateway that wrote it, and follows that through a split.
//
// Gateways of several groups may write one topic, and an edge then takes the newest of the groups' messages. So from
// format 6 on, a message that is cleared or has expired stays without its payload, to show that another group's is older.
package retained

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// MaxBytes bounds the messages of a group, and MaxBytesEach those of one gateway. Each is counted with overhead.
	MaxBytes, MaxBytesEach, overhead = 1 << 30, 16 << 20, 160
	// queryWork is how many topics one query looks at, and entryWork how many one entry sweeps.
	queryWork, entryWork = 2048, 256
)

// A Host is the rest of the replicated state.
type Host interface {
	// Disowns reports whether a split has left a credential to another group.
	Disowns(name string, gateway bool) bool
	// HasRecord reports whether readers of the log are still given a record.
	HasRecord(topic string, commit wire.Commit) bool
	ExpiryClock() uint64
	// Date returns that of the running command, in Unix nanoseconds. It is 0 before format 6.
	Date() int64
	Format() wire.Format
}

// A message is replaced and never changed, so a snapshot may share it.
type message struct {
	topic, writer string
	commit        wire.Commit
	session       wire.SessionID
	time          int64
	wire.Extras
	payload []byte
}

func (m *message) contentSize() int { return len(m.topic) + len(m.Headers) + len(m.payload) }

// A sweep goes through the topics of a prefix, and drops the messages up to a commit number and those of other groups.
type sweep struct {
	prefix, from string
	through      wire.Commit
}

// A Table is the retained messages of one group. Its zero value has none. It is not safe for concurrent use.
type Table struct {
	byTopic    *btree.BTreeG[*message] // nil while there are none
	sweeps     []sweep
	expireFrom string // the next topic to check for an expired message

	bytes    int
	byWriter map[string]int // bytes
}

func (t *Table) add(m *message) {
	if t.byTopic == nil {
		t.byTopic = btree.NewBTreeGOptions(func(a, b *message) bool { return a.topic < b.topic }, btree.Options{NoLocks: true})
		t.byWriter = map[string]int{}
	}
	if old, replaced := t.byTopic.Set(m); replaced {
		t.count(old, -1)
	}
	t.count(m, +1)
}

func (t *Table) remove(m *message) {
	t.byTopic.Delete(m)
	t.count(m, -1)
	if t.byTopic.Len() == 0 {
		*t = Table{} // a checkpoint leaves an empty table out
	}
}

func (t *Table) count(m *message, sign int) {
	size := sign * (overhead + m.contentSize())
	if t.bytes += size; len(m.payload) == 0 {
		return // clearing a topic gives its writer all its room back
	}
	t.byWriter[m.writer] += size
	if t.byWriter[m.writer] == 0 {
		delete(t.byWriter, m.writer)
	}
}

// from returns the message of the first topic that is not below this one, or nil.
func (t *Table) from(topic string) (found *message) {
	if t.byTopic != nil {
		t.byTopic.Ascend(&message{topic: topic}, func(m *message) bool { found = m; return false })
	}
	return found
}

func (t *Table) find(topic []byte) *message {
	if m := t.from(string(topic)); m != nil && m.topic == string(topic) {
		return m
	}
	return nil
}

// HasRoom reports whether a gateway's write may be retained. A will that replaces a message always may, or a gateway that is gone would look present.
func (t *Table) HasRoom(writer []byte, w *wire.Write, isWill bool) bool {
	all := overhead + len(w.Topic) + len(w.Headers) + len(w.Payload)
	own, old := all, t.find(w.Topic)
	if old != nil {
		all -= overhead + old.contentSize()
		if old.writer == string(writer) && len(old.payload) > 0 {
			own = all
		}
	}
	return len(w.Payload) == 0 || own <= 0 || isWill && old != nil || t.bytes+all <= MaxBytes && t.byWriter[string(writer)]+own <= MaxBytesEach
}

// Put makes a write that has become a record its topic's retained message. One without a payload clears the topic.
func (t *Table) Put(host Host, writer []byte, w *wire.Write, at wire.Commit, session wire.SessionID) {
	if len(w.Payload) > 0 {
		t.add(&message{string(w.Topic), string(writer), at, session, host.Date(), wire.Extras{Expiry: w.Expiry, Headers: slices.Clone(w.Headers)}, slices.Clone(w.Payload)})
	} else {
		t.clear(host, &message{topic: string(w.Topic), writer: string(writer), commit: at, time: host.Date()})
	}
	t.Expire(host, 2)
}

// clear replaces a topic's message by one without a payload. Those never take more than half of the room.
func (t *Table) clear(host Host, m *message) {
	if !host.Format().Has(rule.MQTTDatedRetained) {
		if old := t.find([]byte(m.topic)); old != nil {
			t.remove(old)
		}
		return
	}
	if t.add(m); t.bytes > MaxBytes/2 {
		t.remove(m)
	}
}

// Expire looks at the next few topics in turn, and frees the room of messages that have expired.
func (t *Table) Expire(host Host, topics int) {
	for range topics {
		m := t.from(t.expireFrom)
		if m == nil {
			t.expireFrom = ""
			return
		}
		t.expireFrom = m.topic + "\x00"
		if m.Expiry != 0 && m.Expiry <= host.ExpiryClock() {
			t.clear(host, &message{topic: m.topic, writer: m.writer, commit: m.commit, time: m.time})
		}
	}
}

// Discard drops the messages of a prefix up to a commit number, and any that a split has left to another group.
// Queries leave them out at once, and later entries free their room.
func (t *Table) Discard(prefix string, through wire.Commit) {
	if t.byTopic != nil {
		t.sweeps = append(t.sweeps, sweep{prefix, prefix, through})
	}
}

func (t *Table) isDiscarded(host Host, m *message) bool {
	return len(t.sweeps) > 0 && (host.Disowns(m.writer, true) ||
		slices.ContainsFunc(t.sweeps, func(s sweep) bool { return m.commit <= s.through && strings.HasPrefix(m.topic, s.prefix) }))
}

// Sweeping reports whether Sweep has work.
func (t *Table) Sweeping() bool { return len(t.sweeps) > 0 }

// Sweep follows each entry's commands.
func (t *Table) Sweep(host Host) {
	for work := 0; work < entryWork && t.Sweeping(); work++ {
		s := &t.sweeps[0]
		m := t.from(s.from)
		if m == nil || !strings.HasPrefix(m.topic, s.prefix) {
			t.sweeps = t.sweeps[1:]
			continue
		}
		s.from = m.topic + "\x00"
		if t.isDiscarded(host, m) {
			t.remove(m)
		}
	}
}

// Query changes nothing. Its answer may have messages that have expired, which the edge judges.
func (t *Table) Query(host Host, q *wire.MQTTRetainedQuery) (page wire.MQTTRetainedPage) {
	if page.Dated = q.Merges; t.byTopic == nil {
		return page
	}
	prefix, _ := mqtt.Prefix(q.Filter)
	work, room := 0, min(int(q.MaxBytes), wire.MaxMQTTRetained)
	// take reports false if the page is full.
	take := func(m *message) bool {
		if !mqtt.Matches(q.Filter, []byte(m.topic)) || t.isDiscarded(host, m) {
			return true
		}
		if m.commit > q.ReadsAfter && host.HasRecord(m.topic, m.commit) {
			m = &message{topic: m.topic, time: m.time}
		}
		if len(m.payload) == 0 && !q.Merges {
			return true
		}
		if room -= wire.MQTTRetainedOverhead + m.contentSize(); room < 0 && len(page.Messages) > 0 {
			return false
		}
		page.Messages = append(page.Messages, wire.Record{Commit: m.commit, Session: m.session, Time: m.time, Extras: m.Extras, Topic: []byte(m.topic), Payload: m.payload})
		return true
	}
	if parent, has := mqtt.Parent(q.Filter); has && q.After == "" && t.find([]byte(parent)) != nil {
		take(t.find([]byte(parent)))
	}
	// last starts below every topic of the prefix, in case the parent's message has filled the page.
	last := max(q.After, "\x00")
	t.byTopic.Ascend(&message{topic: max(prefix, last+"\x00")}, func(m *message) bool {
		if !strings.HasPrefix(m.topic, prefix) || prefix == q.Filter && m.topic != prefix {
			return false
		}
		if work++; work > queryWork || !take(m) {
			page.Next = last
			return false
		}
		last = m.topic
		return true
	})
	return page
}
