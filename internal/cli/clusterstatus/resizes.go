package clusterstatus

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
)

// followResize turns the operator to the replicas that serve its group now.
func followResize(ctx context.Context, op *cli.Operator) {
	credential, err := op.Cluster.Admin()
	if err != nil {
		return
	}
	group := op.Client.Group.Index
	switch l := admin.ServingLineup(ctx, op.Cluster, group, credential); {
	case l.Number != op.Client.Lineup:
		op.Cluster = op.Cluster.WithLineup(group, l)
	case !slices.Equal(l.Replicas, op.Cluster.Lineup(group).Replicas): // all have moved, or been rebuilt
		op.Cluster = admin.Serving(ctx, op.Cluster)
	default:
		return
	}
	op.Client.Close()
	if groups, err := admin.OpenGroups(op.Cluster); err == nil {
		op.Groups, op.Client = groups, groups[group]
	}
}

func resizeWarnings(s Report) []string {
	if s.Splitting != "" {
		return []string{"the group is being split: " + s.Splitting}
	} else if s.Resizing == "" {
		return nil
	}
	return []string{"the group is being resized: " + s.Resizing}
}

// awaitSplits waits until no group is being split, or until end, and turns the operator to all the groups that there are then.
func awaitSplits(ctx context.Context, op *cli.Operator, plans []awaitedPlans, end time.Time) {
	for waited := false; ctx.Err() == nil; waited = true {
		busy, _ := cli.EachGroup(op, func(op *cli.Operator) (bool, error) {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout/10)
			defer cancel()
			primary, err := op.Client.Primary(ctx)
			plans[op.Client.Group.Index].note(op.Client.Group.Index, &primary)
			turn := primary.Splits.Turn
			return turn != nil && turn.Parent == op.Client.Group.Index || err != nil && op.Cluster.Splitting != nil, nil
		})
		if !slices.Contains(busy, true) || time.Now().After(end) {
			if waited || op.Cluster.Splitting != nil {
				followSplits(ctx, op)
			}
			return
		}
		time.Sleep(PollInterval)
	}
}

func followSplits(ctx context.Context, op *cli.Operator) {
	now := admin.Serving(ctx, op.Cluster)
	if groups, err := admin.OpenGroups(now); err == nil {
		op.Groups.Close()
		op.Cluster, op.Groups, op.Client = now, groups, groups[0]
	}
}
