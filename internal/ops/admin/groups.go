package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Groups are the clients of all a cluster's groups, by index.
type Groups []*Client

// OpenGroups returns them, with the admin credential of the cluster's folder.
func OpenGroups(cluster config.Cluster) (groups Groups, err error) {
	credential, err := cluster.Admin()
	if err != nil {
		return nil, err
	}
	for index := range cluster.GroupCount() {
		groups = append(groups, newClient(cluster, index, credential))
	}
	return groups, nil
}

// Close releases their connections.
func (gs Groups) Close() {
	for _, c := range gs {
		c.Close()
	}
}

// Of returns the client of a gateway's group.
func (gs Groups) Of(name string) *Client { return gs[wire.Owner(gs[0].owners, name)] }

// AskGroups asks every group at once, so that a stopped one keeps no other from being
// asked. Its error names each group that failed.
func AskGroups[T any](gs Groups, ask func(*Client) (T, error)) ([]T, error) {
	values, errs := make([]T, len(gs)), make([]error, len(gs))
	var wg sync.WaitGroup
	for i, c := range gs {
		wg.Go(func() {
			values[i], errs[i] = ask(c)
			if errs[i] != nil && len(gs) > 1 {
				errs[i] = fmt.Errorf("group %d: %w", i, errs[i])
			}
		})
	}
	wg.Wait()
	return values, errors.Join(errs...)
}

// Commit has every group commit a change, and succeeds only if all do. It returns
// the first group's answer.
func (gs Groups) Commit(ctx context.Context, change Change) (Changed, error) {
	return gs.CommitSince(ctx, change, make([]uint64, len(gs)))
}

// CommitSince is Commit with a [Change.Since] for each group.
func (gs Groups) CommitSince(ctx context.Context, change Change, since []uint64) (Changed, error) {
	if err := change.Validate(); err != nil {
		return Changed{}, err
	}
	changed, err := AskGroups(gs, func(c *Client) (Changed, error) {
		own := change
		own.Since = cmp.Or(since[c.Group.Index], change.Since)
		return c.Commit(ctx, own)
	})
	if err != nil && len(gs) > 1 {
		err = fmt.Errorf("%w; any other group has the change, so run this again until all do", err)
	}
	return changed[0], err
}
