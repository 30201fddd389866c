package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/revoking"
	"corvale.example/harrowgate/internal/proto/pki"
)

// shownNames bounds the names in an error.
const shownNames = 10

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
		register, err := op.cluster.Register(list.Names)
		if err != nil {
			return err
		}
		revocations := make([]admin.Revocation, len(list.Names))
		for i, now := 0, uint64(time.Now().UnixNano()); i < len(revocations); i++ {
			revocations[i] = admin.Revocation{Name: list.Names[i], IssuedBefore: now}
		}
		if len(*keep) > 0 {
			if err := op.spareKept(ctx, revocations, register, *keep); err != nil {
				return err
			}
		}
		if err := op.checkLockout(revocations, len(*keep) > 0); err != nil {
			return err
		}
		if len(*keep) > 0 {
			_ = op.tellFollowers(ctx) // so that the hold passes to the kept certificate; a failure is reported afterwards
		}
		commit, err := op.revoker().Revoke(ctx, revocations)
		if err == nil && len(*keep) == 0 {
			err = checkCovered(revocations, register)
		}
		if err == nil && len(*keep) == 0 && !*allowUnknown {
			err = op.checkKnown(ctx, list.Names, register)
		}
		if err != nil {
			return err
		}
		return printRevoked(op, revocations, commit)
	})
}

func (op *operator) revoker() revoking.Revoker {
	warn := func(err error) { fmt.Fprintln(op.cmd.ErrOrStderr(), "harrowgate:", err) }
	return revoking.Revoker{Cluster: op.cluster, Groups: op.groups, Timeout: op.timeout, Warn: warn}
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

// checkLockout refuses to shut out a replica, or the operator, altogether.
func (op *operator) checkLockout(revocations []admin.Revocation, keeping bool) error {
	own, err := op.cluster.Admin()
	if err != nil {
		return err
	}
	for _, r := range revocations {
		if r.Name == own.Name && (!keeping || r.IssuedBefore > own.Issued) {
			return fmt.Errorf("that would revoke the certificate this command is using; run \"harrowgate renew %s\", then revoke with --keep %s",
				pki.AdminName, op.cluster.CredentialPath(pki.AdminName))
		}
		if _, err := op.replicaPlace(r.Name); err == nil && strings.HasPrefix(r.Name, "replica-") && !keeping {
			return fmt.Errorf("that would shut a replica out of the cluster; use \"harrowgate replace %s\", or --keep", strings.TrimPrefix(r.Name, "replica-"))
		}
	}
	return nil
}

// checkCovered fails if a recorded certificate is dated after its revocation, and so still works.
func checkCovered(revocations []admin.Revocation, register config.Register) error {
	for _, r := range revocations {
		for _, g := range register.Grants[r.Name] {
			if g.Issued >= r.IssuedBefore {
				return fmt.Errorf("a certificate of %s still works: it is dated %s, which this machine's clock has not reached. Check the clock, and run this again after that time",
					quote(r.Name), revoking.FormatTime(g.Issued))
			}
		}
	}
	return nil
}

// checkKnown fails for names that may be mistyped. It runs after the revocation,
// so that one wrong name in a list of stolen devices holds up none of the others.
func (op *operator) checkKnown(ctx context.Context, names []string, register config.Register) error {
	unknown := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return op.isRecorded(name, register) })
	used, err := op.rolesInUse(ctx, unknown)
	if err != nil {
		return errors.Join(errors.New("the revocation is committed, but its names could not be checked"), err)
	}
	unknown = slices.DeleteFunc(unknown, func(name string) bool { return len(used[name]) > 0 })
	if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("no credential is known to have the name %q (%d of %d names), so the device that was meant may still be working. "+
		"Names are matched exactly, case included. The revocation is committed as given; if the names are right, --allow-unknown accepts them",
		unknown[:min(len(unknown), shownNames)], len(unknown), len(names))
}
