package cursor

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// When a group splits, both sides keep its log, and each serves the records of the gateways that it now owns. So all
// of a gateway's records still come from one group, in order, and a reader's place in the parent is its place in the child too.

// Inherit returns a reader's place in a group that has split from another, given its place in that parent.
// A reader that did not know of the split has had all that the two share, if it has gone beyond.
func Inherit(parent wire.Place, origin wire.Origin) wire.Place {
	if parent.After > origin.At {
		return wire.Place{After: origin.At} // its view may be one that only the parent has
	}
	if parent.Accepted != wire.BeforeFormat5 {
		parent.Accepted = min(parent.Accepted, origin.At) // the child's later losses are others
	}
	return parent.At(parent.After)
}

// Grow takes one part for each of some groups, and appends one for each further group, which heir makes from
// that of its parent. There must be a part for every root.
func Grow[Part any](parts []Part, groups wire.Groups, heir func(parent Part, origin wire.Origin, group int) Part) []Part {
	for parts = slices.Clip(parts); len(parts) < int(groups.Count); {
		origin, split := groups.Origin(len(parts))
		if !split {
			panic(fmt.Sprintf("group %d of %+v has no parent", len(parts), groups))
		}
		parts = append(parts, heir(parts[origin.Parent], origin, len(parts)))
	}
	return parts
}

// Fit returns the cursor with a place in each of a cluster's groups, or else why it cannot be of that cluster.
func (c Cursor) Fit(groups wire.Groups) (Cursor, error) {
	switch have, count := len(c.Groups), int(groups.Count); {
	case have == count:
		c.Groups = slices.Clone(c.Groups)
	case have == 0 || have == 1 && c.Groups[0].After == 0:
		c.Groups = make([]wire.Place, count)
	case have > count || have < groups.Roots():
		return c, fmt.Errorf("the cursor is of %d groups, and this cluster has %d", have, count)
	case have == 1 && c.Cluster == nil && c.Groups[0].Bare():
		return c, fmt.Errorf("the cursor is one commit number, which could be of any of this cluster's %d groups; "+
			"if it is from before the first split, put the cluster's id and a dot before it", count)
	default:
		c.Groups = Grow(c.Groups, groups, func(parent wire.Place, origin wire.Origin, _ int) wire.Place { return Inherit(parent, origin) })
	}
	return c, nil
}

// A Merge is one reader's progress through all of a cluster's groups. The Go client and the HTTPS door both go on by it.
type Merge struct {
	// Cursor is the place after all that the reader has been given.
	Cursor
	known wire.Groups
	ended []bool // by group: it has reached the end of its log since all last had
}

// NewMerge returns a Merge at a cursor, which has a place in every group that it knows of.
func NewMerge(at Cursor) Merge {
	at.Groups = slices.Clone(at.Groups)
	return Merge{at, wire.Groups{Count: uint8(len(at.Groups))}, make([]bool, len(at.Groups))}
}

// Known returns the groups as Learn last had them.
func (m *Merge) Known() wire.Groups { return m.known }

// Learn takes the cluster's groups as they are now. After an error nothing has changed.
// The cursor gets no place for a split's child until Widen, since the reader may still have answers from before.
func (m *Merge) Learn(groups wire.Groups) error {
	if _, err := m.Fit(groups); err != nil {
		return err
	}
	if len(m.Groups) < groups.Roots() {
		m.Groups = make([]wire.Place, groups.Count)
	}
	if groups.Count > m.known.Count {
		m.ended = make([]bool, groups.Count)
	}
	m.known = groups
	return nil
}

// Widen gives the cursor a place in so many of the known groups. The reader must first have been given every answer that
// it asked for when it knew of fewer: those have records of the new groups' gateways too, which come before all others.
func (m *Merge) Widen(count int) {
	for len(m.Groups) < count {
		origin, _ := m.known.Origin(len(m.Groups))
		m.Groups = append(m.Groups, Inherit(m.Groups[origin.Parent], origin))
	}
}

// End notes that a group has reached the end of its log. It reports whether all have since it last reported so.
func (m *Merge) End(group int) (caughtUp bool) {
	m.ended[group] = true
	if slices.Contains(m.ended, false) {
		return false
	}
	clear(m.ended)
	return true
}

// Awaits reports whether End is still needed for a group.
func (m *Merge) Awaits(group int) bool { return !m.ended[group] }

// Writer returns the group that stored the records of a group's answer, and is part of their identity.
func (m *Merge) Writer(group int, answer *wire.Delivery) int {
	if answer.Count == 0 {
		return group
	}
	return m.known.Writer(group, answer.Through)
}
