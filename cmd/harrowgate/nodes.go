package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/proto/pki"
)

func init() {
	register(newRenewCommand)
}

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
	addEdgeNameFlag(cmd, &edgeNames)
	return onAuthority(cmd, func(ctx context.Context, op *operator, names []string) error {
		members := op.cluster.Members()
		for _, name := range names {
			if !slices.Contains(members, name) {
				return fmt.Errorf("the cluster has no node %q; it has %v", name, members)
			}
		}
		if len(names) == 0 {
			names = members
		}
		left, err := op.checkNoneMoving(ctx, names)
		if err != nil {
			return err
		}
		if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(left, name) }); len(names) == 0 {
			return op.notRenewed(left)
		}
		authority, err := op.cluster.Authority()
		if err != nil {
			return err
		}
		if len(edgeNames) > 0 {
			op.cluster.EdgeNames = slices.Compact(slices.Sorted(slices.Values(append(edgeNames, op.cluster.EdgeNames...))))
			if err := op.cluster.Save(); err != nil {
				return err
			}
		}
		var renewed []issuedCredential
		for _, name := range names {
			credential, err := op.cluster.Renew(authority, name)
			if err != nil {
				return err
			}
			renewed = append(renewed, describeIssued(credential, op.cluster.CredentialPath(name)))
		}
		err = op.print(map[string]any{"renewed": renewed}, func(w io.Writer) {
			tableRow(w, "NAME", "FILE", "EXPIRES")
			for _, r := range renewed {
				tableRow(w, r.Name, r.File, r.Expires.Format(time.DateOnly))
			}
			if !slices.Equal(names, []string{pki.AdminName}) {
				fmt.Fprintln(w, "\nCopy each node.pem to its host, and restart the nodes one at a time.")
			}
		})
		return errors.Join(err, op.notRenewed(left))
	})
}

func addEdgeNameFlag(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringSliceVar(names, "edge-name", nil, "further `names` or addresses for the edges' certificates, such as a load balancer's; cluster.toml keeps them")
}
