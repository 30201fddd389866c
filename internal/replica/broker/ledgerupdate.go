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
	var buffer [updateBatch]link
	forks := buffer[:0]
	for i := range l.staged {
		u := &l.staged[i]
		if _, entered := l.topic(u.topic); !entered {
			l.names = topics.names
			l.enter(u.topic, topics.pool.At(u.topic).name)
		}
		l.lastLoss = max(l.lastLoss, u.loss.moment(0))
	}
	for i := range l.staged {
		n := l.leaves.Edit(l.staged[i].topic)
		if n.extent = l.staged[i].extent; n.parent != 0 {
			forks = append(forks, n.parent)
			flat.Fetch(l.forks.At(flat.Ref(n.parent)))
		}
	}
	l.staged = l.staged[:0]
	l.sumUp(forks)
}

// sumUp brings some forks up to date with their children, and so on upwards while anything changes.
func (l *ledger) sumUp(forks []link) {
	for len(forks) > 0 {
		for _, to := range forks {
			n := l.forks.At(flat.Ref(to))
			flat.FetchLines(l.at(n.children[0]), l.at(n.children[1]), l.forks.At(flat.Ref(n.parent)))
		}
		above := forks[:0]
		for _, to := range forks {
			if n := l.forks.Edit(flat.Ref(to)); n.sum(&l.at(n.children[0]).extent, &l.at(n.children[1]).extent) && n.parent != 0 {
				above = append(above, n.parent)
			}
		}
		forks = above
	}
}

// sum sets e to the join of two others, and reports whether that changed it.
func (e *extent) sum(a, b *extent) (changed bool) {
	began, released, oldest, newest, loss := min(a.began, b.began), max(a.released, b.released), min(a.oldest, b.oldest), max(a.newest, b.newest), max(a.loss, b.loss)
	changed = uint64((began^e.began)|(released^e.released)|(oldest^e.oldest)|(newest^e.newest))|uint64(loss^e.loss) != 0
	e.began, e.released, e.oldest, e.newest, e.loss = began, released, oldest, newest, loss
	return changed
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
