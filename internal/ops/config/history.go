package config

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// lineageBytes is how much of a group's id all of its histories share. Each salvage adds to the rest, as a number.
const lineageBytes = 8

// SameGroup reports whether two ids are of histories of one group.
func SameGroup(a, b ID) bool { return bytes.Equal(a[:lineageBytes], b[:lineageBytes]) }

// A salvage adds the date in milliseconds to a group's id, and a little at random. So any folder can tell
// whether another history is later than its own. maxHistoryLead leaves room for hundreds of salvages between the two.
const maxHistoryLead = 1 << 50

// NextHistory returns the id of a salvaged group.
func NextHistory(id ID) ID {
	step := 1 + uint64(max(0, time.Now().UnixMilli())) + rand.Uint64N(1000)
	binary.BigEndian.PutUint64(id[lineageBytes:], binary.BigEndian.Uint64(id[lineageBytes:])+step)
	return id
}

// Follows reports whether an id is of a later history of the same group than another.
// It does not recognise those of version 0.5.0 and earlier, which were drawn at random.
func (id ID) Follows(other ID) bool {
	lead := binary.BigEndian.Uint64(id[lineageBytes:]) - binary.BigEndian.Uint64(other[lineageBytes:])
	return SameGroup(id, other) && lead > 0 && lead < maxHistoryLead
}

// WithHistory returns c as it is once one of its several groups has been salvaged.
func (c Cluster) WithHistory(group int, history ID) Cluster {
	c.Groups, c.Resized = slices.Clone(c.Groups), c.Resized.WithoutOther(group)
	c.Groups[group], c.Former, c.MovedAt = history, maps.Clone(c.Former), maps.Clone(c.MovedAt)
	for place := c.Place(group, 0); place < c.Place(group+1, 0); place++ { // the new history knows of no move
		delete(c.Former, c.ReplicaName(place))
		delete(c.MovedAt, c.ReplicaName(place))
	}
	return c
}

// AnotherHistory returns the id of the same group in a successor.
func AnotherHistory(id ID) ID {
	binary.BigEndian.PutUint64(id[lineageBytes:], rand.Uint64())
	return id
}
