package groups

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Confirm sends a barrier through every group, and reports whether all have passed in time.
// The edge then knows of every split that these groups had made before the call.
func (s Set) Confirm(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking sync.WaitGroup
	var failed atomic.Bool
	for _, g := range s {
		asking.Go(func() {
			if !ask(ctx, g, &wire.Command{Kind: wire.KindBarrier}, func(a *wire.Answer) bool { return a.Result != wire.RetryLater }) {
				failed.Store(true)
			}
		})
	}
	asking.Wait()
	return !failed.Load()
}
