package salvage

import (
	"cmp"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Holes says what became of the records around the entries that a survivor's retained log lacked.
type Holes struct {
	// The records through this commit number were released, if all their named consumers had read them.
	Through   uint64 `json:"through"`
	KeptBytes int64  `json:"kept_bytes"` // of the others, which were copied to the end of the log
	LogBytes  int64  `json:"log_bytes"`  // that the successor retains; a copy is larger than the write was
	Lost      []Loss `json:"lost"`       // by commit number
	// MaxBytes is the successor's limit on retention by size, if that was raised to make room for the copies.
	MaxBytes int64 `json:"max_bytes,omitempty"`

	// Patched says that older records are in the archive. No record is then released or copied, and Spans take the place of Lost.
	Patched bool   `json:"-"`
	Spans   []Span `json:"spans,omitempty"`
	// Unread says why the archive's store was not read, which may have some of those records.
	Unread string `json:"store_unread,omitempty"`
}

// A Span is the records of all topics after one commit number through another.
type Span struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// A Loss is consecutive records of one topic that had not been released, and are gone.
type Loss struct {
	Topic string `json:"topic"`
	// FirstOffset is nil if no earlier record of the topic was left. Then it is not known how many were unread, and perhaps none was.
	FirstOffset *uint64 `json:"first_offset,omitempty"`
	LastOffset  uint64  `json:"last_offset"`
	// Their commit numbers are above After, and at most Through.
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// A tally finds losses by the offsets that are missing among each topic's records.
type tally struct {
	topics map[string]*progress
	gaps   []Loss
	blanks []piece // the commit numbers whose records cannot be read
}

// progress is how far a tally has come in one topic.
type progress struct {
	broker.Remaining
	after wire.Commit // its last record so far, or a number before its first
	next  *uint64     // the offset after that record
}

// newTally takes the topics that can have lost something.
func newTally(topics []broker.Remaining) *tally {
	t := &tally{topics: make(map[string]*progress, len(topics))}
	for _, topic := range topics {
		t.topics[topic.Topic] = &progress{Remaining: topic, after: max(topic.First, 1) - 1}
	}
	return t
}

func (t *tally) unreadable(after, through wire.Commit) {
	t.blanks = append(t.blanks, piece{after: after, last: through})
}

// take is given the records that have not been released, in commit order.
func (t *tally) take(records []byte) (err error) {
	for r := new(wire.Record); len(records) > 0; {
		if records, err = r.NextStamped(records); err != nil {
			return err
		}
		if p := t.topics[string(r.Topic)]; p != nil {
			t.reach(p, r.Commit, r.Offset)
		}
	}
	return nil
}

func (t *tally) reach(p *progress, commit wire.Commit, offset uint64) {
	if p.after+1 < commit && (p.next == nil && offset > 0 || p.next != nil && *p.next < offset) {
		t.gaps = append(t.gaps, Loss{p.Topic, p.next, offset - 1, uint64(p.after), uint64(commit - 1)})
	}
	p.after, p.next = commit, new(offset+1)
}

// losses ends the tally. It narrows each gap to the commit numbers that cannot be read, and drops it if it has none.
func (t *tally) losses() []Loss {
	for _, p := range t.topics {
		t.reach(p, p.Last+1, p.Next)
	}
	slices.SortFunc(t.blanks, func(a, b piece) int { return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(a.last, b.last)) })
	lost := []Loss{}
	for _, gap := range t.gaps {
		first := sort.Search(len(t.blanks), func(i int) bool { return uint64(t.blanks[i].last) > gap.After })
		end := sort.Search(len(t.blanks), func(i int) bool { return uint64(t.blanks[i].after) >= gap.Through })
		if first < end {
			gap.After, gap.Through = max(gap.After, uint64(t.blanks[first].after)), min(gap.Through, uint64(t.blanks[end-1].last))
			lost = append(lost, gap)
		}
	}
	slices.SortFunc(lost, func(a, b Loss) int { return cmp.Or(cmp.Compare(a.Through, b.Through), cmp.Compare(a.Topic, b.Topic)) })
	return lost
}
