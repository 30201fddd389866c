package flat

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestALatchOpensAtAPauseUnlessEveryStretchNeedsIt(t *testing.T) {
	var l Latch
	enters := func() bool {
		entered := l.Enter()
		if entered {
			l.Leave()
		}
		return entered
	}
	for stretch := 1; stretch <= 2*longStreak; stretch++ {
		if l.Close(); enters() {
			t.Fatalf("it was entered while closed, in stretch %d", stretch)
		}
		if l.Pause(); enters() != (stretch < longStreak) {
			t.Fatalf("after %d stretches that closed it, entering gives %t", stretch, enters())
		}
	}
	if l.Pause(); !enters() {
		t.Error("it stays closed after a stretch that did not need it")
	}
}

func TestScoutsSeeOnlyWholeIndexesWhileKeysAreAdded(t *testing.T) {
	l := LRU[int]{Latch: new(Latch)}
	key := func(i int) *Key { return &Key{byte(i), byte(i >> 8)} }
	var added atomic.Int32
	var scouts sync.WaitGroup
	const n = 20_000
	for range 2 {
		scouts.Go(func() {
			for last := 0; last < n; {
				if last = int(added.Load()); last == 0 || !l.Latch.Enter() {
					continue
				}
				var found [1]Ref
				l.Scout(found[:], []uint64{Hash(key(last))})
				if l.Latch.Leave(); found[0] != Ref(last) {
					t.Errorf("key %d was found at %d", last, found[0])
					return
				}
			}
		})
	}
	for i := 1; i <= n; i++ {
		l.Add(key(i))
		added.Store(int32(i))
		l.Latch.Pause()
		l.Latch.Pause()
	}
	scouts.Wait()
}
