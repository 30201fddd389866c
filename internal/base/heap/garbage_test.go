package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestGarbageFollowsTheLiveHeap(t *testing.T) {
	debug.SetGCPercent(100)
	LimitGarbage()
	t.Run("as usual", followLiveHeap)
	t.Run("while no cleanup runs", func(t *testing.T) {
		ended := make(chan struct{})
		defer close(ended)
		for range 2 * runtime.GOMAXPROCS(0) { // more than there are goroutines to run them
			runtime.AddCleanup(new(*byte), func(ended chan struct{}) { <-ended }, ended)
			runtime.GC()
		}
		followLiveHeap(t)
	})
}

func followLiveHeap(t *testing.T) {
	// The buffers are never touched, so they take no memory.
	for _, c := range []struct{ live, least, most uint64 }{
		{600 << 20, 100 << 20, 129 << 20}, {64 << 20, 64 << 20, 70 << 20}, {6 << 30, 180 << 20, 200 << 20},
	} {
		held := make([]byte, c.live)
		heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
		var garbage uint64
		for deadline := time.Now().Add(time.Minute); garbage < c.least || garbage > c.most; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with %d MiB live, the heap may grow by %d MiB", c.live>>20, garbage>>20)
			}
			runtime.GC()
			metrics.Read(heap)
			garbage = heap[0].Value.Uint64() - heap[1].Value.Uint64()
		}
		runtime.KeepAlive(held)
	}
}

func TestOnlyABusyProcessLetsASmallHeapMoreThanDouble(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ live, rate, garbage uint64 }{{40, 10, 40}, {40, 100, 80}, {40, 1000, 120}, {100, 1000, 100}, {1, 1000, 8}} {
		if got := c.live * uint64(allowance(c.live*mib, 0, c.rate*mib)) / steps; got != c.garbage {
			t.Errorf("%d MiB live and %d a second allow %d MiB of garbage, want %d", c.live, c.rate, got, c.garbage)
		}
	}
}

func TestOnlyABusyProcessLetsAHeapOfPointersMoreThanDouble(t *testing.T) {
	const mib, live = 1 << 20, 256
	for _, c := range []struct{ scanned, rate, garbage uint64 }{{256, 10, 256}, {256, 128, 512}, {256, 1000, 1024}, {32, 1000, 128}} {
		if got := live * uint64(allowance(live*mib-1, c.scanned*mib, c.rate*mib)) / steps; got != c.garbage {
			t.Errorf("%d MiB of pointers and %d a second allow %d MiB of garbage, want %d", c.scanned, c.rate, got, c.garbage)
		}
	}
}
