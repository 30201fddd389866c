package topiclog

import (
	"iter"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 7 on the size limit spares the records that a gateway has yet to read. They then hold the log, so
// the primary keeps them. Only it can tell whether they fit, and it logs a command if they do not: see givenup.go.

// sparing says which part of the cut leaves such records.
type sparing struct {
	// Nothing is spared through here, because of its age or because the primary has given it up.
	from wire.Commit
	// done is the cut of the last whole pass.
	done wire.Commit
}

// beginSparing follows the choice of a pass's cut, of which the age limit accounts for a part.
func (st *State) beginSparing(aged wire.Commit) {
	r := &st.release
	if r.sparing.from = max(r.sparing.from, aged); !st.entry.Format.Has(rule.SizeLimitSparesCommands) {
		r.sparing = sparing{r.cut.commit, r.cut.commit}
	}
}

// StopSparing lets the size limit take any record that has been committed so far.
func (st *State) StopSparing() {
	st.release.sparing.from = st.entry.At
	st.entry.Fold(uint64(st.entry.At), uint64(st.release.cut.commit))
}

// cutForAll returns the commit number through which the limits take every topic's records.
func (r *release) cutForAll() wire.Commit { return min(r.cut.commit, r.sparing.from) }

// cutOf returns the commit number through which the limits take a topic's records, or any lower one than first if that is lower too.
func (st *State) cutOf(topic []byte, first wire.Commit) wire.Commit {
	r := &st.release
	if r.cut.commit < first || r.cut.commit == r.cutForAll() {
		return r.cut.commit
	}
	through := r.cut.commit
	for interest, read := range st.interestsIn(topic, through) {
		if through = min(through, max(read, st.UnsparedFor(interest))); through == r.cutForAll() {
			break
		}
	}
	return through
}

// interestsIn yields each interest in a topic, with the lowest position that one of its gateways has, or most if that is lower.
// A gateway that has no position yet counts as 0. An interest may come twice, and its text may share the topic's memory.
func (st *State) interestsIn(topic []byte, most wire.Commit) iter.Seq2[Interest, wire.Commit] {
	return func(yield func(Interest, wire.Commit) bool) {
		for prefix := range st.follows.lengths.prefixes(topic) {
			if st.follows.holds(prefix, topic, st.entry.Format) && !yield(Interest{Text: prefix}, 0) {
				return
			}
		}
		c, more := &st.consumers, true
		for prefix := range c.lengths.prefixes(topic) {
			if !yield(Interest{Text: prefix}, c.slowestGateway(c.unfilteredOn(prefix), 0, most)) {
				return
			}
		}
		if len(c.filtered.heaps) > 0 {
			var stem [maxStem]byte
			c.filtered.visit(stem[:0], topic, func(order []flat.Ref) {
				if scope := c.at(order[0]).scope(); more && scope.Covers(topic) {
					more = yield(Interest{scope.filter, true}, c.slowestGateway(order, 0, most))
				}
			})
		}
	}
}

// slowestGateway returns the lowest position that a gateway has in the part of a heap beneath a place, or most if that is lower.
// It looks only at the consumers that are slower.
func (c *consumers) slowestGateway(heap []flat.Ref, place int, most wire.Commit) wire.Commit {
	if place >= len(heap) {
		return most
	}
	if p := c.pool.At(heap[place]); p.position >= most || p.bits&ofGatewayFlag != 0 {
		return min(most, p.position)
	}
	return c.slowestGateway(heap, 2*place+2, c.slowestGateway(heap, 2*place+1, most))
}

// SparingSection is loaded after ReleaseSection, and is left out if nothing is spared.
//
//	| from | done |
var SparingSection = checkpoint.Section[*State]{
	Name: "sparing", Since: rule.SizeLimitSparesCommands,
	Capture: func(st *State) checkpoint.Image {
		s, cut := st.release.sparing, st.release.cut.commit
		if s == (sparing{cut, cut}) {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) { e.Uints(uint64(s.from), uint64(s.done)) }}
	},
	Load: func(st *State, d *flat.Decoder) {
		from := wire.Commit(d.AtMost("the first spared record", uint64(st.entry.Commit)))
		st.release.sparing = sparing{from, wire.Commit(d.AtMost("the last pass's cut", uint64(st.release.cut.commit)))}
	},
}
