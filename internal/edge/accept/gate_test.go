package accept

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// queueAt has so many wait at a gate, in order, and returns the order in which they pass.
func queueAt(g *gate, count int) (passed *[]int) {
	passed = new([]int)
	for i := range count {
		go func() {
			if g.enter() {
				g.pace()
				*passed = append(*passed, i)
				g.leave()
			}
		}()
		synctest.Wait()
	}
	return passed
}

func TestFewHandshakesBeginWhileTheEdgeIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var behind atomic.Bool
		behind.Store(true)
		passed := queueAt(&gate{behind: behind.Load, interval: 100 * time.Millisecond}, 100)
		time.Sleep(450 * time.Millisecond)
		if synctest.Wait(); !slices.Equal(*passed, []int{0, 1, 2, 3, 4}) {
			t.Errorf("%v began", *passed)
		}
		behind.Store(false)
		time.Sleep(time.Millisecond)
		if synctest.Wait(); len(*passed) != 100 || !slices.IsSorted(*passed) {
			t.Errorf("once it had caught up, %v had begun", *passed)
		}
	})
}

func TestALongQueueOfHandshakesIsServedNewestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{behind: func() bool { return false }}
		g.enter()
		passed := queueAt(g, 8)
		if g.shed() {
			t.Error("one was turned away before it had waited")
		}
		if time.Sleep(longWait); !g.shed() {
			t.Error("none gave up its place")
		}
		g.leave()
		if synctest.Wait(); !slices.Equal(*passed, []int{7, 6, 5, 1, 4, 3, 2}) {
			t.Errorf("the order was %v", *passed)
		}
	})
}
