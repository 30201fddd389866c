package credentials

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newRenewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew [NODE...]",
		Short: "Give nodes and the operator new certificates",
		Long: `Give nodes and the operator new certificates: all of them, unless some are named.

Copy each node.pem to its host, and restart the nodes one at a time. Old
certificates work until they expire, so there is no hurry between the steps.`,
		Example: "  harrowgate renew --dir grid\n  harrowgate renew edge-0 admin --dir grid",
	}
	var edgeNames []string
	cli.AddEdgeNameFlag(cmd, &edgeNames)
	return cli.OnAuthority(cmd, func(ctx context.Context, op *cli.Operator, names []string) error {
		members := folders.Members(op.Cluster)
		for _, name := range names {
			if !slices.Contains(members, name) {
				return fmt.Errorf("the cluster has no node %q; it has %v", name, members)
			}
		}
		if len(names) == 0 {
			names = members
		}
		left, err := clusterstatus.CheckNoneMoving(ctx, op, names)
		if err != nil {
			return err
		}
		if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(left, name) }); len(names) == 0 {
			return clusterstatus.NotRenewed(op, left)
		}
		authority, err := op.Cluster.Authority()
		if err != nil {
			return err
		}
		if len(edgeNames) > 0 {
			op.Cluster.EdgeNames = slices.Compact(slices.Sorted(slices.Values(append(edgeNames, op.Cluster.EdgeNames...))))
			if err := op.Cluster.Save(); err != nil {
				return err
			}
		}
		var renewed []issuedCredential
		for _, name := range names {
			credential, err := folders.Renew(op.Cluster, authority, name)
			if err != nil {
				return err
			}
			renewed = append(renewed, describeIssued(credential, op.Cluster.CredentialPath(name)))
		}
		err = op.Print(map[string]any{"renewed": renewed}, func(w io.Writer) {
			cli.TableRow(w, "NAME", "FILE", "EXPIRES")
			for _, r := range renewed {
				cli.TableRow(w, r.Name, r.File, r.Expires.Format(time.DateOnly))
			}
			if !slices.Equal(names, []string{pki.AdminName}) {
				fmt.Fprintln(w, "\nCopy each node.pem to its host, and restart the nodes one at a time.")
			}
		})
		return errors.Join(err, clusterstatus.NotRenewed(op, left))
	})
}
