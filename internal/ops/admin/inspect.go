package admin

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

const parallelQuestions = 8

// InspectEach asks about many names at once, each at the primary of its group if there is
// one, and calls visit for one at a time.
func (gs Groups) InspectEach(ctx context.Context, primaries []*int, names []string, visit func(string, Credential)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelQuestions)
	for _, name := range names {
		own := gs.Of(name)
		primary := primaries[own.Group.Index]
		if primary == nil {
			continue
		}
		group.Go(func() error {
			seen, err := own.InspectAt(ctx, *primary, name)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				visit(name, seen)
			}
			return err
		})
	}
	return group.Wait()
}

// HasRegistered reports whether the cluster remembers any session of the credential.
func (c Credential) HasRegistered() bool {
	return c.Session != nil || len(c.Receipts) > 0 || c.LastEnded != 0 || c.MQTT
}
