package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
)

func init() { register(newHandoverCommand) }

func newHandoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "handover",
		Short:   "Make another replica the primary",
		Example: "  harrowgate handover --dir grid\n  harrowgate handover --to 2 --dir grid",
		Args:    cobra.NoArgs,
	}
	target := cmd.Flags().String("to", "", "the `index` of the replica to take over (default any that is ready)")
	chooseGroup := cli.AddGroupFlag(cmd, "the `group` whose primary is to change, if there are several; --to 1-2 says it too")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) (err error) {
		chosen, err := chooseGroup(op)
		if err != nil {
			return err
		}
		if op.SeveralGroups() && chosen == cmd.Flags().Changed("to") {
			return errors.New("this cluster has several groups: give either --group, or --to with a replica such as 1-2")
		}
		to := admin.AnyReplica
		if cmd.Flags().Changed("to") {
			if to, err = op.ReplicaIndex(*target); err != nil {
				return err
			}
		}
		before, after, err := op.Client.Handover(ctx, to)
		if err != nil {
			return err
		}
		return op.Printf(map[string]any{"previous": before.Index, "primary": after.Index, "view": after.View},
			"Replica %d is the primary, in view %d (it was replica %d).", after.Index, after.View, before.Index)
	})
}
