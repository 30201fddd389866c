package logread

import (
	"math"
	"slices"
	"sort"
	"strings"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Discard says that an operator has given up the records of a prefix through a
// commit number. No reader gets them, though the log may still have them.
type Discard struct {
	Prefix  string
	Through wire.Commit
	At      wire.Commit // the commit number of the operator's command
	// Moment is when the records were lost, as wire.Place.Accepted counts. Before format 5 it is At.
	Moment wire.Commit
}

// Discards is the discards that the log has yet to move past. It never changes.
type Discards struct {
	List []Discard
	// Holes count for every prefix in Reach and ReachBetween, so that places keep what they have accepted until they have passed those too.
	Holes    Holes
	byPrefix prefixes.Map[wire.Commit]
	lists    prefixes.Map[[]Discard]
	sorted   []Discard   // by prefix
	through  wire.Commit // the highest of them
}

// With returns other discards, and the same holes. It keeps the list.
func (s *Discards) With(list []Discard) Discards {
	next := Discards{List: list, Holes: s.Holes}
	next.sorted = slices.SortedFunc(slices.Values(list), func(a, b Discard) int { return strings.Compare(a.Prefix, b.Prefix) })
	for _, d := range list {
		next.byPrefix.Put(d.Prefix, max(d.Through, next.byPrefix.Get([]byte(d.Prefix))))
		next.lists.Put(d.Prefix, append(next.lists.Get([]byte(d.Prefix)), d))
		next.through = max(next.through, d.Through)
	}
	return next
}

// Of returns the commit number through which a topic's records are discarded, or 0.
func (s *Discards) Of(topic []byte) (through wire.Commit) {
	s.byPrefix.Each(topic, func(commit wire.Commit) { through = max(through, commit) })
	return through
}

// When returns the moment of the first discard that took a topic's record, or 0 if none has.
func (s *Discards) When(topic []byte, commit wire.Commit) (moment wire.Commit) {
	s.lists.Each(topic, func(list []Discard) {
		if i := slices.IndexFunc(list, func(d Discard) bool { return d.Through >= commit }); i >= 0 && (moment == 0 || list[i].Moment < moment) {
			moment = list[i].Moment
		}
	})
	return moment
}

// Reach returns the commit number above which no record of a prefix is discarded.
func (s *Discards) Reach(prefix []byte) wire.Commit { return s.ReachBetween(prefix, 0, math.MaxUint64) }

// ReachBetween is Reach, for the discards after one moment and by another.
func (s *Discards) ReachBetween(prefix []byte, after, by wire.Commit) wire.Commit {
	return max(s.listedBetween(prefix, after, by), s.Holes.reachBetween(after, by))
}

// listedBetween is ReachBetween without the holes.
func (s *Discards) listedBetween(prefix []byte, after, by wire.Commit) (through wire.Commit) {
	take := func(list []Discard) {
		for i := range list {
			if d := &list[i]; after < d.Moment && d.Moment <= by {
				through = max(through, d.Through)
			}
		}
	}
	s.lists.Each(prefix, take)
	longer := s.sorted[sort.Search(len(s.sorted), func(i int) bool { return s.sorted[i].Prefix > string(prefix) }):]
	take(longer[:sort.Search(len(longer), func(i int) bool { return !strings.HasPrefix(longer[i].Prefix, string(prefix)) })])
	return through
}
