package topiclog

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A ledger says which records have been released, topic by topic, and answers
// for a whole prefix in time proportional to its length. Only the goroutine
// that applies changes it, or has that done: see flushInBackground. Any may read it.
//
// It is a crit-bit tree of the topics that the sweep has reached, in which each
// fork sums up the topics beneath it. Those it lacks have no record up to swept.
type ledger struct {
	mu      sync.Mutex
	names   names
	leaves  flat.Pool[node] // by topic number
	forks   flat.Pool[node]
	root    link
	updates updates
	entered int // topics; only for the goroutine that applies

	swept     wire.Commit // the bound of the last whole pass of the sweep
	cut       wire.Commit // the last record that the age and size limits have released, with all before it
	forgotten forgottenList
	authors   authors
	positions map[readerKey][]listedPosition
	gaps      recordGaps // a copy, which only spares requests to an archive: see showGaps

	// From format 5 on: see losses.go.
	hasMoments            bool
	lastLoss, lastDiscard wire.Commit
	undated               wire.Commit // the moment of the turn to format 5, or 0 if nothing was lost before it
}

// A link is a fork's number, or a topic's with leafLink set. 0 is neither.
type link uint32

const leafLink link = 1 << 31

type node struct {
	extent
	name     nameRef // its own, or any beneath it; 0 in a leaf that has not been entered
	parent   link
	children [2]link
	bit      int32 // the first in which the names beneath a fork differ: see bitOf
}

// An extent sums up the records of one topic or many, by commit number.
type extent struct {
	// The released records lie from began through released, which is 0 if there are none.
	began, released wire.Commit
	// Those that remain, as far as the ledger has swept, lie from oldest through newest.
	oldest, newest wire.Commit
	loss           lossMark // goes with released
}

const none = math.MaxUint64

var noRecords = extent{began: none, oldest: none}

func (a extent) join(b extent) extent {
	return extent{min(a.began, b.began), max(a.released, b.released), min(a.oldest, b.oldest), max(a.newest, b.newest), max(a.loss, b.loss)}
}

// Each byte of a name counts as nine bits, of which the first says that it is there.
const bitsPerByte = 9

func symbol(name []byte, i int) uint {
	if i >= len(name) {
		return 0
	}
	return 1<<8 | uint(name[i])
}

func bitOf(name []byte, bit int32) int {
	place := uint(bit)
	return int(symbol(name, int(place/bitsPerByte)) << (place % bitsPerByte) >> 8 & 1)
}

func (l *ledger) at(to link) *node {
	if to&leafLink != 0 {
		return l.leaves.At(flat.Ref(to &^ leafLink))
	}
	return l.forks.At(flat.Ref(to))
}

func (l *ledger) edit(to link) *node {
	if to&leafLink != 0 {
		return l.leaves.Edit(flat.Ref(to &^ leafLink))
	}
	return l.forks.Edit(flat.Ref(to))
}

// descend follows a name from a node down to a leaf, or to the first fork at or after a bit.
func (l *ledger) descend(to link, name []byte, bit int32) link {
	for to != 0 && to&leafLink == 0 {
		n := l.at(to)
		if n.bit >= bit {
			break
		}
		to = n.children[bitOf(name, n.bit)]
	}
	return to
}

// beneath returns the node that has just the topics of a prefix, or 0.
func (l *ledger) beneath(prefix []byte) link {
	l.await()
	to := l.descend(l.root, prefix, int32(len(prefix))*bitsPerByte)
	if to == 0 || !hasPrefix(l.names.of(l.at(to).name), string(prefix)) {
		return 0
	}
	return to
}

// topic returns a topic's extent. It is for the goroutine that applies.
func (l *ledger) topic(ref flat.Ref) (e extent, entered bool) {
	if l.await(); ref > l.leaves.Last() || l.leaves.At(ref).name == 0 {
		return noRecords, false
	}
	return l.leaves.At(ref).extent, true
}

