package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"corvale.example/harrowgate/client"
)

func TestASendThatIsPutOffGivesUpOnlyOnceNothingMoreIsStored(t *testing.T) {
	for progress, lasts := range map[time.Duration]time.Duration{0: 30 * time.Second, time.Minute: 70 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var r controlRoom
			r.ReachWithin = 10 * time.Second
			began := time.Now()
			ctx, cancel := r.whileStoring(t.Context(), 100_000, func(context.Context) (client.CommandStatus, error) {
				return client.CommandStatus{Unsent: 100_000 - int(min(time.Since(began), progress).Seconds())}, nil
			})
			defer cancel()
			if <-ctx.Done(); time.Since(began) != lasts {
				t.Errorf("with progress for %v it lasted %v", progress, time.Since(began))
			}
		})
	}
}
