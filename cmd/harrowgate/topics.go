package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func init() {
	register(newTopicsCommand)
	register(newConsumersCommand)
}

func newTopicsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "topics [PREFIX]",
		Short:   "List topics",
		Example: "  harrowgate topics --dir grid\n  harrowgate topics meters/ --dir grid --json",
		Args:    arguments(0, 1, "at most one topic prefix"),
	}
	return onCluster(cmd, func(ctx context.Context, op *operator, args []string) error {
		query := admin.TopicQuery{Limit: admin.MaxTopicPage}
		if len(args) > 0 {
			query.Prefix = args[0]
		}
		topics := []admin.Topic{}
		for {
			page, err := op.client.Topics(ctx, query)
			if err != nil {
				return err
			}
			if topics = append(topics, page...); len(page) < query.Limit {
				break
			}
			query.After = page[len(page)-1].Name
		}
		return op.print(map[string]any{"topics": topics}, func(w io.Writer) {
			tableRow(w, "TOPIC", "RECORDS", "LAST COMMIT")
			for _, t := range topics {
				tableRow(w, quote(t.Name), t.Records, t.LastCommit)
			}
		})
	})
}

func newConsumersCommand() *cobra.Command {
	const long = "List named consumers. Lag is the commit numbers from a consumer's saved position\nto the newest record of any topic, so 0 means that it has read everything."
	list := func(use string) *cobra.Command {
		return onCluster(&cobra.Command{
			Use:     use,
			Short:   "List named consumers with their lag",
			Long:    long,
			Example: "  harrowgate consumers --dir grid\n  harrowgate consumers delete old-billing --dir grid",
			Args:    cobra.NoArgs,
		}, listConsumers)
	}
	cmd := list("consumers")
	cmd.AddCommand(list("list"), onCluster(&cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a consumer's position, so that it no longer pins the log",
		Example: "  harrowgate consumers delete old-billing --dir grid",
		Args:    oneArgument("a consumer's name"),
	}, deleteConsumer))
	return cmd
}

func listConsumers(ctx context.Context, op *operator, _ []string) error {
	consumers, err := op.client.Consumers(ctx)
	if err != nil {
		return err
	}
	return op.print(map[string]any{"consumers": orEmpty(consumers)}, func(w io.Writer) {
		tableRow(w, "CONSUMER", "PREFIX", "OWNER", "POSITION", "LAG", "LAG SIZE", "LAST MOVED", "")
		for _, c := range consumers {
			var note string
			if c.Truncated {
				note = "retention dropped records that it had not read"
			}
			tableRow(w, quote(c.Name), quote(c.Prefix), quote(c.Owner), c.Position, c.Lag,
				config.Size(c.LagBytes).Rounded(), fromMillis(c.IdleMS).Round(time.Second).String()+" ago", note)
		}
	})
}

func deleteConsumer(ctx context.Context, op *operator, args []string) error {
	consumers, err := op.client.Consumers(ctx)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(consumers, func(c admin.Consumer) bool { return c.Name == args[0] })
	if at < 0 {
		return fmt.Errorf("no consumer is named %q; \"harrowgate consumers\" lists them", args[0])
	}
	if _, err := op.client.Commit(ctx, admin.Change{DeleteConsumer: args[0]}); err != nil && !errors.Is(err, admin.ErrNotFound) {
		return err
	}
	c := consumers[at]
	return op.printf(map[string]any{"deleted": c}, "Deleted consumer %s, which had read %s through commit %d.", quote(c.Name), quote(c.Prefix), c.Position)
}
