package wire

import "fmt"

// Frames by which a consumer reads a cluster of several groups. Each connection reads one.
const (
	TypeChoose Type = iota + 27
	TypeGroups
)

// A Choose says which group a connection's reads and positions are of. It is the first
// frame after the greeting. It has no answer unless Count is wrong or a group has been split.
// On a cluster of one group it is optional, and says that its sender could follow a split.
//
//	| index 1 | count 1 |
type Choose struct {
	Index uint8
	Count uint8 // how many groups the client takes the cluster to have
}

// Append appends the frame.
func (m *Choose) Append(b []byte) []byte {
	return End(append(Begin(b, TypeChoose), m.Index, m.Count), len(b))
}

// Decode reads a body.
func (m *Choose) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Choose{Index: c.U8(), Count: c.U8()}
	return c.Finish("choice of a group")
}

// Groups is what a reader must know of a cluster's groups. As a frame it answers a consumer that has chosen none
// of several or has their number wrong, and an Error follows. From format 5 on it also answers any Choose after a split.
//
//	| count 1 | (parent 1 | at 8) for each split, from format 5 on |
type Groups struct {
	Count uint8
	// Origins describes the last groups, which splits have made.
	Origins []Origin `format:"5"`
}

// An Origin says that a group's log is its parent's, through a commit number.
type Origin struct {
	Parent uint8
	At     Commit
}

// ForReaders returns what readers need of a map, which must not be nil.
func (m *Map) ForReaders() Groups {
	g := Groups{Count: uint8(m.Count())}
	for _, s := range m.Splits {
		g.Origins = append(g.Origins, Origin{uint8(s.Parent), s.At})
	}
	return g
}

// Until returns the map as it was when there were so many groups.
func (m *Map) Until(count int) *Map {
	if m == nil || count >= m.Count() {
		return m
	}
	splits := max(0, count-m.Roots)
	return &Map{Roots: m.Roots, Splits: m.Splits[:splits:splits], Commands: m.Commands}
}

// Roots returns how many groups the cluster was made with.
func (m *Groups) Roots() int { return int(m.Count) - len(m.Origins) }

// Origin returns that of a group, or false for a root.
func (m *Groups) Origin(group int) (Origin, bool) {
	if i := group - m.Roots(); i >= 0 && i < len(m.Origins) {
		return m.Origins[i], true
	}
	return Origin{}, false
}

// Writer is Map.Writer.
func (m *Groups) Writer(group int, commit Commit) int {
	for o, split := m.Origin(group); split && commit <= o.At; o, split = m.Origin(group) {
		group = int(o.Parent)
	}
	return group
}

// Append appends the frame.
func (m *Groups) Append(b []byte) []byte {
	out := append(Begin(b, TypeGroups), m.Count)
	for _, o := range m.Origins {
		out = AppendU64(append(out, o.Parent), o.At)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Groups) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Groups{Count: c.U8()}
	for c.Len() > 0 && m.Roots() > 1 {
		m.Origins = append(m.Origins, Origin{c.U8(), c.Commit()})
	}
	for i, o := range m.Origins {
		if group := m.Roots() + i; int(o.Parent) >= group {
			return fmt.Errorf("%w: group %d cannot have split from group %d", ErrMalformed, group, o.Parent)
		}
	}
	return c.Finish("groups")
}
