package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/revoking"
)

// shownNames bounds the names in an error.
const shownNames = 10

// askTimeout is how long a command that can do without the cluster waits for it.
const askTimeout = 3 * time.Second

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke {NAME... | --list FILE | --again}",
		Short: "Revoke a name's certificates and cut its connections",
		Long: `Revoke a name's certificates and cut its connections.

Every certificate issued for the name until now is refused, for good. One
issued later works, so a name can be given to a new device.

A name that neither this folder nor the cluster knows is revoked too, but the
command then fails, since the device that was meant may still be working.

A group that is down gets it from the others when it is back. The folder also
records each revocation. If the whole cluster was out of reach, "status" warns of
that, and --again commits it. So do "salvage" and "restore finish".`,
		Example: `  harrowgate credential revoke gw-17 --dir grid
  harrowgate credential revoke gw-17 --keep gw-17.pem --dir grid    # finish a rotation
  harrowgate credential revoke --list fleet.csv --keep fleet --dir grid    # or a fleet's
  harrowgate credential revoke --list stolen.csv --dir grid`,
	}
	source := newNameSource(cmd)
	keep := cmd.Flags().StringArray("keep", nil, "revoke only certificates older than the one in this `file`, or in this folder of them; repeat it for each role")
	allowUnknown := cmd.Flags().Bool("allow-unknown", false, "succeed even if a name is not known to have been issued")
	again := cmd.Flags().Bool("again", false, "commit every revocation that this folder has recorded, which a restored cluster may lack")
	cmd.MarkFlagsMutuallyExclusive("again", "list")
	cmd.MarkFlagsMutuallyExclusive("again", "keep")
	return onClusterInSteps(cmd, func(ctx context.Context, op *operator, args []string) error {
		if *again {
			return op.revokeAgain(ctx, args)
		}
		list, err := source.read(args)
		if err != nil {
			return err
		}
		op.groups.UseEdges(edges.Known(op.cluster, op.groups.PeekDirectory(ctx)))
		revocations, commit, err := op.revoker().Execute(ctx, revoking.Order{Names: list.Names, Keep: *keep, AllowUnknown: *allowUnknown}, op.tellFollowers)
		if !errors.Is(err, admin.ErrInvalid) {
			op.announceRevokedEdges(ctx, revocations)
		}
		if err != nil {
			return err
		}
		return printRevoked(op, revocations, commit)
	})
}

func (op *operator) revoker() revoking.Revoker {
	return revoking.Revoker{Cluster: op.cluster, Groups: op.groups, Timeout: op.timeout, Warn: op.warn}
}

func (op *operator) revokeAgain(ctx context.Context, names []string) error {
	if len(names) > 0 {
		return errors.New("--again takes no names: it commits all that the folder has recorded")
	}
	done, err := op.revoker().Again(ctx, op.tellFollowers)
	if err != nil {
		return err
	}
	return op.printf(map[string]any{"revoked": done.Names, "commit": done.Commit},
		"Committed the recorded revocations of %d names. The cluster had lacked %d.", done.Names, done.Committed)
}

// revocationWarnings names those of the folder's revocations that the group lacks.
func (op *operator) revocationWarnings(ctx context.Context, s clusterStatus) []string {
	names, err := op.revoker().Lacking(ctx, op.client, s.Overview)
	switch {
	case err != nil:
		return []string{"the folder's record of revocations cannot be checked: " + err.Error()}
	case len(names) > 0:
		return []string{fmt.Sprintf("%d revocations from this folder are NOT in force, such as those of %q: run \"harrowgate credential revoke --again\"",
			len(names), names[:min(len(names), shownNames)])}
	}
	return nil
}

func printRevoked(op *operator, revocations []admin.Revocation, commit uint64) error {
	who, before := quote(revocations[0].Name), revocations[0].IssuedBefore
	when := revoking.FormatTime(before)
	for _, r := range revocations[1:] {
		if r.IssuedBefore != before {
			before, when = min(before, r.IssuedBefore), "the kept ones"
		}
	}
	if len(revocations) > 1 {
		who = fmt.Sprintf("%d names", len(revocations))
	}
	return op.printf(map[string]any{"revoked": len(revocations), "issued_before": before, "commit": commit},
		"Revoked the certificates of %s issued before %s.", who, when)
}
