package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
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
	// A cleanup tells of a collection only once sweeping has ended, and not while the processor that swept it is out of
	// use. A small heap's percentage must not stay in force as the heap grows, so the count is also read in each recheckEvery.
	recheckEvery = time.Second
)

// LimitGarbage makes the collector run once the heap has grown by maxGarbage, if that is sooner
// than usual. Left alone it lets the heap double, so that every table and full queue costs twice
// its size. A small heap that is filling fast may grow by a second's garbage, up to the same limit,
// since each collection delays the writes that meet it. A GOGC other than 100 scales the
// allowance. Call it once, at start-up.
func LimitGarbage() {
	if usual := debug.SetGCPercent(-1); usual >= 0 {
		debug.SetGCPercent(usual)
		p := &pacer{usual: usual, last: collection{percent: usual}}
		p.follow()
		go func() {
			for {
				time.Sleep(steady.UntilNext(recheckEvery))
				p.pace()
			}
		}()
	}
}

// A pacer sets the collector's percentage after each collection.
type pacer struct {
	usual int

	mu   sync.Mutex
	last collection
}

// A collection is what pace noted after one.
type collection struct {
	number    uint64
	percent   int
	ended     time.Time
	allocated uint64 // since the process began
}

// follow paces now, and again after most collections.
func (p *pacer) follow() {
	p.pace()
	runtime.AddCleanup(new(*byte), (*pacer).follow, p)
}

// pace does nothing unless there has been a collection since its last call.
func (p *pacer) pace() {
	p.mu.Lock()
	defer p.mu.Unlock()
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	if metrics.Read(cycles); cycles[0].Value.Uint64() == p.last.number && !p.last.ended.IsZero() {
		return
	}
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sizes)
	this := collection{number: cycles[0].Value.Uint64(), ended: time.Now(), allocated: sizes[2].Value.Uint64()}
	rate := float64(this.allocated-p.last.allocated) / max(this.ended.Sub(p.last.ended), time.Millisecond).Seconds()
	this.percent = p.usual * allowance(sizes[0].Value.Uint64(), sizes[1].Value.Uint64(), uint64(rate)) / steps
	if this.percent != p.last.percent { // a change stops the world
		debug.SetGCPercent(this.percent)
	}
	p.last = this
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
