package topiclog

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
)

// Entering ten million topics one by one takes half a minute, since each goes down the tree from its root.
// A crit-bit tree has only one shape for its names. So a ledger that is loaded gets it by dividing all of them, bit by bit.

// A sortKey stands for a topic while the tree is being built.
type sortKey struct {
	high, low uint32 // keySymbols of its name, and a bit of 0. One word would pad the struct to 16 bytes
	topic     flat.Ref
}

func (k *sortKey) symbols() uint64 { return uint64(k.high)<<32 | uint64(k.low) }

const (
	keySymbols = 64 / bitsPerByte
	// A part of the tree with at least goroutineTopics is built on a goroutine of its own.
	goroutineTopics = 1 << 16
	// The leaves of a part with at most fetchedTopics are asked for together.
	fetchedTopics = 64
)

// build makes the tree over leaves that have been loaded, each with any name but 0. No two topics may have the same name.
func (l *ledger) build(topics *topics) {
	l.names = topics.names
	keys := make([]sortKey, 0, l.leaves.Last())
	for ref := flat.Ref(1); ref <= l.leaves.Last(); ref++ {
		if n, t := l.leaves.Edit(ref), topics.pool.At(ref); n.name != 0 && t.name != 0 {
			n.name, n.newest, keys = t.name, t.last, append(keys, sortKey{topic: ref})
		} else {
			*n = node{}
		}
	}
	if l.entered = len(keys); len(keys) > 0 {
		l.forks.Extend(flat.Ref(len(keys) - 1))
		l.root = l.buildPart(keys, -keySymbols, 1, len(keys)+fetchedTopics)
	}
}

// buildPart returns the top of the tree over some topics, which are a part of so many. Their names agree before a byte,
// at which their keys begin. It uses one fork less than there are topics, from firstFork on.
func (l *ledger) buildPart(keys []sortKey, start int, firstFork link, partOf int) link {
	if len(keys) == 1 {
		return link(keys[0].topic) | leafLink
	}
	if len(keys) <= fetchedTopics && partOf > fetchedTopics {
		for i := range keys {
			flat.Fetch(l.leaves.At(keys[i].topic))
		}
	}
	differ := differingBits(keys)
	for ; differ == 0; differ = differingBits(keys) {
		if start += keySymbols; start > math.MaxUint8 {
			panic("topiclog: two topics have the same name")
		}
		l.fillKeys(keys, start)
	}
	bit := bits.LeadingZeros64(differ)
	zeros := partition(keys, 63-bit)
	fork := firstFork + link(zeros-1)
	n := l.edit(fork)
	if min(zeros, len(keys)-zeros) < goroutineTopics {
		n.children = [2]link{l.buildPart(keys[:zeros], start, firstFork, len(keys)), l.buildPart(keys[zeros:], start, fork+1, len(keys))}
	} else {
		l.buildBoth(n, keys, zeros, start, firstFork)
	}
	left, right := l.edit(n.children[0]), l.edit(n.children[1])
	n.extent, n.name, n.bit, left.parent, right.parent = left.join(right.extent), left.name, int32(start*bitsPerByte+bit), fork, fork
	return fork
}

func (l *ledger) buildBoth(n *node, keys []sortKey, zeros, start int, firstFork link) {
	var left sync.WaitGroup
	left.Go(func() { n.children[0] = l.buildPart(keys[:zeros], start, firstFork, len(keys)) })
	n.children[1] = l.buildPart(keys[zeros:], start, firstFork+link(zeros), len(keys))
	left.Wait()
}

func differingBits(keys []sortKey) (differ uint64) {
	first := keys[0].symbols()
	for i := range keys {
		differ |= keys[i].symbols() ^ first
	}
	return differ
}

// fillKeys gives each key the symbols of its topic's name from a byte on.
func (l *ledger) fillKeys(keys []sortKey, start int) {
	if len(keys) < goroutineTopics {
		l.fillSomeKeys(keys, start)
	} else {
		inParts(len(keys), func(from, to int) { l.fillSomeKeys(keys[from:to], start) })
	}
}

func (l *ledger) fillSomeKeys(keys []sortKey, start int) {
	for batch := range slices.Chunk(keys, fetchedTopics) {
		for i := range batch {
			flat.Fetch(l.leaves.At(batch[i].topic))
		}
		for i := range batch {
			flat.FetchBytes(l.names.of(l.leaves.At(batch[i].topic).name))
		}
		for i := range batch {
			name, symbols := l.names.of(l.leaves.At(batch[i].topic).name), uint64(0)
			for at := range keySymbols {
				symbols = symbols<<bitsPerByte | uint64(symbol(name, start+at))
			}
			symbols <<= 64 - keySymbols*bitsPerByte
			batch[i].high, batch[i].low = uint32(symbols>>32), uint32(symbols)
		}
	}
}

// partition moves the keys in which a bit is 0 to the front, and returns their number. It has no branch that depends on a key.
func partition(keys []sortKey, shift int) (zeros int) {
	for i, k := range keys {
		keys[i], keys[zeros] = keys[zeros], k
		zeros += int(^k.symbols() >> (shift & 63) & 1)
	}
	return zeros
}

// inParts divides the numbers below count among a few goroutines, if they are many, and waits for those.
func inParts(count int, do func(from, to int)) {
	parts := min(8, count/goroutineTopics)
	if parts < 2 {
		do(0, count)
		return
	}
	var running sync.WaitGroup
	for from, size := 0, count/parts+1; from < count; from += size {
		running.Go(func() { do(from, min(count, from+size)) })
	}
	running.Wait()
}

// together runs some steps of loading that share nothing that they change. It runs them at once if they are about many elements.
func together(elements int, steps ...func()) {
	var running sync.WaitGroup
	for _, step := range steps {
		if elements < goroutineTopics {
			step()
		} else {
			running.Go(step)
		}
	}
	running.Wait()
}
