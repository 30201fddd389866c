package periodic

import (
	"context"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/steady"
)

// A turn that takes longer than quickTurn shows that a group's jobs have work to do.
const quickTurn = time.Millisecond

// A Group runs jobs of one period. While they are quick, one goroutine does them all, which takes one wake-up.
// After a slow turn each runs on its own, for busyFor. That turn holds up the others, so no job may wait for a disk or a peer.
type Group struct {
	period time.Duration
	lead   chan struct{} // is full while one member's goroutine keeps the time

	mu      sync.Mutex
	members []*member // replaced, and never changed
}

type member struct {
	due     chan struct{}
	running sync.Mutex
	do      func() // guarded by running, and nil once the member has left
}

// NewGroup returns a group without jobs.
func NewGroup(period time.Duration) *Group {
	return &Group{period: period, lead: make(chan struct{}, 1)}
}

// Every is like the function [Every]. Calls of do never overlap, and none comes after it has returned.
func (g *Group) Every(ctx context.Context, do func()) {
	m := &member{due: make(chan struct{}, 1), do: do}
	g.mu.Lock()
	g.members = append(slices.Clip(g.members), m)
	g.mu.Unlock()
	defer g.leave(m)

	var leader sync.WaitGroup
	defer leader.Wait()
	for lead := g.lead; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.due:
			m.running.Lock()
			do()
			m.running.Unlock()
		case lead <- struct{}{}:
			lead = nil
			leader.Go(func() { g.keepTime(ctx); <-g.lead })
		}
	}
}

func (g *Group) leave(m *member) {
	g.mu.Lock()
	g.members = slices.DeleteFunc(slices.Clone(g.members), func(other *member) bool { return other == m })
	g.mu.Unlock()
	m.running.Lock()
	defer m.running.Unlock()
	m.do = nil
}

func (g *Group) keepTime(ctx context.Context) {
	watch := steady.NewStopwatch()
	var busyUntil time.Duration
	Every(ctx, g.period, func() {
		g.mu.Lock()
		members := g.members
		g.mu.Unlock()
		began := watch.Elapsed()
		for _, m := range members {
			if began < busyUntil || !m.tryRun() {
				nowait.Send(m.due)
			} else if now := watch.Elapsed(); now-began > quickTurn {
				busyUntil = now + busyFor
			}
		}
	})
}

func (m *member) tryRun() bool {
	if !m.running.TryLock() {
		return false
	}
	defer m.running.Unlock()
	if m.do != nil {
		m.do()
	}
	return true
}
