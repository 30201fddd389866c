package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func newSessionListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the credentials that hold slots, the longest idle first",
		Long: `List the credentials that hold slots, the longest idle first.

A session is idle from its last write, whether or not it is kept alive. Sessions
that have yielded are left out: their slots go to whoever wants them.`,
		Example: "  harrowgate session list --idle 1m --dir grid",
		Args:    cobra.NoArgs,
	}
	var idle config.Duration
	cmd.Flags().Var(&idle, "idle", "only those that have written nothing for this long")
	limit := cmd.Flags().Int("limit", 100, fmt.Sprintf("list at most this `many`, up to %d", admin.MaxHolders))
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		found, err := holders(ctx, op, admin.HolderQuery{IdleMS: idle.Milliseconds(), Limit: *limit})
		if err != nil {
			return err
		}
		return op.Print(found, func(w io.Writer) {
			cli.TableRow(w, "CREDENTIAL", "SESSION", "APPLIED THROUGH", "IDLE", "SILENT", "")
			for _, h := range found.Holders {
				cli.TableRow(w, clusterstatus.HolderName(h), h.Session, h.AppliedThrough, cli.FromMillis(h.IdleMS), cli.FromMillis(h.SilentMS), map[bool]string{true: "lapsed"}[h.Lapsed])
			}
			if more := found.Count - len(found.Holders); more > 0 {
				fmt.Fprintf(w, "\nThere are %d more; raise --limit to see them.\n", more)
			}
		})
	})
}

// holders asks every group, and keeps the longest idle of them all.
func holders(ctx context.Context, op *cli.Operator, query admin.HolderQuery) (admin.Holders, error) {
	groups, err := cli.EachGroup(op, func(op *cli.Operator) (admin.Holders, error) { return op.Client.Holders(ctx, query) })
	if err != nil {
		return admin.Holders{}, err
	}
	all := groups[0]
	for _, found := range groups[1:] {
		all.Count, all.Holders = all.Count+found.Count, append(all.Holders, found.Holders...)
	}
	slices.SortStableFunc(all.Holders, func(a, b admin.Holder) int { return cmp.Compare(b.IdleMS, a.IdleMS) })
	all.Holders = all.Holders[:min(len(all.Holders), query.Limit)]
	return all, nil
}
