package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
)

// tellFollowers has the cluster hold records for the gateways that this folder has issued with --follow.
// The cluster does not know of those that version 0.3.0 or older issued while it
// was out of reach, or that were issued in a history which a restore has lost.
func (op *operator) tellFollowers(ctx context.Context) error {
	if found, err := op.cluster.HasFollowers(); err != nil || !found {
		return err
	}
	return op.tellRegister(ctx)
}

// tellRegister is tellFollowers even for a register that has no follower.
func (op *operator) tellRegister(ctx context.Context) error {
	if op.cluster.RegisterSize() == 0 {
		if _, err := op.cluster.Authority(); err != nil { // only a folder that issues can know that it has issued nothing
			return errRegisterAwaited
		}
	}
	if err := op.groups[0].TellFollowers(ctx, op.cluster); err != nil {
		return fmt.Errorf("the cluster could not be told which prefixes gateways follow: %w", err)
	}
	return nil
}

var errUntold = errors.New(`the cluster has not been told of every gateway that this folder issued with --follow, so it may delete their commands unread; ` +
	`run "harrowgate restore finish" before you send any`)

var errRegisterAwaited = errors.New(`the cluster has been upgraded from 0.3.0 or earlier, and keeps read records until it knows every gateway that was issued with --follow; ` +
	`run "harrowgate restore finish" from the folder that issued the gateways`)

// checkHolds reports gateways in the register whose commands the cluster may not hold.
func (op *operator) checkHolds(s clusterStatus) error {
	if s.Primary == nil || s.group.Index != 0 || s.mostAdvanced().RestoreUnfinished {
		return nil
	}
	if s.mostAdvanced().Register == admin.AwaitedRegister {
		return errRegisterAwaited
	}
	err := op.cluster.Followers(s.mostAdvanced().Register, func(_ uint64, _ config.RegisterMark, grants []config.Grant) error {
		if slices.ContainsFunc(grants, func(g config.Grant) bool { return len(g.Follow) > 0 }) {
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
func (op *operator) awaitHolds(ctx context.Context, s clusterStatus) error {
	err := op.checkHolds(s)
	for end := time.Now().Add(2 * time.Second); (errors.Is(err, errUntold) || errors.Is(err, errRegisterAwaited)) && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(statusInterval)
		if s = op.survey(ctx); s.Primary != nil {
			err = op.checkHolds(s)
		}
	}
	return err
}

// warnOfHolds ends a command that talks to the cluster.
func (op *operator) warnOfHolds(stderr io.Writer) {
	if names := op.abandonedHolds(); len(names) > 0 {
		fmt.Fprintf(stderr, "harrowgate: \"credential issue\" has not finished for %d gateways, such as %q. %s.\n", len(names), names[:min(len(names), shownNames)], issuing.EndAHold)
	}
}

// abandonedHolds is issuing.UnfinishedHolds, but names none while the command that is to finish them may be running.
func (op *operator) abandonedHolds() (abandoned []string) {
	names, _ := issuing.UnfinishedHolds(op.cluster) // status reports a register that cannot be read
	if len(names) == 0 || op.locked {
		return names
	}
	op.cluster.UnlessChanging(func() { abandoned, _ = issuing.UnfinishedHolds(op.cluster) }) // it may have finished since
	return abandoned
}
