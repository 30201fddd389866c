package groups

import (
	"context"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Reached sends a barrier through the group. It returns a commit number at or above
// every write that was acknowledged before the call, or 0 if the barrier has not passed.
func (g Group) Reached(ctx context.Context) wire.Commit {
	return ask(ctx, g, &wire.Command{Kind: wire.KindBarrier}, func(a *wire.Answer) wire.Commit {
		if a.Result != wire.OK {
			return 0
		}
		return a.Commit
	})
}
