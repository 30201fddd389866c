package local

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// splitRetry is the pause before "harrowgate split" is repeated, or the cluster is asked again whether it is done.
const splitRetry = 100 * time.Millisecond

// Split runs "harrowgate split" until that succeeds, and gives the new replicas to start. It returns them, and the cluster's
// file with their group, once they have a primary. Cluster.Replicas stays as it is until FollowResizes.
func (c *Cluster) Split(ctx context.Context, group int, all bool, start func([]*Replica) error) (made []*Replica, file config.Cluster, err error) {
	for made, file, err = c.planSplit(ctx, group, all); err != nil; made, file, err = c.planSplit(ctx, group, all) {
		if !pause(ctx, splitRetry) {
			return nil, file, err
		}
	}
	if err := start(made); err != nil {
		return nil, file, err
	}
	child := file.AfterSplitting().GroupCount() - 1
	groups, err := admin.OpenGroups(file.AfterSplitting())
	if err != nil {
		return nil, file, err
	}
	defer groups.Close()
	if _, err := groups[child].Primary(ctx); err != nil {
		return nil, file, err
	}
	for {
		if serving := admin.Serving(ctx, file); serving.GroupCount() > child {
			return made, serving, nil
		} else if !pause(ctx, splitRetry) {
			return nil, file, fmt.Errorf("no replica tells of group %d: %w", child, ctx.Err())
		}
	}
}

func (c *Cluster) planSplit(ctx context.Context, group int, all bool) (made []*Replica, file config.Cluster, err error) {
	c.others.planning.Lock()
	defer c.others.planning.Unlock()
	if file, err = config.LoadCluster(c.Dir); err != nil {
		return nil, file, err
	}
	child := fmt.Sprint(admin.ServingWithin(ctx, file, admin.DefaultTimeout).GroupCount())
	if said, err := exec.CommandContext(ctx, c.options.Binary, "split", fmt.Sprint(group), "--into", child, fmt.Sprint("--all=", all), "--dir", c.Dir).CombinedOutput(); err != nil {
		return nil, file, fmt.Errorf("%w: %s", err, said)
	}
	if file, err = config.LoadCluster(c.Dir); err == nil {
		made, err = c.Successors()
	}
	return made, file, err
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
