package accept

import (
	"fmt"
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
			if g.enter(fmt.Sprint("device ", i), true) {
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
		g.enter("first", true)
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

func TestANewcomerPassesDevicesThatDialAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{behind: func() bool { return true }, interval: 10 * time.Millisecond}
		var looped atomic.Int64
		dial := func(device string) {
			if g.enter(device, false) {
				g.pace()
				looped.Add(1)
				g.leave()
			}
		}
		// 100 devices dial four times as often as the gate lets anybody through.
		var longest time.Duration
		for i := range 4000 {
			go dial(fmt.Sprint("faulty ", i%100))
			if i >= 1000 && i%10 == 0 {
				go func() {
					began := time.Now()
					if g.enter(fmt.Sprint("new ", i), true) {
						g.pace()
						longest = max(longest, time.Since(began))
						g.leave()
					}
				}()
			}
			time.Sleep(2500 * time.Microsecond)
		}
		if served := looped.Load(); served < 600 {
			t.Errorf("only %d of the faulty devices' dials got through, and there was room for 700", served)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if longest > 100*time.Millisecond {
			t.Errorf("a newcomer waited %v", longest)
		}
	})
}

func TestADeviceThatHasStoppedDiallingIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c callers
		for range 1000 {
			c.rank("faulty")
		}
		if rank := c.rank("faulty"); rank != ranks-1 || c.rank("other") != 0 {
			t.Errorf("its rank is %d", rank)
		}
		time.Sleep(2 * countFor)
		if rank := c.rank("faulty"); rank != 0 {
			t.Errorf("its rank is still %d", rank)
		}
	})
}

func TestOnlyADeviceThatHasDialledBeforeAndObeysIsTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{behind: func() bool { return false }}
		g.enter("known", true)
		var passed, refused atomic.Int64
		for _, c := range []struct {
			device string
			obeys  bool
		}{{"known", true}, {"known", false}, {"new", true}} {
			go func() {
				if !g.enter(c.device, c.obeys) {
					refused.Add(1)
					return
				}
				passed.Add(1)
				g.leave()
			}()
		}
		time.Sleep(2 * longWait)
		g.leave()
		synctest.Wait()
		if passed.Load() != 2 || refused.Load() != 1 || g.held {
			t.Errorf("%d passed and %d were turned away; the gate is held: %v", passed.Load(), refused.Load(), g.held)
		}
	})
}
