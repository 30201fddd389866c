package consume

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/sink/postgres"
)

func newSinkCommand() *cobra.Command {
	return cli.CommandGroup("sink", "Copy records into a database, each exactly once", newSinkPostgresCommand())
}

func newSinkPostgresCommand() *cobra.Command {
	var source reading
	var dsn, table string
	var cfg postgres.Config
	cmd := &cobra.Command{
		Use:   "postgres [PREFIX]",
		Short: "Copy the records of the topics that begin with a prefix into a PostgreSQL table",
		Long: `Copy the records of every topic that begins with PREFIX into a PostgreSQL table,
which is created if it does not exist. The command ends when it has caught up,
unless --follow.

Each record becomes one row, however the sink, the database or the cluster
fails: rows and their cursor are stored in one transaction. The cursor is in the
table harrowgate_sinks. A second copy of a sink takes over, and ends the first.

The cluster retains the records that --name has yet to store. With --share,
several workers divide the gateways among them.`,
		Example: `  harrowgate sink postgres meters/ --dir demo --name billing --dsn postgres://sink@db/meters --table readings
  harrowgate sink postgres meters/ --edges edge1:7500 --credential billing.pem --name billing --table readings --share 0/4 --follow`,
		Args: cli.Arguments(0, 1, "at most one topic prefix"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if source.cfg.Name == "" || table == "" {
				return errors.New("a sink needs --name and --table")
			}
			if cfg.Table, err = postgres.ParseTable(table); err != nil {
				return fmt.Errorf("--table: %w", err)
			}
			if cfg.Database, err = pgx.ParseConfig(dsn); err != nil {
				return fmt.Errorf("--dsn: %w", err)
			}
			if err := source.configure(cmd, args); err != nil {
				return err
			}
			cfg.Consumer, cfg.Follow, cfg.Timeout = source.cfg, source.follow, source.ReachWithin
			cfg.Tell = func(notice string) { fmt.Fprintln(cmd.ErrOrStderr(), "harrowgate:", notice) }
			rows, err := postgres.Run(cmd.Context(), cfg)
			switch missed, hasMissed := errors.AsType[*postgres.MissedError](err); {
			case errors.Is(err, postgres.ErrUnrelated):
				return fmt.Errorf("%w. If this is the right cluster, run this again with --other-cluster, which stores no record twice", err)
			case hasMissed:
				return fmt.Errorf("%w. First raise any limit that is dropping them. Before the sink goes on, a backup may give the missing records: %s", adviseSkipping(err), replayCommand(cmd, &cfg.Consumer, missed))
			case err != nil && (!cfg.Follow || cmd.Context().Err() == nil):
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Rows added to %s: %d\n", table, rows)
			return nil
		},
	}
	source.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&dsn, "dsn", "", "the database's `URL`, or its settings as key=value; PGHOST, PGPASSWORD, ~/.pgpass and the like give what it leaves out")
	flags.StringVar(&table, "table", "", "the table, as `NAME` or SCHEMA.NAME; capitals count")
	flags.BoolVar(&cfg.OtherCluster, "other-cluster", false, "add this cluster's records though the table has those of another")
	return cmd
}

// replayCommand returns the command that prints from a backup what a sink has missed.
func replayCommand(cmd *cobra.Command, sink *client.ConsumerConfig, missed *postgres.MissedError) string {
	command := fmt.Sprintf("harrowgate consume %q --from BACKUP --json", sink.Prefix)
	if sink.Share.Count != 0 {
		command += fmt.Sprint(" --share ", sink.Share)
	}
	if !missed.Since.IsZero() {
		command += " --since " + missed.Since.UTC().Format(time.RFC3339Nano)
	}
	if !missed.Until.IsZero() {
		command += " --until " + missed.Until.UTC().Format(time.RFC3339Nano)
	}
	if missed.From != "" {
		command += " --after " + string(missed.From)
	}
	for _, gap := range missed.Gaps {
		command += fmt.Sprintf(" --commits "+commitsFormat, gap.Group, missed.Groups, gap.After+1, gap.Through)
	}
	command += " --only-gone"
	for _, name := range []string{"dir", "edges", "credential"} {
		if flag := cmd.Flags().Lookup(name); flag.Changed {
			command += " --" + name + " " + shellWord(flag)
		}
	}
	return command
}

// shellWord returns a flag's value as it can be typed.
func shellWord(flag *pflag.Flag) string {
	word := flag.Value.String()
	if list, is := flag.Value.(pflag.SliceValue); is {
		word = strings.Join(list.GetSlice(), ",")
	}
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

var plainWord = regexp.MustCompile(`^[\w./:,@-]+$`)
