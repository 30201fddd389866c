package clusterstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/registry"
)

// TellFollowers has the cluster hold records for the gateways that this folder has issued with --follow.
// The cluster does not know of those that version 0.3.0 or older issued while it
// was out of reach, or that were issued in a history which a restore has lost.
func TellFollowers(ctx context.Context, op *cli.Operator) error {
	if found, err := registry.Of(op.Cluster).HasFollowers(); err != nil || !found {
		return err
	}
	return TellRegister(ctx, op)
}

// TellRegister is TellFollowers even for a register that has no follower.
func TellRegister(ctx context.Context, op *cli.Operator) error {
	if registry.Of(op.Cluster).RegisterSize() == 0 {
		if _, err := op.Cluster.Authority(); err != nil { // only a folder that issues can know that it has issued nothing
			return errRegisterAwaited
		}
	}
	if err := op.Groups[0].TellFollowers(ctx, op.Cluster); err != nil {
		return fmt.Errorf("the cluster could not be told which prefixes gateways follow: %w", err)
	}
	return nil
}

var errUntold = errors.New(`the cluster has not been told of every gateway that this folder issued with --follow, so it may delete their commands unread; ` +
	`run "harrowgate restore finish" before you send any`)

var errRegisterAwaited = errors.New(`the cluster has been upgraded from 0.3.0 or earlier, and keeps read records until it knows every gateway that was issued with --follow; ` +
	`run "harrowgate restore finish" from the folder that issued the gateways`)

// checkHolds reports gateways in the register whose commands the cluster may not hold.
func checkHolds(op *cli.Operator, s Report) error {
	if s.Primary == nil || s.OfGroup.Index != 0 || s.mostAdvanced().RestoreUnfinished {
		return nil
	}
	if s.mostAdvanced().Register == admin.AwaitedRegister {
		return errRegisterAwaited
	}
	err := registry.Of(op.Cluster).Followers(s.mostAdvanced().Register, func(_ uint64, _ registry.RegisterMark, grants []registry.Grant) error {
		if slices.ContainsFunc(grants, func(g registry.Grant) bool { return len(g.Follow) > 0 }) {
			return errUntold
		}
		return nil
	})
	if err != nil && !errors.Is(err, errUntold) {
		return fmt.Errorf("the cluster could not be told which prefixes every gateway follows: %w", err)
	}
	return err
}

// awaitHolds is checkHolds after a wait. It gives a moment to a "credential issue" that is running, or a primary that reads the register itself.
func awaitHolds(ctx context.Context, op *cli.Operator, s Report) error {
	err := checkHolds(op, s)
	for end := time.Now().Add(2 * time.Second); (errors.Is(err, errUntold) || errors.Is(err, errRegisterAwaited)) && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(PollInterval)
		if s = Survey(ctx, op); s.Primary != nil {
			err = checkHolds(op, s)
		}
	}
	return err
}

// FollowerTeller returns TellFollowers for one operator.
func FollowerTeller(op *cli.Operator) func(context.Context) error {
	return func(ctx context.Context) error { return TellFollowers(ctx, op) }
}
