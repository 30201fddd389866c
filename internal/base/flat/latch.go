package flat

import "sync"

// A Latch lets one other goroutine look up keys in some containers while their owner goes on editing elements. The owner closes
// the latch before it adds or removes one, and opens it when that is convenient. The other goroutine never waits. The zero Latch is open.
type Latch struct {
	mu     sync.Mutex
	closed bool // only the owner uses it
}

// Close waits for the other goroutine to leave, and keeps it out. It does nothing to a closed or nil Latch.
func (l *Latch) Close() {
	if l != nil && !l.closed {
		l.mu.Lock()
		l.closed = true
	}
}

// Open undoes Close, if that was called.
func (l *Latch) Open() {
	if l.closed {
		l.closed = false
		l.mu.Unlock()
	}
}

// Enter is for the other goroutine. If it reports true, Leave must follow soon.
func (l *Latch) Enter() bool { return l.mu.TryLock() }

// Leave ends what Enter began.
func (l *Latch) Leave() { l.mu.Unlock() }

// Scout sets each of refs to the element that the same one of hashes probably gives, or 0, and asks for the memory of those
// elements. It is for the goroutine that has entered l.Latch. The owner must check the results, as FindLikely does.
func (l *LRU[T]) Scout(refs []Ref, hashes []uint64) {
	l.index.Fetch(hashes)
	for i, hash := range hashes {
		refs[i] = l.index.Guess(hash)
	}
	for _, r := range refs[:len(hashes)] {
		if r != 0 {
			Fetch(l.elements.At(r))
		}
	}
}
