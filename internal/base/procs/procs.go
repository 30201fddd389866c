//go:build unix

// Package procs has a server use only a few of Go's processors while those keep up.
//
// While a processor is idle, Go wakes a thread for it whenever one goroutine hands work to another. At a light
// load those wake-ups cost more than the work. See journal/few-processors.md.
package procs

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/steady"
)

const (
	// sampleEvery is how often the load is measured.
	sampleEvery = 50 * time.Millisecond
	// Few processors are too few if they are in use for over fullShare of so many samples. That is longer than a small heap takes to collect.
	fullShare, samples = 0.85, 5
	// So they are if they have no rest in two samples, or if two in a row have waited over lateAfter to run.
	restlessShare = 0.97
	lateAfter     = 15 * time.Millisecond
	// They are tried when the load would take at most trialShare of them. It then falls by about a third.
	trialShare = 1.1
	// A trial has failed if it ends within trialTime. The pause before the next is then twice the last, and otherwise leastPause.
	trialTime                = 2 * time.Second
	leastPause, longestPause = samples * sampleEvery, 16 * time.Second
	// The count cannot change during a collection. So each of few processors has at most so much to scan, which takes a fraction of a second.
	maxScanned = 256 << 20
)

var (
	most    atomic.Int32 // 0 until Follow has begun
	raised  = make(chan struct{}, 1)
	hurried atomic.Bool
	alone   atomic.Bool
)

// Most returns how many processors the process may come to use. Pools and limits are sized by it.
func Most() int {
	if n := most.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Alone reports whether the process has one processor, because that keeps up.
func Alone() bool { return alone.Load() }

// Raise says that work is waiting for a processor, or is about to. The process soon has all of them, for a while. It never waits.
func Raise() { nowait.Send(raised) }

// Hurry says that some client will ask for more as soon as it has its answer. Any queue for a processor slows such a one.
func Hurry() {
	if !hurried.Load() {
		hurried.Store(true)
	}
}

// A Step is a count of processors that may be enough. A load counts Weight times
// against it, or HurriedWeight times if clients wait for each part of that load.
type Step struct {
	Count                 int
	Weight, HurriedWeight float64
}

// Follow sets GOMAXPROCS to the first step that keeps up, and otherwise to its present value, until ctx ends.
// Beside more than one processor it adds one for each Perch. A process runs it at most once at a time.
func Follow(ctx context.Context, steps ...Step) {
	all := Most()
	var l ladder
	for _, step := range steps {
		if step.Count < all {
			l = append(l, governor{Step: step})
		}
	}
	if len(l) == 0 {
		return
	}
	most.Store(int32(all))
	defer runtime.GOMAXPROCS(all)
	defer startKernelTimers()()
	defer alone.Store(false)
	defer spared.Store(false)
	timer := NewTimer(0)
	defer timer.Stop()
	scanned := []metrics.Sample{{Name: "/gc/scan/total:bytes"}}
	for watch, count := steady.NewStopwatch(), all; ; {
		wait := steady.UntilNext(sampleEvery)
		due := watch.Elapsed() + wait
		timer.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-raised:
			l.raise(watch.Elapsed())
		case <-timer.C:
			runtime.Gosched() // a timer's goroutine goes ahead of the queue
			now := watch.Elapsed()
			metrics.Read(scanned)
			l.sample(reading{at: now, spent: processorTime(), hurried: hurried.Swap(false), late: now-due > lateAfter, scanned: scanned[0].Value.Uint64()})
		}
		wanted, extra := l.count(all), int(perches.Load())
		if wanted == 1 || !canSleep {
			extra = 0
		}
		if wanted+extra != count {
			count = wanted + extra
			alone.Store(count == 1)
			spared.Store(extra > 0)
			runtime.GOMAXPROCS(count) // which stops the world, after any collection that is under way
		}
	}
}

// A ladder has a governor for each step, the smallest first.
type ladder []governor

func (l ladder) raise(now time.Duration) {
	for i := range l {
		l[i].raise(now)
	}
}

func (l ladder) sample(r reading) {
	for i := range l {
		l[i].sample(r)
	}
}

func (l ladder) count(all int) int {
	for i := range l {
		if l[i].isFew {
			return l[i].Count
		}
	}
	return all
}

// A governor decides whether one step's few processors are enough.
type governor struct {
	Step
	isFew    bool
	readings [samples + 1]reading // the newest first

	changedAt time.Duration
	pause     time.Duration // before the next trial
}

// A reading is the processor time that had been spent by some time.
type reading struct {
	at, spent time.Duration
	hurried   bool // since the last
	late      bool
	scanned   uint64 // the bytes that a collection must scan
}

func (g *governor) raise(now time.Duration) {
	if !g.isFew {
		return
	}
	if now-g.changedAt >= trialTime {
		g.pause = 0
	}
	g.isFew, g.changedAt, g.pause = false, now, min(max(2*g.pause, leastPause), longestPause)
}

func (g *governor) sample(r reading) {
	copy(g.readings[1:], g.readings[:])
	g.readings[0] = r
	share, since := g.share(samples), r.at-g.changedAt
	unfit := r.scanned > uint64(g.Count)*maxScanned || r.late && g.readings[1].late
	if r.hurried {
		share *= g.HurriedWeight
	} else {
		share *= g.Weight
	}
	switch {
	case g.isFew: // the samples from before a trial do not count against it
		if unfit || since >= 2*sampleEvery && g.share(2) > restlessShare || since >= samples*sampleEvery && share > fullShare {
			g.raise(r.at)
		}
	case !unfit && share <= trialShare && since >= max(g.pause, leastPause):
		g.isFew, g.changedAt = true, r.at
	}
}

// share returns how much of the few processors the latest samples have taken.
func (g *governor) share(samples int) float64 {
	last, first := g.readings[0], g.readings[samples]
	return float64(last.spent-first.spent) / float64(max(last.at-first.at, 1)) / float64(g.Count)
}
