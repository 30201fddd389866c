package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
)

// In a large ledger, each step up or down the tree is a cache miss that depends on the one before. So the sweep
// changes many topics together, and takes them all one step at a time. The result is that of changing them in turn.

// updateBatch is the most topics that are changed together.
const updateBatch = 64

type leafUpdate struct {
	topic flat.Ref
	extent
}

// stage is set, except that the ledger may not show the change until flush.
func (l *ledger) stage(topics *topics, ref flat.Ref, e extent) {
	if old, entered := l.topic(ref); entered && e == old {
		return
	}
	if l.staged = append(l.staged, leafUpdate{ref, e}); len(l.staged) == updateBatch {
		l.flush(topics)
	}
}

// set records a topic's extent.
func (l *ledger) set(topics *topics, ref flat.Ref, e extent) {
	l.stage(topics, ref, e)
	l.flush(topics)
}

func (l *ledger) flush(topics *topics) {
	if len(l.staged) == 0 {
		return
	}
	l.fetchWaysDown(topics)
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.staged {
		u := &l.staged[i]
		if _, entered := l.topic(u.topic); !entered {
			l.names = topics.names
			l.enter(u.topic, topics.pool.At(u.topic).name)
		}
		l.lastLoss = max(l.lastLoss, u.loss.moment(0))
	}
	var buffer [updateBatch]ascent
	changed := buffer[:0]
	for i := range l.staged {
		changed = l.leaves.Edit(l.staged[i].topic).update(changed, &l.staged[i].extent, &l.staged[i].extent)
	}
	l.staged = l.staged[:0]
	l.sumUp(changed)
}

// An ascent is a node whose parent has yet to learn of its change.
type ascent struct {
	*node
	// narrowed says that its extent no longer covers the old one. Otherwise the parent need not look at its other child.
	narrowed bool
}

// update gives a node the join of two extents. It appends the node's ascent if that is a change, and it has a parent.
func (n *node) update(list []ascent, a, b *extent) []ascent {
	began, oldest := min(a.began, b.began), min(a.oldest, b.oldest)
	released, newest, loss := max(a.released, b.released), max(a.newest, b.newest), max(a.loss, b.loss)
	if uint64((began^n.began)|(released^n.released)|(oldest^n.oldest)|(newest^n.newest))|uint64(loss^n.loss) == 0 {
		return list
	}
	if n.parent != 0 {
		list = append(list, ascent{n, began > n.began || oldest > n.oldest || released < n.released || newest < n.newest || loss < n.loss})
	}
	n.began, n.released, n.oldest, n.newest, n.loss = began, released, oldest, newest, loss
	return list
}

// sumUp brings the parents of some nodes up to date, and so on upwards while anything changes.
func (l *ledger) sumUp(changed []ascent) {
	for len(changed) > 0 {
		for _, child := range changed {
			flat.Fetch(l.forks.At(flat.Ref(child.parent)))
		}
		for _, child := range changed {
			if n := l.forks.At(flat.Ref(child.parent)); child.narrowed {
				flat.Fetch(l.at(n.children[0]))
				flat.Fetch(l.at(n.children[1]))
			}
		}
		above := changed[:0]
		for _, child := range changed {
			if n := l.forks.Edit(flat.Ref(child.parent)); child.narrowed {
				above = n.update(above, &l.at(n.children[0]).extent, &l.at(n.children[1]).extent)
			} else {
				above = n.update(above, &n.extent, &child.extent)
			}
		}
		changed = above
	}
}

// fetchWaysDown asks for what entering the new topics among the staged ones will read.
func (l *ledger) fetchWaysDown(topics *topics) {
	type way struct {
		name []byte
		to   link
	}
	var buffer [updateBatch]way
	ways := buffer[:0]
	for i := range l.staged {
		if _, entered := l.topic(l.staged[i].topic); !entered && l.root != 0 {
			ways = append(ways, way{topics.name(l.staged[i].topic), l.root})
		}
	}
	for len(ways) > 1 {
		further := ways[:0]
		for _, w := range ways {
			n := l.at(w.to)
			if w.to&leafLink != 0 {
				flat.FetchBytes(l.names.of(n.name))
				continue
			}
			w.to = n.children[bitOf(w.name, n.bit)]
			flat.Fetch(l.at(w.to))
			further = append(further, w)
		}
		ways = further
	}
}
