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
	// The buffers are never touched, so they take no memory.
	for _, c := range []struct{ live, least, most uint64 }{
		{600 << 20, 100 << 20, 129 << 20}, {64 << 20, 64 << 20, 70 << 20}, {3 << 30, 180 << 20, 200 << 20},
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
