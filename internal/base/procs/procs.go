//go:build unix

// Package procs has a server use only as many of Go's processors as its load needs.
//
// While a processor is idle, Go wakes a thread for it whenever one goroutine hands work to another. At a light
// load those wake-ups cost more than the work. See journal/few-processors.md.
package procs

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/steady"
)

const (
	// sampleEvery is how often the load is measured.
	sampleEvery = 50 * time.Millisecond
	// The process is short of processors if it has used over fullShare of them, or a sample is over lateAfter late.
	fullShare = 0.9
	lateAfter = 15 * time.Millisecond
	// It gives processors up after calmFor without a shortage.
	calmFor = 500 * time.Millisecond
	// One processor serves a load of up to aloneUpTo cores. A greater load gets headroom times as many as it uses.
	aloneUpTo = 0.65
	headroom  = 2
)

var (
	most   atomic.Int32 // 0 unless Follow runs
	raised = make(chan struct{}, 1)
)

// Most returns how many processors the process may come to use. Pools and limits are sized by it.
func Most() int {
	if n := most.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Raise says that work is waiting for a processor, or is about to. The process soon has all of them. It never waits.
func Raise() { nowait.Send(raised) }

// Follow keeps GOMAXPROCS between least and its present value, until ctx ends. A process runs it at most once at a time.
func Follow(ctx context.Context, least int) {
	g := governor{least: least, most: Most(), count: Most()}
	most.Store(int32(g.most))
	defer runtime.GOMAXPROCS(g.most)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for watch, spent := steady.NewStopwatch(), processorTime(); ; {
		wait := steady.UntilNext(sampleEvery)
		due := watch.Elapsed() + wait
		timer.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-raised:
			g.raise()
		case <-timer.C:
			now := watch.Elapsed()
			g.sample(now, processorTime()-spent, now-due)
		}
		if g.count != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(g.count) // which stops the world, after any collection that is under way
		}
	}
}

// A governor decides how many processors there are.
type governor struct {
	least, most, count int

	last, calm reading // the latest sample, and the one since which there has been no shortage
}

// A reading is the processor time that had been spent by some time.
type reading struct{ at, spent time.Duration }

// loadSince returns how many cores were in use, on average.
func (r reading) loadSince(earlier reading) float64 {
	return float64(r.spent-earlier.spent) / float64(max(r.at-earlier.at, sampleEvery))
}

func (g *governor) raise() { g.count, g.calm = g.most, g.last }

// sample takes the processor time so far, and for how long this call has waited to run.
func (g *governor) sample(now, spent, late time.Duration) {
	before := g.last
	g.last = reading{now, spent}
	switch {
	case late > lateAfter || g.last.loadSince(before) > fullShare*float64(g.count):
		g.raise()
	case now-g.calm.at >= calmFor:
		g.count, g.calm = min(max(needed(g.last.loadSince(g.calm)), g.least), g.most), g.last
	}
}

func needed(load float64) int {
	if load <= aloneUpTo {
		return 1
	}
	return int(math.Ceil(load * headroom))
}
