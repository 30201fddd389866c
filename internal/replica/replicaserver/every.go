package replicaserver

import (
	"context"
	"time"
)

// Periodic work runs at multiples of its period since the process began. The periods are multiples
// of the tick's, so one wake-up serves them all. Waking costs an idle replica more than the work does.
var periodsFrom = time.Now()

func untilNext(period time.Duration) time.Duration { return period - time.Since(periodsFrom)%period }

func every(ctx context.Context, period time.Duration, do func()) {
	timer := time.NewTimer(untilNext(period))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(untilNext(period))
			do()
		}
	}
}
