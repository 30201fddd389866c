// Package crew runs one job on several goroutines, many thousands of times a second.
package crew

import (
	"runtime"
	"sync/atomic"
)

// spins is how often a worker looks for the next job before it sleeps: about a millisecond's worth.
const spins = 2_000_000

// A Crew is some workers that stay awake between jobs that follow closely. They never end.
type Crew struct {
	job     func(worker int)
	round   atomic.Uint64
	_       [64]byte
	working atomic.Int32
	wake    []chan struct{}
}

// New starts workers that are numbered from 1.
func New(workers int) *Crew {
	c := new(Crew)
	for i := range workers {
		wake := make(chan struct{}, 1)
		c.wake = append(c.wake, wake)
		go func() {
			for done := uint64(0); ; done++ {
				for spun := 0; c.round.Load() == done; spun++ {
					if spun > spins {
						<-wake
					}
				}
				c.job(i + 1)
				c.working.Add(-1)
			}
		}()
	}
	return c
}

// Start gives all the workers a job. Wait must follow.
func (c *Crew) Start(job func(worker int)) {
	c.job = job
	c.working.Store(int32(len(c.wake)))
	c.round.Add(1)
	for _, wake := range c.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// Wait returns once they have done it.
func (c *Crew) Wait() {
	for spun := 0; c.working.Load() > 0; spun++ {
		if spun > spins {
			runtime.Gosched()
		}
	}
}
