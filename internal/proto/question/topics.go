package question

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The limits of one group's TopicList.
const (
	MaxTopics     = 1 << 20
	MaxTopicBytes = 44 << 20 // which in base64 is within a link's queue
)

// ErrTooManyTopics refuses a prefix that is over those limits.
var ErrTooManyTopics = fmt.Errorf("the prefix has more than %d topics in one group, or their names have more than about 35 MiB; ask for longer prefixes, one at a time", MaxTopics)

// A TopicList gives the newest record of some topics, in no order.
//
//	| commit 8 | topic length 1 | topic |...
type TopicList []byte

// With appends one.
func (l TopicList) With(topic []byte, newest wire.Commit) TopicList {
	return wire.AppendText(wire.AppendU64(l, newest), topic)
}

// A Candidate is the newest record of a topic in one group's log.
type Candidate struct {
	Topic  []byte
	Commit wire.Commit
	Group  int
	// Found is set by whoever has read the record from this group, with its Time in Unix nanoseconds.
	Time  int64
	Found bool
}

// Candidates returns the records that may be their topics' newest, by topic, given each group's list.
// Both sides of a split list a record from before it, and just one of them serves it.
func Candidates(m *wire.Map, lists []TopicList) (topics [][]Candidate, _ error) {
	var all []Candidate
	for group, list := range lists {
		c := wire.NewCursor(list)
		for c.Len() > 0 {
			all = append(all, Candidate{Commit: c.Commit(), Topic: c.Text(), Group: group})
		}
		if err := c.Finish("list of topics"); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b Candidate) int {
		return cmp.Or(bytes.Compare(a.Topic, b.Topic), cmp.Compare(b.Commit, a.Commit), a.Group-b.Group)
	})
	for len(all) > 0 {
		topic, kept := all[0].Topic, all[:0]
		for ; len(all) > 0 && bytes.Equal(all[0].Topic, topic); all = all[1:] {
			c := all[0]
			follows := func(later Candidate) bool { return later.Commit > c.Commit && c.IsInLogOf(m, later.Group) }
			if !slices.ContainsFunc(kept, follows) {
				kept = append(kept, c)
			}
		}
		topics = append(topics, kept)
	}
	return topics, nil
}

// IsInLogOf reports whether a group's log has had the record, as its own or from before a split.
func (c *Candidate) IsInLogOf(m *wire.Map, group int) bool {
	return m.Writer(group, c.Commit) == m.Writer(c.Group, c.Commit)
}

// IsSame reports whether two candidates are one record.
func (c *Candidate) IsSame(m *wire.Map, other *Candidate) bool {
	return c.Commit == other.Commit && c.IsInLogOf(m, other.Group)
}

// Contested reports whether a topic's candidates are several records, which only their times can put in order.
func Contested(m *wire.Map, topic []Candidate) bool {
	return slices.ContainsFunc(topic[1:], func(c Candidate) bool { return !c.IsSame(m, &topic[0]) })
}

// Choose takes a topic's candidates once they have been read. It returns the newest that
// was found, and one that no group has served and so may have been newer. Either may be nil.
func Choose(m *wire.Map, topic []Candidate) (newest, gone *Candidate) {
	for i := range topic {
		c := &topic[i]
		if c.Found && (newest == nil || c.Time > newest.Time) {
			newest = c
		}
		if !slices.ContainsFunc(topic, func(other Candidate) bool { return other.Found && other.IsSame(m, c) }) {
			gone = c
		}
	}
	return newest, gone
}
