package recovery

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/consume"
	"corvale.example/harrowgate/internal/ops/salvage"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [PREFIX] --data FOLDER",
		Short: "Print the records that only a disk of the replaced cluster has",
		Long: `Print the records that only a disk of the replaced cluster has, as "consume" would.

--dir is the folder of the running cluster that a promotion, a restore or a salvage
has made, and --data the data folder of a stopped replica of the old one, or of a
standby's replica that the promotion went on without. That is only read, and is
copied to $TMPDIR meanwhile.

Its last records may be of writes that were never acknowledged. To be sure of every
acknowledged write, export from most of each group's replicas, and drop equal lines.`,
		Example: "  harrowgate export --dir west --data /mnt/east/replica-0/data --json > lost.jsonl",
		Args:    cli.Arguments(0, 1, "at most one topic prefix"),
	}
	data := cmd.Flags().String("data", "", "the old replica's data `folder`")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		if *data == "" {
			return errors.New("give the old replica's data folder with --data")
		}
		pasts, err := cli.EachGroup(op, func(op *cli.Operator) (salvage.Past, error) {
			primary, err := op.Client.Primary(ctx)
			if err != nil || primary.History == nil {
				return salvage.Past{}, err
			}
			return salvage.Past{Latest: primary.History, Views: op.Client.ViewsThrough(ctx, primary.History.End)}, nil
		})
		if err != nil {
			return err
		}
		scratch, err := os.MkdirTemp("", "harrowgate-export-")
		if err != nil {
			return err
		}
		out := consume.NewLogPrinter(cmd, op.JSON, 0)
		return errors.Join(salvage.Export(*data, scratch, op.Cluster.Map(), pasts, append(args, "")[0], out.Print), out.Flush(), os.RemoveAll(scratch))
	})
}
