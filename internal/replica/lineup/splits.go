package lineup

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A split is a fork after which the old lineup goes on, with some of its gateways. The new lineup is then another
// group, the child. Both apply the fork's entry alike, and a log becomes the child's at the first entry of the child's lineup.
//
// A child takes the next index, so splits must not overlap. An operator logs each plan in group 0 first, which
// gives one split at a time its turn. A turn ends only after the parent's log has the fork, or the calling off.

// Why a plan for a split changed nothing.
var (
	ErrOtherSplit = errors.New("another split is under way")
	ErrOldMap     = errors.New("the cluster has been split since this plan was made")
)

// Splits is what a group's log says of them. The zero Splits is that of a group which has heard of none.
type Splits struct {
	// The map has every split of which this group is a side, and may lack later ones of other groups.
	wire.Ownership
	// Turn is that map with one more split, which has its turn, or nil.
	Turn *wire.Map
}

func last(m *wire.Map) *wire.GroupSplit { return &m.Splits[len(m.Splits)-1] }

func same(a, b *wire.GroupSplit) bool {
	return a.Parent == b.Parent && a.All == b.All && a.Lineup.Number == b.Lineup.Number && a.Lineup.Addresses == b.Lineup.Addresses
}

func (s *Splits) hasOwnTurn() bool { return s.Turn != nil && last(s.Turn).Parent == s.Group }

// Plan runs the command that gives the last split of a map its turn, in the log of the given group. In the
// parent it also plans the child's lineup, whose certificates are from since. It may be repeated.
func (s *Splits) Plan(lineups *State, group int, planned *wire.Map, since uint64) error {
	next := last(planned)
	switch {
	case planned.Contradicts(s.Map):
		return ErrOldMap
	case planned.Version() <= s.Map.Version() && same(next, &s.Map.Splits[planned.Version()-1]):
		return nil
	case planned.Version() <= s.Map.Version():
		return ErrOldMap
	case (planned.Version() == s.Turn.Version() || s.hasOwnTurn()) && !same(next, last(s.Turn)):
		return ErrOtherSplit
	case next.Parent == group:
		l := next.Lineup
		if err := lineups.Propose(Plan{vsr.Lineup(l.Number), int(l.Size), since, l.Addresses, true}); err != nil {
			return err
		}
	}
	s.Map, s.Group, s.Turn = wire.Splits{Map: planned, Planned: true}.Done(), group, planned
	return nil
}

// EndTurn follows the calling off of a parent's lineups through a number.
func (s *Splits) EndTurn(parent int, through vsr.Lineup) {
	if s.Turn != nil && last(s.Turn).Parent == parent && vsr.Lineup(last(s.Turn).Lineup.Number) <= through {
		s.Turn = nil
	}
}

// Follow is called after each change to the lineups. It ends the turn of a split of this group that is no longer planned.
func (s *Splits) Follow(lineups *State) {
	if !lineups.Next.Splits {
		s.EndTurn(s.Group, vsr.MaxLineup)
	}
}

// Fork makes the split that has its turn. Both groups have the commit numbers through at.
func (s *Splits) Fork(at wire.Commit) {
	made := *last(s.Turn)
	made.At = at
	s.Map, s.Turn = s.Map.With(made), nil
}

// Adopt takes a later map, in the log of the given group, and reports whether it was later. A log that has gone back in time may lack its own splits.
func (s *Splits) Adopt(lineups *State, group int, m *wire.Map) bool {
	if m.Version() <= s.Map.Version() || m.Contradicts(s.Map) || lineups.Branched() && s.hasOwnTurn() { // in the latter case, this is the fork's entry
		return false
	}
	s.Map, s.Group, s.Turn = m, group, nil
	if lineups.Next.Splits && !lineups.Branched() {
		lineups.Next = Plan{}
	}
	for _, number := range s.Children() {
		lineups.Given = max(lineups.Given, number)
	}
	return true
}

// Children returns the lineups of this group that have become other groups.
func (s *Splits) Children() (numbers []vsr.Lineup) {
	for i := range s.Map.Version() {
		if made := &s.Map.Splits[i]; made.Parent == s.Group {
			numbers = append(numbers, vsr.Lineup(made.Lineup.Number))
		}
	}
	return numbers
}

// HasChild reports whether a lineup is one of Children.
func (s *Splits) HasChild(number vsr.Lineup) bool { return slices.Contains(s.Children(), number) }

// Enter makes both states those of the child, if a lineup is the one that has just split from this group. It reports whether it is.
func (s *Splits) Enter(lineups *State, l vsr.Lineup) bool {
	if !lineups.Branched() || l != lineups.Next.Number {
		return false
	}
	s.Group = s.Newborn(lineups)
	s.Turn, *lineups = nil, State{Current: lineups.Next, Fork: lineups.Branch, Given: lineups.Given}
	return true
}

// Newborn returns the group that has split from this one and may still need its log, or 0 if there is none.
func (s *Splits) Newborn(lineups *State) int {
	for i := range s.Map.Version() {
		if made := &s.Map.Splits[i]; lineups.Branched() && made.Parent == s.Group && vsr.Lineup(made.Lineup.Number) == lineups.Next.Number {
			return s.Map.Roots + i
		}
	}
	return 0
}

// Frame returns what edges are told. Its map is nil if there is nothing to tell.
// Group 0 also tells of another group's turn, since that group may have gone back in time to before its plan.
func (s *Splits) Frame(lineups *State) wire.Splits {
	if s.Turn != nil {
		return wire.Splits{Map: s.Turn, Planned: true, Given: uint16(lineups.Given)}
	}
	return wire.Splits{Map: s.Map, Given: uint16(lineups.Given)}
}
