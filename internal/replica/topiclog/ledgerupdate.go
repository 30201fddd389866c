package topiclog

import (
	"slices"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// In a large ledger, each step up or down the tree is a cache miss that depends on the one before. So the sweep
// changes many topics together, and takes them all one step at a time. The result is that of changing them in turn.

// updateBatch is the most topics that are changed together.
const updateBatch = 64

// backgroundFrom changes are worth waking another core. One that enters a topic counts as enteringCost more.
const backgroundFrom, enteringCost = 256, 2

type leafUpdate struct {
	topic flat.Ref
	name  nameRef // set only if the topic has yet to be entered
	extent
}

// updates are the changes that a ledger does not show yet.
type updates struct {
	staged   []leafUpdate // each of another topic
	entering int          // how many of those have a name

	// background counts the goroutine that flushInBackground has started. Meanwhile released is what the tree's root will have, and otherwise 0.
	background sync.WaitGroup
	released   atomic.Uint64
}

// stage queues a change to a topic's extent. Readers see it once it is flushed.
func (l *ledger) stage(topics *topics, ref flat.Ref, e extent) {
	switch old, entered := l.topic(ref); {
	case !entered:
		l.updates.staged = append(l.updates.staged, leafUpdate{ref, topics.pool.At(ref).name, e})
		l.updates.entering++
	case e != old:
		l.updates.staged = append(l.updates.staged, leafUpdate{ref, 0, e})
	}
}

// set records a topic's extent.
func (l *ledger) set(topics *topics, ref flat.Ref, e extent) {
	l.stage(topics, ref, e)
	l.flush(topics)
}

func (l *ledger) flush(topics *topics) {
	if len(l.updates.staged) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.change(l.takeStaged(topics))
	}
}

// flushInBackground is flush for changes that lower no extent's released. If they are many, another goroutine
// makes them while the next entry is applied. Nobody can tell: that goroutine takes over l.mu,
// and the goroutine that applies calls await before it looks at the tree.
func (l *ledger) flushInBackground(topics *topics) {
	u := &l.updates
	if len(u.staged)+enteringCost*u.entering < backgroundFrom {
		l.flush(topics)
		return
	}
	released := l.lastReleased()
	l.mu.Lock()
	list := l.takeStaged(topics)
	for i := range list {
		released = max(released, list[i].released)
	}
	u.released.Store(uint64(released))
	u.background.Add(1)
	go func() {
		defer l.mu.Unlock()
		defer u.background.Done()
		l.change(list)
		u.released.Store(0)
	}()
}

// await returns once the tree shows all that has been flushed.
func (l *ledger) await() { l.updates.background.Wait() }

// lastReleased returns the highest released of the topics in the tree. It seldom has to wait for a flush.
func (l *ledger) lastReleased() wire.Commit {
	if released := l.updates.released.Load(); released != 0 {
		return wire.Commit(released)
	}
	if l.await(); l.root == 0 {
		return 0
	}
	return l.at(l.root).released
}

// takeStaged makes the staged changes that lie outside the tree, and returns them. The caller holds l.mu.
func (l *ledger) takeStaged(topics *topics) []leafUpdate {
	list := l.updates.staged
	for i := range list {
		l.lastLoss = max(l.lastLoss, list[i].loss.moment(0))
	}
	l.entered += l.updates.entering
	l.names, l.updates.staged, l.updates.entering = topics.names, list[:0], 0
	return list
}

// change touches only the tree.
func (l *ledger) change(list []leafUpdate) {
	for batch := range slices.Chunk(list, updateBatch) {
		for i, near := range l.nearestLeaves(batch) {
			if i < len(batch) && batch[i].name != 0 {
				l.enter(batch[i].topic, batch[i].name, near)
			}
		}
		var buffer [updateBatch]ascent
		changed := buffer[:0]
		for i := range batch {
			changed = l.leaves.Edit(batch[i].topic).update(changed, &batch[i].extent, &batch[i].extent)
		}
		l.sumUp(changed)
	}
}

// An ascent is a node whose parent has yet to learn of its change.
type ascent struct {
	*node
	// narrowed says that its extent no longer covers the old one. Otherwise the parent need not look at its other child.
	narrowed bool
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

// nearestLeaves returns the leaf to which each new topic's name leads, or 0, and asks for what entering it will read.
func (l *ledger) nearestLeaves(batch []leafUpdate) (nearest [updateBatch]link) {
	var names [updateBatch][]byte
	var buffer [updateBatch]uint8
	descending := buffer[:0]
	for i := range batch {
		if batch[i].name != 0 && l.root != 0 {
			names[i], nearest[i], descending = l.names.of(batch[i].name), l.root, append(descending, uint8(i))
		}
	}
	for len(descending) > 0 {
		further := descending[:0]
		for _, i := range descending {
			if nearest[i]&leafLink == 0 {
				n := l.forks.At(flat.Ref(nearest[i]))
				nearest[i], further = n.children[bitOf(names[i], n.bit)], append(further, i)
			}
		}
		for _, i := range further {
			flat.Fetch(l.at(nearest[i]))
		}
		descending = further
	}
	for _, leaf := range nearest {
		if leaf != 0 {
			flat.FetchBytes(l.names.of(l.at(leaf).name))
		}
	}
	return nearest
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
