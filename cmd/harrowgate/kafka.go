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
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() {
	register(func() *cobra.Command {
		return cli.CommandGroup("kafka", "Name the topics that Kafka clients can read", newKafkaAddCommand(), newKafkaListCommand(), newKafkaRemoveCommand())
	})
}

type kafkaTopic struct {
	wire.KafkaTopic
	Partitions int `json:"partitions"`
}

func kafkaTopicOf(op *cli.Operator, t wire.KafkaTopic) kafkaTopic {
	return kafkaTopic{t, int(t.Shares) * len(op.Groups)}
}

// kafkaServers returns the addresses from which Kafka clients can start.
func kafkaServers(ctx context.Context, op *cli.Operator) []string {
	op.LearnEdges(ctx)
	return slices.DeleteFunc(op.Cluster.KafkaAddresses(), func(address string) bool { return address == "" })
}

func newKafkaAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Let Kafka clients read a prefix as a topic",
		Long: `Let Kafka clients read a prefix as a topic. No record is copied.

Each share of each group is a partition, and a gateway's records all lie in one.
Neither the prefix nor the number of shares can be changed later.`,
		Example: "  harrowgate kafka add meters --prefix meters/ --shares 8 --dir grid",
		Args:    cli.OneArgument("the topic's name"),
	}
	prefix := cmd.Flags().String("prefix", "", "the Harrowgate topics whose records it has")
	shares := cmd.Flags().Int("shares", 8, "its partitions in each group")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, args []string) error {
		switch hint := wire.WildcardHint(*prefix); {
		case *prefix == "":
			return errors.New("say which records the topic has, as in --prefix meters/")
		case hint != "":
			return errors.New(hint)
		case *shares < 1 || *shares > wire.MaxShares:
			return fmt.Errorf("--shares is %d, and must be from 1 to %d", *shares, wire.MaxShares)
		}
		topic := kafkaTopicOf(op, wire.KafkaTopic{Name: args[0], Prefix: *prefix, Shares: uint16(*shares)})
		if _, err := op.Groups.SetKafkaTopic(ctx, topic.KafkaTopic); err != nil {
			return err
		}
		return op.Printf(topic, "The Kafka topic %s has the records of %s, in %d partitions.\nbootstrap.servers=%s",
			topic.Name, cli.Quote(topic.Prefix), topic.Partitions, strings.Join(kafkaServers(ctx, op), ","))
	})
}

func newKafkaListCommand() *cobra.Command {
	return cli.OnCluster(&cobra.Command{
		Use:     "list",
		Short:   "List the Kafka topics, and the addresses for Kafka clients",
		Example: "  harrowgate kafka list --dir grid",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, op *cli.Operator, _ []string) error {
		defined, err := op.Groups.KafkaTopics(ctx)
		if err != nil {
			return err
		}
		topics, servers := []kafkaTopic{}, kafkaServers(ctx, op)
		for _, t := range defined {
			topics = append(topics, kafkaTopicOf(op, t))
		}
		return op.Print(map[string]any{"topics": topics, "servers": servers}, func(w io.Writer) {
			cli.TableRow(w, "TOPIC", "PREFIX", "SHARES", "PARTITIONS")
			for _, t := range topics {
				cli.TableRow(w, t.Name, cli.Quote(t.Prefix), t.Shares, t.Partitions)
			}
			fmt.Fprintf(w, "\nbootstrap.servers=%s\n", strings.Join(servers, ","))
		})
	})
}

func newKafkaRemoveCommand() *cobra.Command {
	return cli.OnCluster(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a Kafka topic, but neither its records nor its consumer groups' offsets",
		Example: "  harrowgate kafka remove meters --dir grid",
		Args:    cli.OneArgument("the topic's name"),
	}, func(ctx context.Context, op *cli.Operator, args []string) error {
		was, err := op.Groups.SetKafkaTopic(ctx, wire.KafkaTopic{Name: args[0]})
		if err != nil {
			return err
		}
		return op.Printf(map[string]any{"removed": was.Name}, "Removed the Kafka topic %[1]s. Its consumer groups still hold their unread records: "+
			"\"harrowgate consumers\" lists them as GROUP@%[1]s, and \"harrowgate consumers delete\" ends one.", was.Name)
	})
}
