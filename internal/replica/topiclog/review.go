package topiclog

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file says what an operator needs to know to finish a restore.

// A RestoreReview is the log's part of what the operator is
// shown. Each list has at most its first reviewNames elements.
type RestoreReview struct {
	// The operator sets these two, which say what kind of record the topics that gateways read have.
	Commands, Reports wire.Prefixes

	Waiting   TopicList // with commands from before the restore that some gateway may have yet to read
	Uncertain TopicList // those in which such a command is among the restored log's last entries
	Followers []string  // gateways whose holds the restored log lacked
	Held      int       // how many such gateways there are
}

// A TopicList has the first of Count topics.
type TopicList struct {
	First []string
	Count int
	// Unclear, if set, is one of them that the operator has called neither commands nor reports.
	Unclear string
}

func (l *TopicList) add(topic []byte, commands wire.Prefixes) {
	if l.Count++; len(l.First) < reviewNames {
		l.First = append(l.First, string(topic))
	}
	if l.Unclear == "" && !commands.Cover(topic) {
		l.Unclear = string(topic)
	}
}

const (
	reviewNames = 1000
	// reviewStep is how many topics and gateways one call of ReviewRestore looks at, in a few milliseconds.
	reviewStep = 1 << 13
)

// ReviewRestore adds to a review. It is called with 0, and then with its result until that is 0 again.
func (st *State) ReviewRestore(r *RestoreReview, from int) (next int) {
	h, end, reports := st.lineage.Summary().History, from+reviewStep, cmp.Or(r.Reports, st.lineage.Summary().Reports)
	for ref := flat.Ref(from + 1); int(ref) <= min(end, st.topics.slots); ref++ {
		t := st.topics.pool.At(ref)
		if name := st.topics.name(ref); !t.empty() && !reports.Cover(name) && st.awaitedByGateway(name, r.Commands, t.first, min(t.last, st.lineage.Summary().Undecided)) {
			r.Waiting.add(name, r.Commands)
		}
	}
	for i := from; i < min(end, len(st.lineage.UncertainWrites())); i++ {
		t := st.lineage.UncertainWrites()[i]
		if name := []byte(t.Topic); !reports.Cover(name) && st.awaitedByGateway(name, r.Commands, t.Commit, t.Commit) {
			r.Uncertain.add(name, r.Commands)
		}
	}
	for ref := flat.Ref(from + 1); int(ref) <= min(end, st.follows.len()); ref++ {
		if f := st.follows.at(ref); h.Began != 0 && f.since > h.Began && len(f.Prefixes) > 0 {
			if r.Held++; len(r.Followers) < reviewNames {
				r.Followers = append(r.Followers, f.Name)
			}
		}
	}
	if end >= max(st.topics.slots, st.follows.len(), len(st.lineage.UncertainWrites())) {
		return 0
	}
	return end
}

// awaitedByGateway reports whether a gateway may have yet to read a topic's records from first through last.
// That includes any commands for which no gateway has a position: the gateway may track its position itself, or the restore may have lost it.
func (st *State) awaitedByGateway(topic []byte, commands wire.Prefixes, first, last wire.Commit) bool {
	if first > last || last <= max(st.lineage.Summary().Cancelled, st.discards.Of(topic)) {
		return false
	}
	if st.follows.holding(topic, st.entry.Format) != nil {
		return true
	}
	var followed, awaited bool
	look := func(positions []flat.Ref) {
		awaited = awaited || slices.ContainsFunc(positions, func(ref flat.Ref) bool {
			c := st.consumers.at(ref)
			follows := c.gateway != "" && c.scope().Covers(topic)
			followed = followed || follows
			return follows && c.position < last
		})
	}
	for prefix := range st.consumers.lengths.prefixes(topic) {
		look(st.consumers.unfilteredOn(prefix))
	}
	if len(st.consumers.filtered.heaps) > 0 {
		st.consumers.filtered.visit(nil, topic, look)
	}
	return awaited || !followed && commands.Cover(topic)
}
