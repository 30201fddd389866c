package credentials

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/ops/registry"
)

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the certificates that this folder has issued, with their ends",
		Long: `List the certificates that this folder has issued, with their ends.

PREFIX selects the names that begin with it. The list comes from the folder's own
record of what was issued, so the cluster need not be running. If it is, it says
which are revoked. A certificate whose revocation is "pending" may still work.`,
		Example: `  harrowgate credential list --dir grid
  harrowgate credential list gw- --expiring 90d --dir grid --json`,
		Args: cli.Arguments(0, 1, "at most one prefix of names"),
	}
	var within config.Duration
	cmd.Flags().Var(&within, "expiring", "only certificates that are not revoked, and end within this time or have ended")
	var page registry.Page
	cmd.Flags().IntVar(&page.Limit, "limit", 0, "look at only this `many` names (default: all)")
	cmd.Flags().StringVar(&page.After, "after", "", "begin after this `name`")
	return cli.OnFolder(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		if page.Prefix = strings.Join(args, ""); page.Limit < 0 {
			return fmt.Errorf("--limit is %d, which is below 0", page.Limit)
		}
		list, err := issuing.List(ctx, op.Cluster, page, cmd.Flags().Changed("expiring"), within.Duration)
		if err != nil {
			return err
		}
		return op.Print(list, func(w io.Writer) {
			cli.TableRow(w, "NAME", "ROLE", "ISSUED", "EXPIRES", "STATE", "TOPICS", "FOLLOWS")
			for _, c := range list.Certificates {
				cli.TableRow(w, cli.Quote(c.Name), c.Role, c.Issued.Format(time.DateOnly), c.Expires.Format(time.RFC3339), c.State,
					listPrefixes(c.Topics, "all"), listPrefixes(c.Follow, "-"))
			}
			if list.Next != "" {
				fmt.Fprintf(w, "There may be more: add --after %s\n", cli.Quote(list.Next))
			}
			if !list.Complete {
				fmt.Fprintln(w, "This folder's record is younger than its authority, so earlier certificates are missing.")
			}
		})
	})
}

func listPrefixes(prefixes []string, none string) string {
	if len(prefixes) == 0 {
		return none
	}
	return cli.Quote(strings.Join(prefixes, ","))
}
