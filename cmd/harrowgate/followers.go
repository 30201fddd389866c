package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
)

// tellFollowers has the cluster hold records for the gateways that this folder has issued with --follow.
// It lacks those that version 0.3.0 or older issued without it, and those of a history that a restore has lost.
func (op *operator) tellFollowers(ctx context.Context) error {
	if found, err := op.cluster.HasFollowers(); err != nil || !found {
		return err
	}
	if err := op.groups[0].TellFollowers(ctx, op.cluster); err != nil {
		return fmt.Errorf("the cluster could not be told which prefixes gateways follow: %w", err)
	}
	return nil
}

var errUntold = errors.New("the register has a follower that the cluster has not been told of")

// followerWarnings tells of gateways in the register whose commands the cluster may not hold.
func (op *operator) followerWarnings(s clusterStatus) []string {
	if s.Primary == nil || s.group.Index != 0 || s.mostAdvanced().RestoreUnfinished {
		return nil
	}
	err := op.cluster.Followers(s.mostAdvanced().Register, func(_ uint64, _ config.RegisterMark, grants []config.Grant) error {
		if slices.ContainsFunc(grants, func(g config.Grant) bool { return len(g.Follow) > 0 }) {
			return errUntold
		}
		return nil
	})
	if errors.Is(err, errUntold) {
		return []string{`the cluster has not been told of every gateway that this folder issued with --follow, so it may delete their commands unread; ` +
			`run "harrowgate restore finish" before you send any`}
	} else if err != nil {
		return []string{fmt.Sprintf("commands may not be held for every gateway: %v", err)}
	}
	return nil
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
