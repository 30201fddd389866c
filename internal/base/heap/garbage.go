package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxGarbage is how far the heap may grow between collections, unless more than that holds
	// pointers. Those are what a collection costs, so it then waits for as much garbage.
	maxGarbage = 128 << 20
	// steps is how finely the collector's setting follows the live heap. The lowest step lets a
	// very large heap grow by that share, so that collecting stays in proportion to allocating.
	steps = 16
)

// LimitGarbage makes the collector run once the heap has grown by maxGarbage, if that is sooner
// than usual. Left alone it lets the heap double, so that every table and full queue costs twice
// its size. A GOGC other than 100 scales the allowance. Call it once, at start-up.
func LimitGarbage() {
	if usual := debug.SetGCPercent(-1); usual >= 0 {
		debug.SetGCPercent(usual)
		pace(usual, usual)
	}
}

// pace runs again after each collection.
func pace(usual, current int) {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(sizes)
	live, scanned := sizes[0].Value.Uint64(), sizes[1].Value.Uint64()
	step := min(max(steps*max(maxGarbage, scanned)/(live+1), 1), steps)
	percent := usual * int(step) / steps
	if percent != current { // a change stops the world
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), func(percent int) { pace(usual, percent) }, percent)
}
