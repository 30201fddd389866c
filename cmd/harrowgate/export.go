package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/salvage"
)

func init() { register(newExportCommand) }

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [PREFIX] --data FOLDER",
		Short: "Print the records that only a disk of the replaced cluster has",
		Long: `Print the records that only a disk of the replaced cluster has, as "consume" would.

--dir is the folder of the running cluster that a promotion, a restore or a salvage
has made, and --data the data folder of a stopped replica of the old one. That is only
read, and is copied to $TMPDIR meanwhile.

Its last records may be of writes that were never acknowledged. To be sure of every
acknowledged write, export from most of each group's replicas, and drop equal lines.`,
		Example: "  harrowgate export --dir west --data /mnt/east/replica-0/data --json > lost.jsonl",
		Args:    arguments(0, 1, "at most one topic prefix"),
	}
	data := cmd.Flags().String("data", "", "the old replica's data `folder`")
	return onCluster(cmd, func(ctx context.Context, op *operator, args []string) error {
		if *data == "" {
			return errors.New("give the old replica's data folder with --data")
		}
		pasts, err := eachGroup(op, func(op *operator) (salvage.Past, error) {
			primary, err := op.client.Primary(ctx)
			if err != nil || primary.History == nil {
				return salvage.Past{}, err
			}
			return salvage.Past{Latest: primary.History, Views: op.client.ViewsThrough(ctx, primary.History.End)}, nil
		})
		if err != nil {
			return err
		}
		scratch, err := os.MkdirTemp("", "harrowgate-export-")
		if err != nil {
			return err
		}
		out := newLogPrinter(cmd, op.json, 0)
		return errors.Join(salvage.Export(*data, scratch, op.cluster.Map(), pasts, append(args, "")[0], out.print), out.Flush(), os.RemoveAll(scratch))
	})
}
