package logread

import (
	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Discard says that an operator has given up the records of a prefix through a
// commit number. No reader gets them, though the log may still have them.
type Discard struct {
	Prefix  string
	Through wire.Commit
	At      wire.Commit // the commit number of the operator's command
}

// Discards is the discards that the log has yet to move past. It never changes.
type Discards struct {
	List     []Discard
	byPrefix prefixes.Map[wire.Commit]
	through  wire.Commit // the highest of them
}

// NewDiscards keeps the list.
func NewDiscards(list []Discard) Discards {
	s := Discards{List: list}
	for _, d := range list {
		s.byPrefix.Put(d.Prefix, max(d.Through, s.byPrefix.Get([]byte(d.Prefix))))
		s.through = max(s.through, d.Through)
	}
	return s
}

// Of returns the commit number through which a topic's records are discarded, or 0.
func (s *Discards) Of(topic []byte) (through wire.Commit) {
	s.byPrefix.Each(topic, func(commit wire.Commit) { through = max(through, commit) })
	return through
}

// Reach returns the commit number above which no record of a prefix is discarded.
func (s *Discards) Reach(prefix []byte) (through wire.Commit) {
	for _, d := range s.List {
		if n := min(len(prefix), len(d.Prefix)); d.Prefix[:n] == string(prefix[:n]) {
			through = max(through, d.Through)
		}
	}
	return through
}

// meetDiscarded deals with a discarded record that the query would otherwise take.
// A reader that is not excused gets what lies before it, and then "truncated".
func (q *Query) meetDiscarded(r *wire.Record) {
	switch a := &q.Answer; {
	case r.Commit <= q.excused:
		a.Released = true
	case a.Count > 0:
		a.Through, q.done = r.Commit-1, true
	default:
		a.Floor = max(a.Floor, r.Commit)
		q.refuse(wire.Truncated)
	}
}
