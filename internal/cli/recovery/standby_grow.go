package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/ops/standby"
)

func newStandbyGrowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grow --replicas HOST,...",
		Short: "Give a standby the group that a split of its cluster has made",
		Long: `Give a standby the group that a split of its cluster has made.

--dir is the standby's folder. Run this once after each split. It makes a folder
for each new replica. Copy each to its host and start it. The standby's other
nodes keep their data, and need no restart.

Under "harrowgate up" it needs no hosts, and up starts the new replicas.`,
		Example: "  harrowgate standby grow --dir west --replicas w5,w6,w7,w8,w9",
		Args:    cobra.NoArgs,
	}
	hosts := cmd.Flags().StringSlice("replicas", nil, "the `hosts` of the new group: five or three")
	keyFile := cmd.Flags().String("key", "", "the `file` that opens an encrypted backup (default the one in the first replica's folder)")
	return cli.OnFolder(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, _ []string) error {
		c, err := standby.Open(op.Cluster)
		var key []byte
		if err == nil && *keyFile != "" {
			key, err = os.ReadFile(*keyFile)
		}
		if err != nil {
			return err
		}
		replicas, err := placeStandbyGroup(op.Cluster, *hosts)
		if err != nil {
			return err
		}
		grown, err := c.Grow(ctx, replicas, key)
		if err != nil {
			return err
		} else if err := c.Lacking(); err != nil {
			op.Warn(err)
		}
		group := grown.GroupCount() - 1
		return op.Print(map[string]any{"group": group, "new": placement.FoldersOf(grown, group)}, func(w io.Writer) {
			fmt.Fprintf(w, "These replicas are to follow group %d:\n\n", group)
			placement.WriteFoldersToStart(w, placement.FoldersOf(grown, group))
			fmt.Fprintf(w, "Watch them with: harrowgate standby status --dir %s\n", cli.ShellWords(grown.Dir))
		})
	})
}

func placeStandbyGroup(c config.Cluster, hosts []string) ([]config.ReplicaAddresses, error) {
	switch len(hosts) {
	case 3, 5:
		return c.FreeAddresses(hosts), layout.CheckHosts(c, hosts)
	case 0:
		if !slices.ContainsFunc(c.Lineup(0).Hosts(), func(host string) bool { return !config.IsLoopback(host) }) {
			return local.FreeAddresses(c.SizeOf(0))
		}
	}
	return nil, errors.New("list the new group's 5 or 3 hosts with --replicas")
}