// enter adds a topic to the tree. It is quickest if near is the leaf to which the name leads, but that may be any leaf, or 0.
func (l *ledger) enter(ref flat.Ref, text nameRef, near link) {
	l.leaves.Extend(ref)
	leaf, name := link(ref)|leafLink, l.names.of(text)
	*l.edit(leaf) = (node{extent: noRecords, name: text})
	if l.root == 0 {
		l.root = leaf
		return
	}
	sibling, bit := l.placeFor(name, cmp.Or(near, l.root))
	fork, parent := link(l.forks.Alloc()), l.at(sibling).parent
	n := node{extent: l.at(sibling).extent, name: text, parent: parent, children: [2]link{sibling, sibling}, bit: bit}
	n.children[bitOf(name, bit)] = leaf
	*l.edit(fork), l.edit(leaf).parent, l.edit(sibling).parent = n, fork, fork
	if parent == 0 {
		l.root = fork
	} else {
		p := l.edit(parent)
		p.children[bitOf(name, p.bit)] = fork
	}
}

// placeFor returns the node beside which a new name belongs, and the first bit in which the two differ. It may begin at any node.
func (l *ledger) placeFor(name []byte, from link) (sibling link, bit int32) {
	for {
		sibling = l.descend(from, name, math.MaxInt32)
		other, i := l.names.of(l.at(sibling).name), 0
		for i < min(len(name), len(other)) && name[i] == other[i] {
			i++
		}
		bit = int32((i+1)*bitsPerByte - bits.Len(symbol(name, i)^symbol(other, i)))
		for from = l.at(sibling).parent; from != 0 && l.at(from).bit > bit; {
			sibling, from = from, l.at(from).parent
		}
		// If a fork divides names by that very bit, those on its other side are nearer.
		if from == 0 || l.at(from).bit < bit {
			return sibling, bit
		}
	}
}

// remove takes a topic out, if it has been entered. It is for one whose prefix is forgotten.
func (l *ledger) remove(ref flat.Ref) {
	if _, entered := l.topic(ref); !entered {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	leaf := *l.leaves.At(ref)
	*l.leaves.Edit(ref), l.entered = node{}, l.entered-1
	if leaf.parent == 0 {
		l.root = 0
		return
	}
	// Its sibling takes the place of their fork.
	fork := *l.at(leaf.parent)
	sibling := fork.children[0] ^ fork.children[1] ^ (link(ref) | leafLink)
	l.forks.Free(flat.Ref(leaf.parent))
	l.edit(sibling).parent = fork.parent
	if fork.parent == 0 {
		l.root = sibling
		return
	}
	above := l.edit(fork.parent)
	above.children[slices.Index(above.children[:], leaf.parent)] = sibling
	for to := fork.parent; to != 0; {
		n := l.edit(to)
		if n.name == leaf.name {
			n.name = l.at(sibling).name
		}
		n.extent, to = l.at(n.children[0]).join(l.at(n.children[1]).extent), n.parent
	}
}

// passed records the end of a pass of the sweep.
func (l *ledger) passed(bound wire.Commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.swept = bound
}

func (l *ledger) setCut(cut wire.Commit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = cut
}

// prefix returns the extent of a prefix. Any record that oldest and newest miss
// is after swept. The caller holds l.mu, or is the goroutine that applies.
func (l *ledger) prefix(prefix []byte) extent {
	e := noRecords
	if to := l.beneath(prefix); to != 0 {
		e = l.at(to).extent
	}
	return l.forgotten.widen(e, prefix)
}

// Released implements logread.Ledger.
func (l *ledger) Released(topic []byte) wire.Commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	if to := l.descend(l.root, topic, math.MaxInt32); to != 0 && string(l.names.of(l.at(to).name)) == string(topic) {
		n := l.at(to)
		if n.oldest == none {
			return n.released
		}
		return max(n.released, n.oldest-1) // anything older was of a deleted topic that had the same name
	}
	return l.swept
}

// Topics implements logread.Ledger.
func (l *ledger) Topics(prefix []byte, most int) (topics [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for open := []link{l.beneath(prefix)}; len(open) > 0 && open[0] != 0; open = open[1:] {
		switch n := l.at(open[0]); {
		case len(topics)+len(open) > most:
			return nil
		case open[0]&leafLink != 0:
			topics = append(topics, l.names.of(n.name))
		default:
			open = append(open, n.children[:]...)
		}
	}
	return topics
}

func (l *ledger) bytes() int64 {
	if l == nil {
		return 0
	}
	l.await()
	return l.leaves.Bytes() + l.forks.Bytes()
}
