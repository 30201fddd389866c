package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func init() { register(newConsumersCommand) }

func newConsumersCommand() *cobra.Command {
	const long = "List named consumers. Lag is the commit numbers from a consumer's saved position\nto the newest record of any topic, so 0 means that it has read everything.\nOf the log from before a split, each of the two groups counts half."
	list := func(use string) *cobra.Command {
		return cli.OnCluster(&cobra.Command{
			Use:     use,
			Short:   "List named consumers with their lag",
			Long:    long,
			Example: "  harrowgate consumers --dir grid\n  harrowgate consumers delete old-billing --dir grid",
			Args:    cobra.NoArgs,
		}, listConsumers)
	}
	cmd := list("consumers")
	cmd.AddCommand(list("list"), newDeleteConsumerCommand())
	return cmd
}

// A position is listed once for each group that has it.
type positionInGroup struct {
	admin.Consumer
	cli.InGroup

	client *admin.Client
}

// consumers lists the positions of a name and an owner, either of which may be empty.
func consumers(ctx context.Context, op *cli.Operator, name, owner string) ([]positionInGroup, error) {
	groups, err := cli.EachGroup(op, func(op *cli.Operator) (positions []positionInGroup, _ error) {
		found, err := op.Client.ConsumersOf(ctx, name, owner)
		for _, c := range found {
			positions = append(positions, positionInGroup{c, op.InGroup(), op.Client})
		}
		return positions, err
	})
	positions := slices.Concat(groups...)
	if op.SeveralGroups() {
		slices.SortStableFunc(positions, func(a, b positionInGroup) int { return strings.Compare(a.Name, b.Name) })
	}
	return positions, err
}

// countOwners tells one consumer's positions in several groups from several gateways' of one name.
func countOwners(positions []positionInGroup) int {
	type owner struct {
		name    string
		gateway bool
	}
	owners := map[owner]bool{}
	for _, p := range positions {
		owners[owner{p.Owner, p.Gateway}] = true
	}
	return len(owners)
}

func listConsumers(ctx context.Context, op *cli.Operator, _ []string) error {
	consumers, err := consumers(ctx, op, "", "")
	if err != nil {
		return err
	}
	return op.Print(map[string]any{"consumers": cli.OrEmpty(consumers)}, func(w io.Writer) {
		cli.TableRow(w, op.Heading("CONSUMER", "PREFIX", "OWNER", "POSITION", "LAG", "LAG SIZE", "LAST MOVED", "")...)
		for _, c := range consumers {
			var note string
			switch {
			case c.Truncated:
				note = "retention or a discard dropped records that it had not read"
			case c.Untold:
				note = "its MQTT client has missed records, and has not been told"
			case c.Filter != "":
				note = "only " + cli.Quote(c.Filter)
			}
			cli.TableRow(w, c.Row(strings.TrimSpace(cli.Quote(c.Name)+" "+c.Share), cli.Quote(c.Prefix), cli.Quote(c.Owner), c.Position, c.Lag,
				config.Size(c.LagBytes).Rounded(), cli.FromMillis(c.IdleMS).Round(time.Second).String()+" ago", note)...)
		}
	})
}

func newDeleteConsumerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete {NAME [--owner CREDENTIAL] | --all --owner CREDENTIAL}",
		Short: "Delete a consumer's position, so that it no longer pins the log",
		Example: `  harrowgate consumers delete old-billing --dir grid
  harrowgate consumers delete --all --owner stolen-reader --dir grid`,
		Args: cli.Arguments(0, 1, "at most one consumer's name"),
	}
	owner := cmd.Flags().String("owner", "", "only a position of this `credential`")
	all := cmd.Flags().Bool("all", false, "every position of the owner")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		if *all == (len(args) == 1) || !*all && args[0] == "" || *all && *owner == "" {
			return errors.New("give a consumer's name, or --all with --owner")
		}
		began, err := op.CommitNumbers(ctx)
		if err != nil {
			return err
		}
		consumers, err := consumers(ctx, op, strings.Join(args, ""), *owner)
		if err != nil {
			return err
		}
		switch {
		case len(consumers) == 0 && *all:
			return fmt.Errorf("%q owns no position; \"harrowgate consumers\" lists them", *owner)
		case len(consumers) == 0:
			return fmt.Errorf("no consumer is named %q; \"harrowgate consumers\" lists them", args[0])
		case countOwners(consumers) > 1 && *owner == "":
			return fmt.Errorf("%d credentials have a position named %q; choose one with --owner", countOwners(consumers), args[0])
		}
		type name struct {
			group int
			name  string
		}
		deleted := map[name]bool{} // one deletion removes all the shares of a name
		for _, c := range consumers {
			if n := (name{c.client.Group.Index, c.Name}); c.Share == "" || !deleted[n] {
				deleted[n] = deleted[n] || c.Share != ""
				if err := c.delete(ctx, began[n.group]); err != nil {
					return err
				}
			}
		}
		if *all {
			return op.Printf(map[string]any{"deleted": consumers}, "Deleted the %d positions of %s.", len(consumers), cli.Quote(*owner))
		}
		c := consumers[0]
		if c.Share != "" {
			return op.Printf(map[string]any{"deleted": consumers}, "Deleted consumer %s, which read %s, with all its shares.", cli.Quote(c.Name), cli.Quote(c.Prefix))
		}
		if op.SeveralGroups() {
			return op.Printf(map[string]any{"deleted": consumers}, "Deleted consumer %s, which read %s, from every group.", cli.Quote(c.Name), cli.Quote(c.Prefix))
		}
		return op.Printf(map[string]any{"deleted": c}, "Deleted consumer %s, which had read %s through commit %d.", cli.Quote(c.Name), cli.Quote(c.Prefix), c.Position)
	})
}

// delete succeeds only if the position is gone, perhaps at an earlier try. It leaves one that was made after the commit number since.
func (p positionInGroup) delete(ctx context.Context, since uint64) error {
	deletion := p.Deletion()
	deletion.Since = since
	if _, err := p.client.Commit(ctx, deletion); !errors.Is(err, admin.ErrNotFound) {
		return err
	}
	left, err := p.client.ConsumersOf(ctx, p.Name, p.Owner)
	if err == nil && len(left) > 0 {
		err = fmt.Errorf("position %s was not deleted: its owner has made it anew; stop %s, and try again", cli.Quote(p.Name), cli.Quote(p.Owner))
	}
	return err
}
