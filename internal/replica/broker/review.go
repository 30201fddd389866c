package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file says what an operator needs to know to finish a restore.

// A RestoreReview is the broker's part of what the operator is
// shown. Each list has at most its first reviewNames elements.
type RestoreReview struct {
	Topics    []string // with commands from before the restore that some gateway may have yet to read
	Waiting   int      // how many such topics there are
	Followers []string // gateways whose holds the restored log lacked
	Held      int      // how many such gateways there are
}

const (
	reviewNames = 1000
	// reviewStep is how many topics and gateways one call of ReviewRestore looks at, in a few milliseconds.
	reviewStep = 1 << 13
)

// ReviewRestore adds to a review. It is called with 0, and then with its result until that is 0 again.
func (b *Broker) ReviewRestore(r *RestoreReview, from int) (next int) {
	h, end := &b.lineage.History, from+reviewStep
	for ref := flat.Ref(from + 1); int(ref) <= min(end, b.topics.slots); ref++ {
		if t := b.topics.pool.At(ref); !t.empty() && b.awaitedByGateway(b.topics.name(ref), t.first, min(t.last, b.lineage.Undecided)) {
			if r.Waiting++; len(r.Topics) < reviewNames {
				r.Topics = append(r.Topics, string(b.topics.name(ref)))
			}
		}
	}
	for ref := flat.Ref(from + 1); int(ref) <= min(end, len(b.follows.byName)); ref++ {
		if f := b.follows.pool.At(ref); h.Began != 0 && f.since > h.Began && len(f.Prefixes) > 0 {
			if r.Held++; len(r.Followers) < reviewNames {
				r.Followers = append(r.Followers, f.Name)
			}
		}
	}
	if end >= max(b.topics.slots, len(b.follows.byName)) {
		return 0
	}
	return end
}

// awaitedByGateway reports whether a gateway may have yet to read a topic's records from first through last.
func (b *Broker) awaitedByGateway(topic []byte, first, last wire.Commit) bool {
	if first > last || last <= max(b.lineage.Cancelled, b.discards.Of(topic)) {
		return false
	}
	if b.follows.holding(topic, b.format) != nil {
		return true
	}
	var awaited bool
	look := func(positions []flat.Ref) {
		awaited = awaited || slices.ContainsFunc(positions, func(ref flat.Ref) bool {
			c := b.consumers.pool.At(ref)
			return c.gateway != "" && c.position < last && c.scope().covers(topic)
		})
	}
	for length, count := range b.consumers.lengths[:len(topic)+1] {
		if count > 0 {
			look(b.consumers.followers[string(topic[:length])])
		}
	}
	if len(b.consumers.filtered.heaps) > 0 {
		b.consumers.filtered.visit(nil, topic, look)
	}
	return awaited
}
