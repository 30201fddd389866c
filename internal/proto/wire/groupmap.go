package wire

import (
	"bytes"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
)

// Limits on a [Map].
const (
	// MaxStay bounds the Stay lists of all its splits together.
	MaxStay = 8192
	// MaxCommandPrefixes bounds its Commands.
	MaxCommandPrefixes = 255
)

// A Map says which group owns each gateway. A cluster is made with some root groups, and each split adds the group
// with the next index. Splits are only ever appended, so of two maps the one with more groups is the later.
// A Map is never changed once it is shared. A nil Map is that of a cluster that has not been split.
type Map struct {
	Roots  int
	Splits []GroupSplit // Splits[i] made group Roots+i
	// Commands are the prefixes that only group 0 stores.
	Commands []string
}

// A GroupSplit gave about half of a group's gateways, or all, to a new group, its child.
type GroupSplit struct {
	Parent int
	// All, from format 7 on, leaves the parent only those in Stay, and the names that choose it. So group 0 can have commands alone.
	All bool `json:",omitempty"`
	// At is the last commit number that the two logs share. The child's own numbers go on from it.
	At Commit
	ID [16]byte // the child's first history
	// Stay lists, in ascending order, credentials that the parent kept whatever their keys say.
	Stay   []Key
	Lineup Lineup // the child's first replicas
}

// Count returns the number of groups.
func (m *Map) Count() int { return max(1, m.Roots) + len(m.Splits) }

// Version returns the number of splits.
func (m *Map) Version() int {
	if m == nil {
		return 0
	}
	return len(m.Splits)
}

// SplitOf returns the split that made a group, or nil for a root.
func (m *Map) SplitOf(group int) *GroupSplit {
	if m == nil || group < m.Roots || group >= m.Roots+len(m.Splits) {
		return nil
	}
	return &m.Splits[group-m.Roots]
}

// With returns the map after one more split.
func (m *Map) With(s GroupSplit) *Map {
	return &Map{Roots: m.Roots, Splits: append(slices.Clip(m.Splits), s), Commands: m.Commands}
}

// LastSplit returns the latest split of which a group is the parent or the child: the number of groups that it made, and
// its At. Both are 0 if there is none. What the group owns has not changed since.
func (m *Map) LastSplit(group int) (count int, at Commit) {
	for i := m.Version() - 1; i >= 0; i-- {
		if s := &m.Splits[i]; s.Parent == group || m.Roots+i == group {
			return m.Roots + i + 1, s.At
		}
	}
	return 0, 0
}

// Emptied reports whether a split has taken all of a group's gateways.
func (m *Map) Emptied(group int) bool {
	return m != nil && slices.ContainsFunc(m.Splits, func(s GroupSplit) bool { return s.All && s.Parent == group })
}

// Format returns the lowest format that understands the map.
func (m *Map) Format() Format {
	if m != nil && slices.ContainsFunc(m.Splits, func(s GroupSplit) bool { return s.All }) {
		return Format(rule.SplitsOfAll)
	}
	return Format(rule.Splits)
}

// Contradicts reports whether two maps differ on whom a split has moved. An operator's program of release 0.6.0 drops GroupSplit.All.
func (m *Map) Contradicts(other *Map) bool {
	for i := range min(m.Version(), other.Version()) {
		if m.Splits[i].All != other.Splits[i].All {
			return true
		}
	}
	return false
}

// Writer returns the group that gave out a commit number of a group's log: that group, or one that it descends from.
func (m *Map) Writer(group int, commit Commit) int {
	for s := m.SplitOf(group); s != nil && commit <= s.At; s = m.SplitOf(group) {
		group = s.Parent
	}
	return group
}

