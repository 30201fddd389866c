package replicaserver

import (
	"context"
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

// tick moves the node's timers, as often as the node asks.
func (s *server) tick(ctx context.Context) {
	period := replica.TickInterval
	timer := procs.NewTimer(steady.UntilNext(period))
	defer timer.Stop()
	event := func() {
		s.node.Tick()
		s.copies.tick()
		if period = s.node.TickPeriod(); s.node.Leads() {
			procs.Hurry()
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			s.enter(event)
			timer.Reset(steady.UntilNext(period))
		}
	}
}
