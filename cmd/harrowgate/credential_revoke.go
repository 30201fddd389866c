package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke {NAME... | --list FILE}",
		Short: "Revoke a name's certificates and cut its connections",
		Long: `Revoke a name's certificates and cut its connections.

Every certificate issued for the name until now is refused, for good. One
issued later works, so a name can be given to a new device.`,
		Example: `  harrowgate credential revoke gw-17 --dir grid
  harrowgate credential revoke gw-17 --keep gw-17.pem --dir grid    # finish a rotation
  harrowgate credential revoke --list stolen.csv --dir grid`,
	}
	source := newNameSource(cmd)
	keep := cmd.Flags().String("keep", "", "revoke only certificates older than the one in this `file`")
	return onCluster(cmd, func(ctx context.Context, op *operator, args []string) error {
		list, err := source.read(args)
		if err != nil {
			return err
		}
		before, err := op.revocationTime(list.Names, *keep)
		if err != nil {
			return err
		}
		revocations := make([]admin.Revocation, len(list.Names))
		for i, name := range list.Names {
			revocations[i] = admin.Revocation{Name: name, IssuedBefore: before}
		}
		var done int
		var changed admin.Changed
		for chunk := range slices.Chunk(revocations, admin.MaxRevoke) {
			if changed, err = op.client.Commit(ctx, admin.Change{Revoke: chunk}); err != nil {
				return fmt.Errorf("%w (%d of %d names are known to be revoked; it is safe to run this again)", err, done, len(revocations))
			}
			done += len(chunk)
		}
		who := fmt.Sprintf("%d names", done)
		if done == 1 {
			who = quote(list.Names[0])
		}
		return op.printf(map[string]any{"revoked": done, "issued_before": before, "commit": changed.Commit},
			"Revoked the certificates of %s issued before %s.", who, formatIssued(before))
	})
}

func formatIssued(unixNanos uint64) string {
	return time.Unix(0, int64(unixNanos)).UTC().Format(time.RFC3339)
}

// revocationTime returns the time before which names' certificates are to be
// revoked. It refuses to shut out a replica, or the operator, altogether.
func (op *operator) revocationTime(names []string, keep string) (uint64, error) {
	before := uint64(time.Now().UnixNano())
	if keep != "" {
		kept, err := pki.Load(keep)
		if err != nil {
			return 0, err
		}
		if kept.Authority() != op.cluster.AuthorityID() {
			return 0, fmt.Errorf("%s belongs to another cluster", keep)
		}
		if len(names) != 1 || kept.Name != names[0] {
			return 0, fmt.Errorf("--keep goes with one name, and %s is the credential of %q", keep, kept.Name)
		}
		before = kept.Issued
	}
	own, err := op.cluster.Admin()
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if name == own.Name && before > own.Issued {
			return 0, fmt.Errorf("that would revoke the certificate this command is using; run \"harrowgate renew %s\", then revoke with --keep %s",
				pki.AdminName, op.cluster.CredentialPath(pki.AdminName))
		}
		if index, isReplica := (pki.Identity{Name: name, Role: pki.RoleReplica}).ReplicaIndex(); isReplica && keep == "" {
			return 0, fmt.Errorf("that would shut a replica out of the cluster; use \"harrowgate replace %d\", or --keep", index)
		}
	}
	return before, nil
}
