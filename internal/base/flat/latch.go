package flat

import (
	"runtime"
	"sync/atomic"
)

// A Latch lets other goroutines look up keys in some containers while their owner goes on editing elements. The owner closes
// the latch before it adds or removes one, and opens it when that is convenient. The zero Latch is open.
//
// Each side waits for the other only for microseconds, which is less than it would take to wake it. So neither sleeps.
type Latch struct {
	state  atomic.Int32
	inside atomic.Int32 // how many others have entered

	// Only the owner uses these.
	closed bool
	wanted bool // Close has been called since the last Pause
	streak int  // for how many calls of Pause that has been so
}

// The states of a Latch.
const (
	open int32 = iota
	closedBriefly
	closedForLong
)

const (
	// After longStreak stretches of work that each needed the latch, waiting for the others costs the owner more than they save it.
	longStreak = 4
	// patience is how often another goroutine looks at a latch that is closed briefly: for some tens of microseconds.
	patience = 300
)

// Close waits for the other goroutines to leave, and keeps them out. It does nothing to a nil Latch.
func (l *Latch) Close() {
	if l == nil {
		return
	}
	if l.wanted = true; !l.closed {
		l.closed = true
		for l.state.Store(closedBriefly); l.inside.Load() > 0; {
			runtime.Gosched()
		}
	}
}

// Pause marks the end of a short stretch of the owner's work. It opens the latch, unless stretch after stretch has needed it.
func (l *Latch) Pause() {
	if l.streak++; !l.wanted {
		l.streak = 0
	}
	if l.wanted = false; l.streak < longStreak {
		l.Open()
	} else if l.closed {
		l.state.Store(closedForLong)
	}
}

// Open undoes Close, if that was called.
func (l *Latch) Open() {
	if l.closed {
		l.closed = false
		l.state.Store(open)
	}
}

// Enter is for the other goroutines. If it reports true, Leave must follow soon.
func (l *Latch) Enter() bool {
	for range patience {
		switch l.state.Load() {
		case closedForLong:
			return false
		case open:
			if l.inside.Add(1); l.state.Load() == open {
				return true
			}
			l.Leave()
		}
		runtime.Gosched()
	}
	return false
}

// Leave ends what Enter began.
func (l *Latch) Leave() { l.inside.Add(-1) }

// Scout sets each of refs to the element that the same one of hashes probably gives, or 0. It is for
// a goroutine that has entered l.Latch. The owner must check the results, as FindLikely does.
func (l *LRU[T]) Scout(refs []Ref, hashes []uint64) {
	l.index.Fetch(hashes)
	for i, hash := range hashes {
		refs[i] = l.index.Guess(hash)
	}
}
