package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// maxGarbage is how far the heap may grow between collections, unless more than that holds
	// pointers. Those are what a collection costs, so it then waits for as much garbage.
	maxGarbage = 128 << 20
	// steps is how finely the collector's setting follows the live heap. The lowest step lets a
	// very large heap grow by that share, so that collecting stays in proportion to allocating.
	steps = 32
	// maxTimesLive bounds the growth of a small heap.
	maxTimesLive = 8
	// A heap that is full of pointers and filling fast may grow by busySeconds of garbage, up to maxTimesScanned
	// its pointers. An edge with 400,000 listeners otherwise spends a third of its time collecting.
	busySeconds, maxTimesScanned = 4, 4
)

// LimitGarbage makes the collector run once the heap has grown by maxGarbage, if that is sooner
// than usual. Left alone it lets the heap double, so that every table and full queue costs twice
// its size. A small heap that is filling fast may grow by a second's garbage, up to the same limit,
// since each collection delays the writes that meet it. A GOGC other than 100 scales the
// allowance. Call it once, at start-up.
func LimitGarbage() {
	if usual := debug.SetGCPercent(-1); usual >= 0 {
		debug.SetGCPercent(usual)
		pace(usual, collection{percent: usual})
	}
}

// A collection is what pace noted after one.
type collection struct {
	percent   int
	ended     time.Time
	allocated uint64 // since the process began
}

// pace runs again after each collection.
func pace(usual int, last collection) {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sizes)
	this := collection{ended: time.Now(), allocated: sizes[2].Value.Uint64()}
	rate := float64(this.allocated-last.allocated) / max(this.ended.Sub(last.ended), time.Millisecond).Seconds()
	this.percent = usual * allowance(sizes[0].Value.Uint64(), sizes[1].Value.Uint64(), uint64(rate)) / steps
	if this.percent != last.percent { // a change stops the world
		debug.SetGCPercent(this.percent)
	}
	runtime.AddCleanup(new(*byte), func(this collection) { pace(usual, this) }, this)
}

// allowance returns how far the heap may grow, in steps of its live size. rate is
// the bytes allocated in a second.
func allowance(live, scanned, rate uint64) int {
	live++
	if busy := min(busySeconds*rate, maxTimesScanned*scanned); busy > max(maxGarbage, scanned) && scanned > maxGarbage/2 {
		return int(max(steps*busy/live, 1))
	}
	if times := min(rate, maxGarbage) / live; times > 1 {
		return steps * int(min(times, maxTimesLive))
	}
	return int(min(max(steps*max(maxGarbage, scanned)/live, 1), steps))
}
