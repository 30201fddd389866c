package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/edges"
	"corvale.example/harrowgate/internal/ops/rotating"
	"corvale.example/harrowgate/internal/proto/pki"
)

func newAddEdgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add-edge HOST",
		Short: "Make the folder of one more edge",
		Long: `Make the folder of one more edge. No running node needs a restart.

The cluster gives the edge a number that no other has ever had. If no replica
answers, the number is drawn at random. Before the first start, the folder that
"init" made takes the next one.`,
		Example: "  harrowgate add-edge e2.example.net --dir grid",
		Args:    cli.OneArgument("the edge's host"),
	}
	basePort := cmd.Flags().Int("base-port", 0, "as for init; the edge takes the host's first unused ports (default: the cluster's)")
	return cli.OnCluster(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, args []string) error {
		if err := config.CheckHost(args[0]); err != nil {
			return err
		}
		list := edges.List{Cluster: op.Cluster, Groups: op.Groups}
		added, err := list.Add(ctx, args[0], cmp.Or(*basePort, op.Cluster.BasePort()))
		if err != nil {
			return err
		}
		node, addresses := edgeFolder(list.Cluster, added.Place), list.Cluster.Edges[added.Place]
		if added.Unconfirmed {
			fmt.Fprintf(cmd.ErrOrStderr(), "harrowgate: no replica answers, so other operators learn of %s only after the next add-edge or remove-edge from this folder.\n", node.Name)
		}
		return op.Printf(node, "Copy %s to %s and run there: harrowgate edge --dir %s\nGateways reach it at %s and https://%s.",
			node.Dir, node.Host, node.Name, addresses.Binary, addresses.HTTPS)
	})
}

func newRemoveEdgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove-edge N",
		Short: "Retire an edge for good",
		Long: `Retire an edge for good.

The replicas refuse every certificate of that edge from then on, and its number
is never given to another. If it is still running, its clients move to other edges.

Gateways keep their tickets, so they need no new handshake. But an edge holds the
keys to those tickets: if it was stolen, give --stolen, which replaces them, and
has the Go and Python clients refuse that edge.`,
		Example: "  harrowgate remove-edge 2 --dir grid\n  harrowgate remove-edge 2 --stolen --dir grid",
		Args:    cli.OneArgument("an edge's number"),
	}
	stolen := cmd.Flags().Bool("stolen", false, "also end the fleet's datagram tickets, since somebody else has the edge's keys")
	return cli.OnClusterInSteps(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, args []string) error {
		name := "edge-" + strings.TrimPrefix(args[0], "edge-")
		id, valid := pki.EdgeID(name)
		if !valid {
			return fmt.Errorf("%q is not an edge's number, such as 2", args[0])
		}
		var unrevoked error
		if *stolen { // This comes first, since it needs no particular group, and works on the last edge too.
			if known := edges.Known(op.Cluster, op.Groups.PeekDirectory(ctx)); id >= known.UnusedEdgeID() {
				return edges.CheckRemovable(known, id)
			}
			theft := []admin.Revocation{{Name: name, IssuedBefore: uint64(time.Now().UnixNano())}}
			if _, unrevoked = op.Revoker().Revoke(ctx, theft); !errors.Is(unrevoked, admin.ErrInvalid) {
				clusterstatus.AnnounceRevokedEdges(ctx, op, theft, id)
			}
		} else if err := rotating.KeepHandshakes(ctx, op.Cluster, id); err != nil {
			op.Warn(fmt.Errorf(`%s has not handed over its last handshakes, so have every copy of a credential connect before "authority retire": %w`, name, err))
		}
		ctx, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		list := edges.List{Cluster: op.Cluster, Groups: op.Groups}
		if err := errors.Join(unrevoked, list.Remove(ctx, id)); err != nil {
			if *stolen && unrevoked == nil {
				return fmt.Errorf("%w. Its certificate is revoked all the same, and the fleet's tickets are ended", err)
			}
			return err
		}
		next := "The fleet keeps its tickets. Stop that edge, erase its folder, and take its address out of your gateways' lists."
		if *stolen {
			next = "Gateways now get new datagram tickets. The thief also has ticket_key, so replace that in authority/ticket.key and in every edge's node.toml."
		}
		return op.Printf(map[string]any{"removed": name, "tickets_ended": *stolen}, "Removed %s. %s", name, next)
	})
}
