package replicaserver

import (
	"context"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/procs"
	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/replica"
)

// every runs work at multiples of its period since the process began. The periods are multiples
// of the tick's, so one wake-up serves them all. Waking costs an idle replica more than the work does.
func every(ctx context.Context, period time.Duration, do func()) {
	timer := procs.NewTimer(steady.UntilNext(period))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(steady.UntilNext(period))
			do()
		}
	}
}

// A ticker times the node's ticks.
type ticker struct {
	timer  *procs.Timer // guarded by the node's lock
	period atomic.Int64 // as it was last set
}

// tick moves the node's timers, as often as the node asks.
func (s *server) tick(ctx context.Context) {
	t := &s.ticker
	s.enter(func() { t.timer = procs.NewTimer(0) })
	defer t.timer.Stop()
	event := func() {
		s.node.Tick()
		s.copies.tick()
		t.set(s.node.TickPeriod())
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.timer.C:
			s.enter(event)
		}
	}
}

func (t *ticker) set(period time.Duration) {
	t.period.Store(int64(period))
	t.timer.Reset(steady.UntilNext(period))
}

// watch follows each event, which may have ended the node's rest.
func (t *ticker) watch(node *replica.Node) {
	if set := time.Duration(t.period.Load()); set > 2*replica.TickInterval {
		if period := node.TickPeriod(); period < set {
			t.set(period)
		}
	}
}

// untilChore returns the time until a chore's next turn, which is never more frequent than the ticks.
func (t *ticker) untilChore(period time.Duration) time.Duration {
	return steady.UntilNext(max(period, time.Duration(t.period.Load())))
}
