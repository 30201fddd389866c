package credentials

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/revoking"
)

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
	source := cli.NewNameSource(cmd)
	keep := cmd.Flags().StringArray("keep", nil, "revoke only certificates older than the one in this `file`, or in this folder of them; repeat it for each role")
	allowUnknown := cmd.Flags().Bool("allow-unknown", false, "succeed even if a name is not known to have been issued")
	again := cmd.Flags().Bool("again", false, "commit every revocation that this folder has recorded, which a restored cluster may lack")
	cmd.MarkFlagsMutuallyExclusive("again", "list")
	cmd.MarkFlagsMutuallyExclusive("again", "keep")
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		if *again {
			return revokeAgain(ctx, op, args)
		}
		list, err := source.Read(args)
		if err != nil {
			return err
		}
		op.Groups.UseEdges(edges.Known(op.Cluster, op.Groups.PeekDirectory(ctx)))
		revocations, commit, err := op.Revoker().Execute(ctx, revoking.Order{Names: list.Names, Keep: *keep, AllowUnknown: *allowUnknown}, clusterstatus.FollowerTeller(op))
		if !errors.Is(err, admin.ErrInvalid) {
			clusterstatus.AnnounceRevokedEdges(ctx, op, revocations)
		}
		if err != nil {
			return err
		}
		return printRevoked(op, revocations, commit)
	})
}

func revokeAgain(ctx context.Context, op *cli.Operator, names []string) error {
	if len(names) > 0 {
		return errors.New("--again takes no names: it commits all that the folder has recorded")
	}
	done, err := op.Revoker().Again(ctx, clusterstatus.FollowerTeller(op))
	if err != nil {
		return err
	}
	return op.Printf(map[string]any{"revoked": done.Names, "commit": done.Commit},
		"Committed the recorded revocations of %d names. The cluster had lacked %d.", done.Names, done.Committed)
}

func printRevoked(op *cli.Operator, revocations []admin.Revocation, commit uint64) error {
	who, before := cli.Quote(revocations[0].Name), revocations[0].IssuedBefore
	when := revoking.FormatTime(before)
	for _, r := range revocations[1:] {
		if r.IssuedBefore != before {
			before, when = min(before, r.IssuedBefore), "the kept ones"
		}
	}
	if len(revocations) > 1 {
		who = fmt.Sprintf("%d names", len(revocations))
	}
	return op.Printf(map[string]any{"revoked": len(revocations), "issued_before": before, "commit": commit},
		"Revoked the certificates of %s issued before %s.", who, when)
}