// Moves reports whether the split that made a child takes a key from its parent. Each split hashes the key's second
// half anew, so it halves what is left, and tables that are indexed by keys stay even.
// A name that chooses its group stays whatever its key is: see Owner.
func (m *Map) Moves(child int, key *Key) bool {
	s := &m.Splits[child-m.Roots]
	h := le.Uint64(key[8:]) + uint64(child)*0x9e3779b97f4a7c15 // SplitMix64
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	if (h^h>>27)*0x94d049bb133111eb>>63 == 0 && !s.All {
		return false
	}
	return !s.Keeps(key)
}

// Keeps reports whether a key is in Stay.
func (s *GroupSplit) Keeps(key *Key) bool {
	_, stays := slices.BinarySearchFunc(s.Stay, *key, CompareKeys)
	return stays
}

// CompareKeys gives the order of GroupSplit.Stay.
func CompareKeys(a, b Key) int { return bytes.Compare(a[:], b[:]) }

// heir returns the group that now has a key which a group had at a commit number.
func (m *Map) heir(group int, at Commit, key *Key) int {
	for i := range m.Splits {
		if s := &m.Splits[i]; s.Parent == group && at <= s.At && m.Moves(m.Roots+i, key) {
			group, at = m.Roots+i, 0
		}
	}
	return group
}

// Owner returns the group in which the gateway of this name has its sessions and its records. The map must not be nil.
func Owner[Name string | []byte](m *Map, name Name) int {
	if len(m.Splits) == 0 {
		return GroupOf(name, m.Roots)
	}
	key := keyOf([]byte(name))
	return OwnerByKey(m, name, &key)
}

// OwnerByKey is Owner for a caller that has the name's key.
func OwnerByKey[Name string | []byte](m *Map, name Name, key *Key) int {
	root := GroupOf(name, m.Roots)
	if _, chosen := ChosenGroup(name); chosen {
		return root
	}
	return m.heir(root, 0, key)
}

// An Ownership is one group's place in a map. The zero Ownership is that of a group which knows of no split.
type Ownership struct {
	Map   *Map
	Group int
}

// Disowns reports whether a split has given a gateway to another group, or left it with one.
func (o Ownership) Disowns(name []byte, key *Key) bool {
	return o.Map.Version() > 0 && OwnerByKey(o.Map, name, key) != o.Group
}

// DisownsHashed is Disowns for a name that chooses no group, given its NameHash.
func (o Ownership) DisownsHashed(name uint64, key *Key) bool {
	return o.Map.Version() > 0 && o.Map.heir(int(name%uint64(max(1, o.Map.Roots))), 0, key) != o.Group
}

// KeepsKey reports whether the splits lead a key from the group's root to the group.
func (o Ownership) KeepsKey(key *Key) bool {
	return o.Map.heir(o.Map.Writer(o.Group, 0), 0, key) == o.Group
}

// Serves reports whether readers get a record of the group's log from this group. Both sides of a split hold the records from
// before it, and each is served where its writer is now. Commands and the audit trail stay in the group that stored them.
func (o Ownership) Serves(commit Commit, credential, topic []byte) bool {
	m := o.Map
	if _, at := m.LastSplit(o.Group); commit > at {
		return true
	}
	writer := m.Writer(o.Group, commit)
	if _, chosen := ChosenGroup(credential); chosen || IsAudit(topic) || m.IsCommand(topic) {
		return writer == o.Group
	}
	key := keyOf(credential)
	return m.heir(writer, commit, &key) == o.Group
}

// ServesNone reports whether the group has the records of a topic, or of all of a prefix, only because it has split from the group that serves them.
func (o Ownership) ServesNone(prefix []byte) bool {
	return o.Map.SplitOf(o.Group) != nil && o.Map.IsCommand(prefix)
}

// IsCommand reports whether a topic, or all of a prefix, lies under Commands.
func (m *Map) IsCommand(topic []byte) bool {
	return slices.ContainsFunc(m.Commands, func(prefix string) bool { return len(topic) >= len(prefix) && string(topic[:len(prefix)]) == prefix })
}

// movesAll is added to the parent of a split with All.
const movesAll = 128

