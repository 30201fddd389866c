package observe

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
)

// stallTime is how long the rover stays with a replica that gives it nothing, or is that far behind.
const stallTime = time.Second

// rove reads the log once, from one backup at a time, since the primary's network is the cluster's scarcest.
func (o *Observer) rove(ctx context.Context) {
	for replica := 0; ctx.Err() == nil; _ = link.Sleep(ctx, pollInterval) {
		replica = o.status.nextBackup(replica)
		ended := false
		during(ctx,
			func(ctx context.Context) { ended = o.rover.read(ctx, replica) == nil },
			func(ctx context.Context) { o.awaitStall(ctx, replica) })
		if ended {
			return
		}
	}
}

// awaitStall returns when a replica is no longer a good one for the rover.
func (o *Observer) awaitStall(ctx context.Context, replica int) {
	for {
		through, newest := o.rover.through.Load(), o.status.highestCommit()
		if link.Sleep(ctx, stallTime) != nil {
			return
		}
		s := o.status.status(replica)
		if !isBackup(s) || s.Commit < newest || through < newest && o.rover.through.Load() == through {
			return
		}
	}
}

// during runs work until it returns, or until wait does.
func during(ctx context.Context, work, wait func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	var waiting sync.WaitGroup
	waiting.Go(func() { wait(ctx); cancel() })
	work(ctx)
	cancel()
	waiting.Wait()
}
