package topiclog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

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

func compareInterests(a, b Interest) int {
	return cmp.Or(strings.Compare(a.Text, b.Text), cmp.Compare(wire.Flag(a.IsFilter, 1), wire.Flag(b.IsFilter, 1)))
}

// maxGivenUp bounds the interests that are given up at one time. A command's further ones are ignored.
const maxGivenUp = 4096

// givenUp says which interests the size limit no longer spares.
type givenUp struct {
	// through has the last commit number that is given up, until the limit has passed it. The map is replaced, never changed.
	through map[Interest]wire.Commit
	// passes is how many must still end before the sweep has been over every topic since the last command.
	passes uint64
}

// GiveUp lets the size limit take the records so far that are spared only for these interests.
func (st *State) GiveUp(interests []Interest) {
	g := &st.release.givenUp
	through := make(map[Interest]wire.Commit, len(g.through)+len(interests))
	maps.Copy(through, g.through)
	for _, interest := range interests {
		if _, known := through[interest]; known || len(through) < maxGivenUp {
			through[interest] = st.entry.At
		}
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
			maps.DeleteFunc(g.through, func(_ Interest, through wire.Commit) bool { return through <= cut })
			return
		}
	}
}

// UnsparedFor returns the commit number through which the size limit spares nothing for an interest.
func (st *State) UnsparedFor(interest Interest) wire.Commit {
	return max(st.release.sparing.from, st.release.givenUp.through[interest])
}

// A SparedSample is a record that stands for so many bytes of those that are like it.
type SparedSample struct {
	Topic  []byte
	Commit wire.Commit
	Bytes  int64
}

// LargestInterests returns those to give up, largest first, so that the spared records fit in room. It returns
// at least one if any sample is spared, and at most so many. A first round leaves those that are under an eighth of
// the largest: a few small records that a sample happens to fall on seem to be a sixteenth of the log.
func (st *State) LargestInterests(samples []SparedSample, room int64, most int, first bool) (chosen []Interest) {
	held := map[Interest][]int{} // places in samples
	holders := make([]int, len(samples))
	size := map[Interest]int64{}
	var total int64
	for i, s := range samples {
		for interest, read := range st.interestsIn(s.Topic, s.Commit) {
			places := held[interest]
			if max(read, st.UnsparedFor(interest)) < s.Commit && (len(places) == 0 || places[len(places)-1] != i) {
				held[interest], size[interest] = append(places, i), size[interest]+s.Bytes
				holders[i]++
			}
		}
		if holders[i] > 0 {
			total += s.Bytes
		}
	}
	room = min(room, total-1)
	// Of two that hold the same records, the wider goes first.
	for _, interest := range slices.SortedFunc(maps.Keys(size), func(a, b Interest) int { return cmp.Or(cmp.Compare(size[b], size[a]), compareInterests(a, b)) }) {
		if total <= room || len(chosen) == most || first && len(chosen) > 0 && size[interest] < size[chosen[0]]/8 {
			break
		}
		chosen = append(chosen, interest)
		for _, i := range held[interest] {
			if holders[i]--; holders[i] == 0 {
				total -= samples[i].Bytes
			}
		}
	}
	return chosen
}

// GivenUpSection is loaded after ReleaseSection, and is left out if nothing is given up.
//
//	| passes | count | (text | is a filter | through) for each interest, in order |
var GivenUpSection = checkpoint.Section[*State]{
	Name: "given up", Since: rule.LargestInterestsGoFirst,
	Capture: func(st *State) checkpoint.Image {
		g := st.release.givenUp
		if g.passes == 0 && len(g.through) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(g.passes, uint64(len(g.through)))
			for _, interest := range slices.SortedFunc(maps.Keys(g.through), compareInterests) {
				e.Bytes([]byte(interest.Text))
				e.Bool(interest.IsFilter)
				e.Uint(uint64(g.through[interest]))
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		g := givenUp{passes: d.AtMost("the passes to come", 2), through: map[Interest]wire.Commit{}}
		for range d.List("interests", maxGivenUp) {
			interest := Interest{string(checkpoint.Text(d)), d.Bool()}
			g.through[interest] = wire.Commit(d.AtMost("the last record given up", uint64(st.entry.Commit)))
		}
		st.release.givenUp = g
	},
}
