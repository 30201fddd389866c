package observe

import (
	"context"
	"fmt"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/drill/link"
)

const positionInterval = 250 * time.Millisecond

// openPositions gives each group's prefix a named position, which lets retention remove
// the drill's records and no others.
func (o *Observer) openPositions(ctx context.Context) error {
	for _, g := range o.s.Groups {
		if err := o.openPosition(ctx, client.ConsumerConfig{Name: "drill-" + g.Name, Prefix: g.Prefix(), After: o.after}); err != nil {
			return fmt.Errorf("keep a position in %q: %w", g.Prefix(), err)
		}
	}
	return nil
}

func (o *Observer) openPosition(ctx context.Context, config client.ConsumerConfig) error {
	// Reading is what makes the position. The consumer that keeps it never reads, so it fetches nothing.
	opener, err := o.reader(config)
	if err != nil {
		return err
	}
	defer func() { _ = opener.Close() }()
	if _, err := opener.Next(ctx); err != nil {
		return err
	}
	keeper, err := o.reader(config)
	if err != nil {
		return err
	}
	o.positions = append(o.positions, keeper)
	return keeper.Commit(ctx, o.after) // an earlier drill may have left it further back
}

// advancePositions frees the log as it is read. It holds back until the log has taken a quarter
// of its budget, so that a short run can read everything from a replica that was away.
func (o *Observer) advancePositions(ctx context.Context) {
	await(ctx, o.status.logIsLarge)
	for link.Sleep(ctx, positionInterval) == nil {
		o.savePositions(ctx, o.readThrough)
	}
}

// readThrough is how far everyone who needs a group's records has read. A replica that is away
// holds nothing back, or the others' disks would fill.
func (o *Observer) readThrough(group int) uint64 {
	through := o.log.position()
	for i, f := range o.replicas {
		if o.status.serving(i) {
			through = min(through, f.through.Load())
		}
	}
	for _, c := range o.consumers {
		for i, g := range c.spec.Sources {
			if g == group {
				through = min(through, c.sources[i].through.Load())
			}
		}
	}
	return through
}

func (o *Observer) savePositions(ctx context.Context, through func(group int) uint64) {
	for group, position := range o.positions {
		// A position that is not saved only keeps records longer.
		_ = position.Commit(ctx, through(group))
	}
}
