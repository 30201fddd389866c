package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/revoking"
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
		fmt.Fprintf(stderr, "harrowgate: \"credential issue\" has not finished for %d gateways, such as %q. %s.\n", len(names), names[:min(len(names), shownNames)], endAHold)
	}
}

const endAHold = "The cluster may hold the records of --follow until each name is issued again, with or without that, or is revoked"

// abandonedHolds is unfinishedHolds, but names none while the command that is to finish them may be running.
func (op *operator) abandonedHolds() (abandoned []string) {
	names, _ := op.unfinishedHolds() // a register that cannot be read has just been reported
	if len(names) == 0 || op.locked {
		return names
	}
	op.cluster.UnlessChanging(func() { abandoned, _ = op.unfinishedHolds() }) // it may have finished since
	return abandoned
}

// unfinishedHolds names the gateways that the cluster was asked to hold records for, and that have been neither issued nor revoked since.
func (op *operator) unfinishedHolds() ([]string, error) {
	holds, err := op.cluster.UnfinishedHolds()
	if err != nil || len(holds) == 0 {
		return nil, err
	}
	revocations, err := op.cluster.Revocations()
	for _, r := range revocations {
		if r.Applied > holds[r.Name] {
			delete(holds, r.Name)
		}
	}
	return slices.Sorted(maps.Keys(holds)), err
}

// hold has the cluster hold what these grants follow, once their certificates are written and before those get their
// files' names. Until they are recorded, it also goes on holding what the names followed before, in case the command gets no further.
// A hold is never taken back: the name may have a certificate that this folder does not know of.
func (is *issuer) hold(ctx context.Context, grants []config.Grant) error {
	var followers []admin.Follower
	var names []string
	now := uint64(is.began.UnixNano())
	for _, g := range grants {
		if len(g.Follow) == 0 {
			continue
		}
		before := is.rights.before[g.Name]
		if before.Issued > now { // the cluster goes by a name's newest certificate
			return fmt.Errorf("nothing was issued: the last certificate of %s is dated %s, which this machine's clock has not reached",
				quote(g.Name), revoking.FormatTime(before.Issued))
		}
		prefixes := slices.Concat(g.Follow, before.Follow)
		slices.Sort(prefixes)
		follower := admin.Follower{Name: g.Name, Issued: now, Follow: slices.Compact(prefixes)}
		if follower.Validate() != nil { // too many together
			follower.Follow = g.Follow
		}
		followers, names = append(followers, follower), append(names, g.Name)
	}
	if len(followers) == 0 {
		return nil
	}
	client, err := admin.Open(is.cluster)
	if err == nil {
		defer client.Close()
		err = client.CanHold(ctx, askTimeout)
	}
	if err != nil {
		return fmt.Errorf("nothing was issued, because the cluster must first agree to hold the records of --follow (%w). Try again when it is running", err)
	}
	if err := is.cluster.NoteHolds(names, now); err != nil {
		return fmt.Errorf("nothing was issued: %w", err)
	}
	if err := client.Hold(ctx, followers); err != nil {
		return fmt.Errorf("nothing was issued (%w). %s", err, endAHold)
	}
	return nil
}

// tell follows the issuing. It ends the holds on prefixes that are no longer followed, which is safe to leave to a later command.
func (is *issuer) tell(ctx context.Context, stderr io.Writer) {
	if !is.rights.affectsFollowing {
		return
	}
	err := is.connect(askTimeout)
	if err == nil {
		defer is.groups.Close()
		err = is.client.TellFollowers(ctx, is.cluster)
	}
	if err != nil {
		fmt.Fprintf(stderr, "harrowgate: the cluster goes on holding any prefix that these names no longer follow, until you run \"harrowgate restore finish\" (%v).\n", err)
	}
}
