package sim

import (
	"context"
	"io"
	"runtime"
	"sync"
)

// A Summary adds up many runs.
type Summary struct {
	Seeds, Steps int
	Paths        map[string]int
	Failures     []Failure
}

// A Failure is a seed that broke a promise.
type Failure struct {
	Seed uint64
	Err  error
}

// Sweep runs consecutive seeds on every core, until maxFailures have failed.
func Sweep(run func(seed uint64, trace io.Writer) Result, first uint64, seeds, maxFailures int) Summary {
	return SweepUntil(context.Background(), run, first, seeds, maxFailures)
}

// SweepUntil is Sweep, but starts no seed once ctx is done. Those that have begun finish, so the seeds that ran are consecutive.
func SweepUntil(ctx context.Context, run func(seed uint64, trace io.Writer) Result, first uint64, seeds, maxFailures int) Summary {
	sum := Summary{Paths: map[string]int{}}
	var mu sync.Mutex
	var wg sync.WaitGroup
	next := first
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for next < first+uint64(seeds) && len(sum.Failures) < maxFailures && ctx.Err() == nil {
				seed := next
				next++
				mu.Unlock()
				result := run(seed, nil)
				mu.Lock()
				sum.Seeds++
				sum.Steps += result.Steps
				for path, n := range result.Paths {
					sum.Paths[path] += n
				}
				if result.Err != nil {
					sum.Failures = append(sum.Failures, Failure{seed, result.Err})
				}
			}
		})
	}
	wg.Wait()
	return sum
}
