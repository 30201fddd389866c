package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func init() {
	register(newAddEdgeCommand)
	register(newReplaceCommand)
	register(newRenewCommand)
}

func newAddEdgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add-edge HOST",
		Short:   "Make the folder of one more edge",
		Long:    "Make the folder of one more edge. No running node needs to be told or restarted.",
		Example: "  harrowgate add-edge e2.example.net --dir grid",
		Args:    oneArgument("the edge's host"),
	}
	basePort := cmd.Flags().Int("base-port", 0, "as for init; the edge takes the host's first unused ports (default: the cluster's)")
	return onFolder(cmd, func(_ context.Context, op *operator, args []string) error {
		if err := config.CheckHost(args[0]); err != nil {
			return err
		}
		authority, err := op.cluster.Authority()
		if err != nil {
			return err
		}
		addresses := op.cluster.NextEdge(args[0], cmp.Or(*basePort, op.cluster.BasePort()))
		index, err := op.cluster.AddEdge(authority, addresses)
		if err != nil {
			return err
		}
		node := edgeFolder(op.cluster, index)
		return op.printf(node, "Copy %s to %s and run there: harrowgate edge --dir %s\nGateways reach it at %s and https://%s.",
			node.Dir, node.Host, node.Name, addresses.Binary, addresses.HTTPS)
	})
}

func newReplaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace INDEX",
		Short: "Replace a dead replica's machine, and shut out its predecessor",
		Long: `Replace a dead replica's machine, and shut out its predecessor.

The replica's folder gets a new certificate and an empty data folder, and the
old certificate is revoked. Started on the new machine, the replica copies
everything from its peers before it votes or answers.`,
		Example: `  harrowgate replace 3 --dir grid              # the new machine has the old one's name
  harrowgate replace 3 --dir grid --host r5    # it has another`,
		Args: oneArgument("a replica's index"),
	}
	host := cmd.Flags().String("host", "", "the new machine, if it does not take over the old one's name")
	return onCluster(cmd, func(ctx context.Context, op *operator, args []string) error {
		index, err := op.replicaIndex(args[0])
		if err != nil {
			return err
		}
		overview := op.client.Status(ctx)
		if r := overview.Replicas[index]; r.Error == "" {
			return fmt.Errorf("replica %d is running (its status is %s); stop it first", index, r.Status.Status)
		}
		credential, err := op.cluster.ReplaceReplica(index, *host)
		if err != nil {
			return err
		}
		// With no primary, the cluster may be waiting for this very replacement.
		var failed error
		revoked := overview.Primary != nil
		if revoked {
			failed = op.client.Supersede(ctx, credential)
			revoked = failed == nil
		}
		return errors.Join(failed, printReplaced(op, index, revoked, *host != ""))
	})
}

func printReplaced(op *operator, index int, revoked, moved bool) error {
	node := replicaFolder(op.cluster, index)
	result := struct {
		nodeFolder
		Revoked bool `json:"predecessor_revoked"`
	}{node, revoked}
	return op.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Copy %s to %s and run there: harrowgate replica --dir %s\n", node.Dir, node.Host, node.Name)
		if moved {
			fmt.Fprintf(w, "It joins once the others know its address. Copy each one's new node.toml, and restart them one at a time,\n"+
				"waiting after each with: harrowgate status --wait --except %d --dir %s\n", index, shellWords(op.cluster.Dir))
		}
		if revoked {
			fmt.Fprintln(w, "The old machine's certificate is revoked.")
			return
		}
		fmt.Fprintf(w, "The old machine's certificate is NOT yet revoked. Keep that machine off, and once there is a primary run:\n"+
			"  harrowgate credential revoke %s --keep %s --dir %s\n", node.Name, shellWords(op.cluster.CredentialPath(node.Name)), shellWords(op.cluster.Dir))
	})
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
	return onFolder(cmd, func(_ context.Context, op *operator, names []string) error {
		members := op.cluster.Members()
		for _, name := range names {
			if !slices.Contains(members, name) {
				return fmt.Errorf("the cluster has no node %q; it has %v", name, members)
			}
		}
		if len(names) == 0 {
			names = members
		}
		authority, err := op.cluster.Authority()
		if err != nil {
			return err
		}
		var renewed []issuedCredential
		for _, name := range names {
			credential, err := op.cluster.Renew(authority, name)
			if err != nil {
				return err
			}
			renewed = append(renewed, describeIssued(credential, op.cluster.CredentialPath(name)))
		}
		return op.print(map[string]any{"renewed": renewed}, func(w io.Writer) {
			tableRow(w, "NAME", "FILE", "EXPIRES")
			for _, r := range renewed {
				tableRow(w, r.Name, r.File, r.Expires.Format(time.DateOnly))
			}
			if !slices.Equal(names, []string{pki.AdminName}) {
				fmt.Fprintln(w, "\nCopy each node.pem to its host, and restart the nodes one at a time.")
			}
		})
	})
}