// Append appends the map.
//
//	| roots 1 | prefixes 1 | (length 1 | prefix)... | splits 1 | splits |
//	a split: | parent 1, plus 128 for All | at 8 | id 16 | keys 2 | keys | lineup 2 | size 1 | length 2 | addresses |
func (m *Map) Append(b []byte) []byte {
	b = append(b, byte(m.Roots), byte(len(m.Commands)))
	for _, prefix := range m.Commands {
		b = AppendText(b, prefix)
	}
	b = append(b, byte(len(m.Splits)))
	for _, s := range m.Splits {
		b = le.AppendUint16(append(AppendU64(append(b, byte(s.Parent)|Flag(s.All, movesAll)), s.At), s.ID[:]...), uint16(len(s.Stay)))
		for _, key := range s.Stay {
			b = append(b, key[:]...)
		}
		b = le.AppendUint16(append(le.AppendUint16(b, s.Lineup.Number), s.Lineup.Size), uint16(len(s.Lineup.Addresses)))
		b = append(b, s.Lineup.Addresses...)
	}
	return b
}

// ReadMap reads what Map.Append wrote, and refuses a map that no cluster can have.
func ReadMap(c *Cursor) (*Map, error) {
	m := &Map{Roots: int(c.U8())}
	for range c.U8() {
		m.Commands = append(m.Commands, string(c.Text()))
	}
	splits, stay := int(c.U8()), 0
	sound := m.Roots > 0 && m.Roots+splits <= MaxGroups
	for i := 0; sound && i < splits; i++ {
		parent := c.U8()
		s := GroupSplit{Parent: int(parent &^ movesAll), All: parent&movesAll != 0, At: c.Commit(), ID: c.ID()}
		for keys := c.U16(); keys > 0 && !c.Short(); keys-- {
			s.Stay = append(s.Stay, c.ID())
		}
		s.Lineup = Lineup{Number: c.U16(), Size: c.U8(), Begun: true, Addresses: string(c.Bytes(int(c.U16())))}
		stay += len(s.Stay)
		sound = s.Parent < m.Count() && stay <= MaxStay && slices.IsSortedFunc(s.Stay, CompareKeys) &&
			s.Lineup.Number > 0 && (s.Lineup.Size == 3 || s.Lineup.Size == MaxReplicas)
		m.Splits = append(m.Splits, s)
	}
	if !sound || c.Short() {
		return nil, fmt.Errorf("%w: a map of groups", ErrMalformed)
	}
	return m, nil
}

// TypeSplits is the type of a [Splits] frame, from format 5 on.
const TypeSplits Type = 121

// A Splits frame tells an edge what a replica's log says of splits. A replica sends it before any
// frame that carries a commit number from after one of them, and again whenever it changes.
//
//	| flags 1: planned 1 | given 2 | map |
type Splits struct {
	Map *Map
	// Planned says that the map's last split has yet to happen, and may be called off.
	Planned bool
	// Given is the last lineup that the sender's group has planned. No other through this number is still planned.
	Given uint16
}

// Done returns the map without a split that is only planned.
func (m Splits) Done() *Map {
	if !m.Planned {
		return m.Map
	}
	return &Map{Roots: m.Map.Roots, Splits: slices.Clip(m.Map.Splits[:len(m.Map.Splits)-1]), Commands: m.Map.Commands}
}

// Append appends the frame.
func (m *Splits) Append(b []byte) []byte {
	return End(m.Map.Append(le.AppendUint16(append(Begin(b, TypeSplits), Flag(m.Planned, 1)), m.Given)), len(b))
}

// Decode reads the frame's body.
func (m *Splits) Decode(body []byte) (err error) {
	c := NewCursor(body)
	m.Planned, m.Given = c.U8()&1 != 0, c.U16()
	if m.Map, err = ReadMap(&c); err != nil {
		return err
	} else if m.Planned && len(m.Map.Splits) == 0 {
		return fmt.Errorf("%w: a planned split is missing", ErrMalformed)
	}
	return c.Finish("splits")
}
