package observe

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/ops/admin"
)

const (
	positionInterval = 250 * time.Millisecond
	positionPrefix   = scenario.Root
	// witnessLead is how many intervals the positions trail the observer by, for the witnesses' sake.
	// It is long because a replica that catches up by a checkpoint fetches the records before it afterwards.
	witnessLead = 160
)

// position is a named position on one group's prefix. It lets retention remove the drill's records, and no others.
type position struct {
	group  string
	keeper *client.Consumer
}

func isOfDrill(c admin.Consumer) bool {
	return strings.HasPrefix(c.Name, positionPrefix) && c.Prefix == c.Name+"/"
}

// openPositions opens one for each group. It also takes over those of earlier drills, which would pin the log.
func (o *Observer) openPositions(ctx context.Context) error {
	existing, err := o.admin().ConsumersOf(ctx, "", observerName)
	if err != nil {
		return err
	}
	var groups []string
	for _, g := range o.s.Groups {
		groups = append(groups, g.Name)
	}
	for _, c := range existing {
		group := strings.TrimPrefix(c.Name, positionPrefix)
		if _, stale := asNotice(c); stale {
			if err := o.deletePosition(ctx, group); err != nil {
				return err
			}
		} else if isOfDrill(c) && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	o.ofGroups = len(groups)
	for _, group := range groups {
		if err := o.openPosition(ctx, group, o.after); err != nil {
			return err
		}
	}
	return nil
}

func (o *Observer) keeperOf(group string, at uint64) (*client.Consumer, error) {
	return o.reader(client.ConsumerConfig{Name: positionPrefix + group, Prefix: positionPrefix + group + "/", After: at})
}

func (o *Observer) openPosition(ctx context.Context, group string, at uint64) error {
	keeper, err := o.keeperOf(group, at)
	if err == nil {
		o.positions = append(o.positions, position{group, keeper})
		err = keeper.Commit(ctx, at)
	}
	if err != nil {
		return fmt.Errorf("keep a position for group %q: %w", group, err)
	}
	return nil
}

func (o *Observer) deletePosition(ctx context.Context, group string) error {
	_, err := o.admin().Commit(ctx, admin.Change{DeleteConsumer: positionPrefix + group})
	return err
}

// advancePositions frees the log as it is read. It holds back until the log has taken a quarter
// of its budget, so that a short run can read everything from a replica that was away.
func (o *Observer) advancePositions(ctx context.Context) {
	await(ctx, func() bool { return o.status.logExceeds(1) })
	var trail []uint64
	for link.Sleep(ctx, positionInterval) == nil {
		if through := o.readThrough(); o.rover == nil || o.status.logExceeds(3) {
			trail = append(trail[:0], through)
		} else {
			// A replica that lags would skip what is freed, and its witness with it.
			trail = append(trail, max(o.freed, min(through, o.status.appliedByAll())))
			if len(trail) <= witnessLead {
				continue
			}
		}
		o.freed, trail = trail[0], trail[1:]
		for _, p := range o.positions {
			_ = p.keeper.Commit(ctx, o.freed) // a position that is not saved only keeps records longer
		}
	}
}

// readThrough is how far every reader has got. A replica that is away holds nothing back,
// or the others' disks would fill.
func (o *Observer) readThrough() uint64 {
	through := o.log.position()
	for i, f := range o.followers() {
		if o.status.serving(i) {
			through = min(through, f.through.Load())
		}
	}
	for _, c := range o.consumers {
		for i := range c.sources {
			through = min(through, c.sources[i].through.Load())
		}
	}
	return through
}

// releasePositions deletes each position whose records another named consumer covers. The others
// move to the end: without them, the drill's records would pin the log from its start.
func (o *Observer) releasePositions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, agreeTimeout)
	defer cancel()
	// Whatever fails here shows in the cluster's status, and changes nothing in the audit.
	others, _ := o.admin().Consumers(ctx)
	for _, p := range o.positions[:o.ofGroups] {
		if slices.ContainsFunc(others, func(c admin.Consumer) bool {
			return !isOfDrill(c) && strings.HasPrefix(positionPrefix+p.group+"/", c.Prefix)
		}) {
			_ = o.deletePosition(ctx, p.group)
		} else {
			_ = p.keeper.Commit(ctx, o.end)
		}
	}
}
