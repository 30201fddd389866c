package topiclog

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 8 on, when spared records do not fit, the primary gives up the interests that hold the
// most of them. A record that another interest has yet to read is still spared.

// An Interest is a set of topics that gateways follow or have positions over. All gateways with the same one count as one.
type Interest struct {
	Text     string // a prefix, or an MQTT filter
	IsFilter bool
}

// An InterestKey stands for an Interest in the log and the state.
type InterestKey uint64

// Key returns a hash of the interest.
func (i Interest) Key() InterestKey {
	return InterestKey(xxh3.HashStringSeed(i.Text, uint64(wire.Flag(i.IsFilter, 1))))
}

// maxGivenUp bounds the interests that are given up at one time. A command that would pass it ends all earlier ones.
const maxGivenUp = 1 << 19

// givenUp says which interests the size limit no longer spares.
type givenUp struct {
	// through has the last commit number that is given up, until the limit has passed it. The map is replaced, never changed.
	through map[InterestKey]wire.Commit
	// passes is how many must still end before the sweep has been over every topic since the last command.
	passes uint64
}

// GiveUp lets the size limit take the records so far that are spared only for these interests.
func (st *State) GiveUp(interests []InterestKey) {
	g, through := &st.release.givenUp, map[InterestKey]wire.Commit{}
	if len(g.through)+len(interests) <= maxGivenUp {
		maps.Copy(through, g.through)
	}
	for _, key := range interests {
		through[key] = st.entry.At
	}
	g.through, g.passes = through, 2
	st.entry.Fold(uint64(st.entry.At), uint64(len(through)))
}

// passed follows a pass of the sweep with this cut.
func (g *givenUp) passed(cut wire.Commit) {
	if g.passes > 0 {
		g.passes--
	}
	for _, through := range g.through {
		if through <= cut {
			g.through = maps.Clone(g.through)
			maps.DeleteFunc(g.through, func(_ InterestKey, through wire.Commit) bool { return through <= cut })
			return
		}
	}
}

// UnsparedFor returns the commit number through which the size limit spares nothing for an interest.
func (st *State) UnsparedFor(interest Interest) wire.Commit {
	if len(st.release.givenUp.through) == 0 {
		return st.release.sparing.from
	}
	return max(st.release.sparing.from, st.release.givenUp.through[interest.Key()])
}

// GivenUpSection is loaded after ReleaseSection, and is left out if nothing is given up.
//
//	| passes | count | (key 8 | through) for each interest, in order |
var GivenUpSection = checkpoint.Section[*State]{
	Name: "given up", Since: rule.LargestInterestsGoFirst,
	Capture: func(st *State) checkpoint.Image {
		g := st.release.givenUp
		if g.passes == 0 && len(g.through) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(g.passes, uint64(len(g.through)))
			for _, key := range slices.Sorted(maps.Keys(g.through)) {
				e.Word(uint64(key))
				e.Uint(uint64(g.through[key]))
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		g := givenUp{passes: d.AtMost("the passes to come", 2), through: map[InterestKey]wire.Commit{}}
		for range d.List("interests", maxGivenUp) {
			key := InterestKey(d.Word())
			g.through[key] = wire.Commit(d.AtMost("the last record given up", uint64(st.entry.Commit)))
		}
		st.release.givenUp = g
	},
}
