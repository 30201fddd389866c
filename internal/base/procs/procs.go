//go:build unix

// Package procs has a server use only a few of Go's processors while those keep up.
//
// While a processor is idle, Go wakes a thread for it whenever one goroutine hands work to another. At a light
// load those wake-ups cost more than the work. See journal/few-processors.md.
package procs

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/steady"
)

const (
	// sampleEvery is how often the load is measured.
	sampleEvery = 50 * time.Millisecond
	// The load is judged over each judgeEvery, which is longer than a small heap takes to collect.
	judgeEvery = 5 * sampleEvery
	// Few processors are too few if they are in use for over fullShare of the time, or a sample is over lateAfter late.
	fullShare = 0.85
	lateAfter = 15 * time.Millisecond
	// They are tried when the load would take at most trialShare of them. It then falls by about a third.
	trialShare = 1.1
	// A trial has failed if it ends within trialTime. The next then waits twice as long as the last, up to longestPause.
	trialTime    = 2 * time.Second
	longestPause = 16 * time.Second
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

// Follow sets GOMAXPROCS to few whenever those keep up, and otherwise to its present value, until ctx ends.
// A process runs it at most once at a time.
func Follow(ctx context.Context, few int) {
	all := Most()
	if few >= all {
		return
	}
	most.Store(int32(all))
	defer runtime.GOMAXPROCS(all)
	timer := time.NewTimer(0)
	defer timer.Stop()
	g := governor{few: float64(few), judged: reading{spent: processorTime()}}
	for watch := steady.NewStopwatch(); ; {
		wait, wasFew := steady.UntilNext(sampleEvery), g.isFew
		due := watch.Elapsed() + wait
		timer.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-raised:
			g.raise(watch.Elapsed())
		case <-timer.C:
			now := watch.Elapsed()
			g.sample(now, now-due, processorTime)
		}
		// A change stops the world, after any collection that is under way.
		if g.isFew && !wasFew {
			runtime.GOMAXPROCS(few)
		} else if wasFew && !g.isFew {
			runtime.GOMAXPROCS(all)
		}
	}
}

// A governor decides whether there are few processors, or all.
type governor struct {
	few    float64
	isFew  bool
	judged reading

	triedAt time.Duration // when they last became few
	shortAt time.Duration // when work last had to wait
	pause   time.Duration // from then until the next trial, beyond judgeEvery
}

// A reading is the processor time that had been spent by some time.
type reading struct{ at, spent time.Duration }

func (g *governor) raise(now time.Duration) {
	switch {
	case !g.isFew:
	case now-g.triedAt < trialTime:
		g.pause = min(max(2*g.pause, judgeEvery), longestPause)
	default:
		g.pause = 0
	}
	g.isFew, g.shortAt = false, now
}

// sample is told how long it has waited to run.
func (g *governor) sample(now, late time.Duration, spent func() time.Duration) {
	if late > lateAfter {
		g.raise(now)
	}
	before := g.judged
	if now-before.at < judgeEvery-sampleEvery/2 {
		return
	}
	g.judged = reading{now, spent()}
	switch share := float64(g.judged.spent-before.spent) / float64(now-before.at) / g.few; {
	case g.isFew && share > fullShare:
		g.raise(now)
	case !g.isFew && share <= trialShare && now-g.shortAt >= judgeEvery+g.pause:
		g.isFew, g.triedAt = true, now
	}
}
