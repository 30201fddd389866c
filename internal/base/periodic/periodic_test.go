package periodic

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func TestRunKeepsToMultiplesOfEachPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(UntilNext(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), 101*ms)
		defer cancel()
		var turns []time.Duration
		began := time.Now()
		Run(ctx, 5*ms, func() time.Duration {
			turns = append(turns, time.Since(began))
			time.Sleep(13 * ms)
			return 10 * ms
		})
		if want := []time.Duration{5 * ms, 20 * ms, 40 * ms, 60 * ms, 80 * ms, 100 * ms}; !slices.Equal(turns, want) {
			t.Errorf("turns came at %v, and not %v", turns, want)
		}
	})
}

func TestASleepIsNeverShortAndEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := newSleeper(ctx)
	defer s.close()
	for _, d := range []time.Duration{1, ms, 3 * ms, 1, 2 * ms} {
		s.busyUntil = 0
		if began := time.Now(); !s.sleep(d) || time.Since(began) < d {
			t.Errorf("a sleep of %v ended after %v", d, time.Since(began))
		}
	}
	s.busyUntil = 0
	time.AfterFunc(ms, cancel)
	if s.sleep(time.Hour) {
		t.Error("it goes on after its context")
	}
}

func TestAGroupGoesOnWhicheverMemberLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGroup(10 * ms)
		var members sync.WaitGroup
		var turns [3]atomic.Int64
		for i := range turns {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i+1)*time.Second)
			defer cancel()
			members.Go(func() { g.Every(ctx, func() { turns[i].Add(1) }) })
			synctest.Wait()
		}
		members.Wait()
		for i := range turns {
			if got, want := turns[i].Load(), int64(100*(i+1)); got > want || got < want-3 {
				t.Errorf("member %d had %d turns in %d s", i, got, i+1)
			}
		}
	})
}

func TestASlowJobHoldsUpItsGroupOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), busyFor/2)
		defer cancel()
		g := NewGroup(10 * ms)
		var members sync.WaitGroup
		members.Go(func() { g.Every(ctx, func() { time.Sleep(200 * ms) }) })
		synctest.Wait()
		var gaps []time.Duration
		last := time.Now()
		g.Every(ctx, func() { gaps, last = append(gaps, time.Since(last)), time.Now() })
		members.Wait()
		if len(gaps) < 2 || slices.Max(gaps[1:]) > 20*ms {
			t.Errorf("the quick job waited for %v", gaps)
		}
	})
}
