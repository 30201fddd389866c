package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() { register(newTopicsCommand) }

func newTopicsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "topics [PREFIX]",
		Short: "List topics, or delete them",
		Long: `List topics, or delete them.

RECORDS is a topic's next offset in one group, so it counts released records too.
If both sides of a split write to a topic, each has a row that includes the
records from before the split.

--delete forgets the topics of a prefix of which no group retains a record, which
makes room for others. With --discard it forgets the rest too, and their unread
records no longer hold the log. A topic that is written again starts at offset 0.`,
		Example: "  harrowgate topics --dir grid\n  harrowgate topics meters/ --dir grid --json\n  harrowgate topics junk/ --delete --dir grid",
		Args:    cli.Arguments(0, 1, "at most one topic prefix"),
	}
	remove := cmd.Flags().Bool("delete", false, "forget the prefix's topics that have no retained records")
	discard := cmd.Flags().Bool("discard", false, "with --delete, also those that have: unread records may then be dropped")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		prefix := strings.Join(args, "")
		if *remove && prefix == "" || *discard && !*remove {
			return errors.New("--delete needs a prefix, and --discard needs --delete")
		}
		if *remove {
			return deleteTopics(ctx, op, admin.DeleteTopics{Prefix: prefix, Discard: *discard})
		}
		topics, err := topicsOf(ctx, op, prefix)
		if err != nil {
			return err
		}
		return op.Print(map[string]any{"topics": topics}, func(w io.Writer) {
			cli.TableRow(w, op.Heading("TOPIC", "RECORDS", "LAST COMMIT")...)
			for _, t := range topics {
				cli.TableRow(w, t.Row(cli.Quote(t.Name), t.Records, t.LastCommit)...)
			}
			if op.Cluster.Map().Version() > 0 && repeatsAName(topics) {
				fmt.Fprintln(w, "\nA topic's rows on both sides of a split each count its records from before the split.")
			}
		})
	})
}

// A topic is listed once for each group that has records of it, since each counts its own offsets.
type topicInGroup struct {
	admin.Topic
	cli.InGroup
}

func topicsOf(ctx context.Context, op *cli.Operator, prefix string) ([]topicInGroup, error) {
	topics, err := topicsOfEachGroup(ctx, op, prefix)
	return withoutInherited(op.Cluster.Map(), topics), err
}

// topicsOfEachGroup returns every group's rows, sorted by name.
func topicsOfEachGroup(ctx context.Context, op *cli.Operator, prefix string) ([]topicInGroup, error) {
	groups, err := cli.EachGroup(op, func(op *cli.Operator) (topics []topicInGroup, _ error) {
		for query := (admin.TopicQuery{Prefix: prefix, Limit: admin.MaxTopicPage}); ; query.After = topics[len(topics)-1].Name {
			page, err := op.Client.Topics(ctx, query)
			for _, t := range page {
				topics = append(topics, topicInGroup{t, op.InGroup()})
			}
			if err != nil || len(page) < query.Limit {
				return topics, err
			}
		}
	})
	topics := cli.OrEmpty(slices.Concat(groups...))
	slices.SortStableFunc(topics, func(a, b topicInGroup) int { return strings.Compare(a.Name, b.Name) })
	return topics, err
}

// repeatsAName reports whether a topic has several rows in a sorted list.
func repeatsAName(topics []topicInGroup) bool {
	for i := 1; i < len(topics); i++ {
		if topics[i].Name == topics[i-1].Name {
			return true
		}
	}
	return false
}

// withoutInherited drops the rows, of a sorted list, whose records another row counts too. Both sides of a split have every
// earlier topic. It is listed in each group that has written to it since, or else in the one that stored its records.
func withoutInherited(m *wire.Map, topics []topicInGroup) []topicInGroup {
	if m.Version() == 0 {
		return topics
	}
	kept := make([]topicInGroup, 0, len(topics))
	for first, end := 0, 0; first < len(topics); first = end {
		for end < len(topics) && topics[end].Name == topics[first].Name {
			end++
		}
		for _, t := range topics[first:end] {
			last := wire.Commit(t.LastCommit)
			if !slices.ContainsFunc(topics[first:end], func(other topicInGroup) bool {
				shared := m.Writer(*other.Group, last) == m.Writer(*t.Group, last) && other.Records >= t.Records
				return shared && (other.LastCommit > t.LastCommit || other.LastCommit == t.LastCommit && *other.Group < *t.Group)
			}) {
				kept = append(kept, t)
			}
		}
	}
	return kept
}

func deleteTopics(ctx context.Context, op *cli.Operator, what admin.DeleteTopics) error {
	began, err := op.CommitNumbers(ctx)
	if err != nil {
		return err
	}
	topics, err := topicsOfEachGroup(ctx, op, what.Prefix)
	if err != nil {
		return err
	}
	found := len(withoutInherited(op.Cluster.Map(), topics))
	if found == 0 {
		return fmt.Errorf("no topic begins with %q", what.Prefix)
	}
	prefixes := []string{what.Prefix}
	if !what.Discard {
		prefixes = prefixesToTidy(op.Cluster.Map(), what.Prefix, topics)
	}
	for done, prefix := range prefixes {
		_, err := op.Groups.CommitSince(ctx, admin.Change{DeleteTopics: &admin.DeleteTopics{Prefix: prefix, Discard: what.Discard}}, began)
		if err != nil && done > 0 {
			return fmt.Errorf("only the topics before %q have been dealt with, so run this again: %w", prefix, err)
		} else if err != nil {
			return err
		}
	}
	left, err := topicsOf(ctx, op, what.Prefix)
	switch {
	case err != nil:
		return err
	case len(left) > 0 && what.Discard:
		return fmt.Errorf("%d topics are left, such as %q, which were written to meanwhile", len(left), left[0].Name)
	case len(left) > 0:
		return fmt.Errorf("%d of %d topics are left, such as %q, since they have retained records; --discard deletes them too", len(left), found, left[0].Name)
	}
	return op.Printf(map[string]any{"deleted": found}, "Deleted the %d topics of %s.", found, cli.Quote(what.Prefix))
}
