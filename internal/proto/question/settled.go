package question

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The calls for the cluster's date, and for a Settled. An edge serves them under Protocol too.
const (
	TimePath    = "/v1/time"
	SettledPath = "/v1/settled"
)

// Settled tells a reader whether the stretch of time that it wants is complete, and where it may stop.
type Settled struct {
	// Through is a time before which every record has been committed that ever will be.
	Through time.Time `json:"through"`
	// Fell has Answer.Fell for each group.
	Fell []wire.Commit `json:"fell"`
}

// Settled asks the first so many groups about the records that are dated before a time.
func (c *Cluster) Settled(ctx context.Context, before time.Time, groups int) (Settled, error) {
	times, fell := make([]time.Time, groups), make([]wire.Commit, groups)
	asking, ctx := errgroup.WithContext(ctx)
	for group := range groups {
		asking.Go(func() error {
			a, err := c.ask(ctx, group, Question{Before: max(1, wire.Since(before))})
			times[group], fell[group] = a.Settled, a.Fell
			return err
		})
	}
	err := asking.Wait()
	return Settled{slices.MinFunc(times, time.Time.Compare), fell}, err
}
