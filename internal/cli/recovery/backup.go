package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
)

func newBackupCommand() *cobra.Command {
	var job backup.Job
	var keep config.Duration
	cmd := &cobra.Command{
		Use:   "backup --to URL [--follow]",
		Short: "Copy the running cluster to a folder or an S3 bucket",
		Long: `Copy the running cluster, with all its groups, to a folder or an S3 bucket.

It goes on where the last run stopped, and ends when it has all that the cluster
had at its start. With --follow it keeps copying, through any outage, and "status"
warns if it stops. Any time that it has copied can be restored.

The cluster keeps records for a following backup while it has room, but no write
waits for one. If records are deleted before they are copied, the backup has a
gap, which it reports, and makes a whole new copy.

An S3 store's keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. The backup has
none of the cluster's keys, so keep a copy of cluster.toml and authority/ elsewhere.`,
		Example: `  harrowgate backup --dir grid --to /mnt/backups/grid
  harrowgate backup --dir grid --to 's3://backups/grid?endpoint=https://s3.example' --follow --keep 35d --encrypt-to age1...`,
		Args: cobra.NoArgs,
	}
	openStore := cli.AddStoreFlag(cmd, "to", "the backup's "+cli.URLUsage)
	cmd.Flags().BoolVarP(&job.Follow, "follow", "f", false, "keep copying what is written")
	standsBy := cmd.Flags().Bool("stand-by", false, "with --follow, wait while another process fills the store, and take over 30s after it stops")
	cmd.Flags().Var(&keep, "keep", "delete what no restore of the last so much time needs, such as 35d (default: delete nothing)")
	cmd.Flag("keep").DefValue = ""
	cmd.Flags().StringArrayVar(&job.Recipients, "encrypt-to", nil, "encrypt to this public `key`, from \"backup keygen\"; may be repeated")
	cmd.AddCommand(newBackupVerifyCommand(), newBackupKeygenCommand(), newBackupForgetCommand(), newExchangeTracesCommand(), newHoldCommand())
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) (err error) {
		if cmd.Flags().Changed("keep") && keep.Duration <= 0 {
			return errors.New("--keep must be above 0; to keep everything, leave it out")
		}
		if *standsBy && !job.Follow {
			return errors.New("--stand-by needs --follow")
		}
		if job.Store, err = openStore(); err != nil {
			return err
		}
		if bucket.Contains(job.Store, op.Cluster.Dir) {
			return errors.New("the backup's folder would hold the cluster's, with its keys; give --to a folder of its own")
		}
		job.Cluster, job.Keep, job.Timeout = op.Cluster, keep.Duration, op.Timeout
		job.Tell = func(notice string) { op.Warn(errors.New(notice)) }
		job.Opened = func() { _ = registry.Of(op.Cluster).NoteBackup(job.Store.String()) } // the folder may be read-only
		var writer *backup.Writer
		if *standsBy {
			err = job.StandBy(ctx, backup.TakeOverAfter)
		} else {
			writer, err = job.Run(ctx)
		}
		if job.Follow && ctx.Err() != nil {
			return nil // the only way to end --follow
		} else if err != nil {
			return err
		}
		return printOffer(ctx, op.Output, job.Store, writer)
	})
}

// printOffer ends a backup that does not follow. It fails if the store has lost archived records.
func printOffer(ctx context.Context, out *cli.Output, store bucket.Store, writer *backup.Writer) error {
	offer, faults, err := writer.Offer(ctx)
	if err != nil {
		return fmt.Errorf("the log is stored, but the store has not said whether it has the archived records: %w", err)
	}
	has := ", which now has all that the cluster had when this began"
	if len(faults) > 0 {
		has, err = "", fmt.Errorf(`%s; "harrowgate backup verify" names all that is lost`, faults[0])
	}
	return errors.Join(out.Print(map[string]any{"bytes": writer.Written(), "times": cli.OrEmpty(offer.Times)}, func(w io.Writer) {
		fmt.Fprintf(w, "Stored %v in %v%s.\n", config.Size(writer.Written()).Rounded(), store, has)
		fmt.Fprintf(w, "With --until it can restore %v.\n", offer)
	}), err)
}

// showReading tells every few seconds how much of a backup has been read, until stop.
func showReading(out *cli.Output, archive *backup.Archive) (stop func()) {
	const every = 5 * time.Second
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(every); ; {
			select {
			case <-done:
				return
			case <-tick:
				group, percent := archive.Progress()
				out.Warn(fmt.Errorf("read %v of the backup, and %d%% of the entries wanted of group %d", config.Size(archive.BytesRead()).Rounded(), percent, group))
			}
		}
	}()
	return func() { done <- struct{}{} }
}

func newBackupVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify --from URL",
		Short: "Read a whole backup, and say which times it can restore",
		Long: `Read a whole backup, and say which times it can restore.

It names each object that is missing or damaged, and then exits non-zero.
It leaves a note of those in the store, so that the backup makes a new copy.
It needs no cluster, and may run beside "backup --follow".`,
		Example: "  harrowgate backup verify --from /mnt/backups/grid",
		Args:    cobra.NoArgs,
	}
	out, from := cli.NewOutput(cmd), cli.AddArchiveFlags(cmd, "the backup's ")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		archive, err := from.Open()
		if err != nil {
			return err
		}
		defer showReading(out, archive)()
		v, err := archive.Verify(cmd.Context())
		if err != nil {
			return err
		}
		if err := archive.Report(cmd.Context(), v); err != nil {
			out.Warn(fmt.Errorf("the backup's process does not learn of this result unless you run this with the right to write to the store: %w", err))
		}
		err = out.Print(v, func(w io.Writer) {
			for _, fault := range v.Faults {
				fmt.Fprintln(w, fault)
			}
			for _, hold := range v.Holds {
				fmt.Fprintf(w, "%s keeps archived records for another cluster. Delete it once that no longer needs them.\n", hold)
			}
			fmt.Fprintf(w, "Read %v of the backup of cluster %s. It can restore %v.\n", config.Size(v.Bytes).Rounded(), v.Cluster, v.Times)
			for group := 0; group < len(v.Groups) && len(v.Groups) > 1; group++ {
				fmt.Fprintf(w, "Of group %d it has %v.\n", group, v.Groups[group])
			}
		})
		if len(v.Faults) > 0 {
			return fmt.Errorf("the backup has %d missing or damaged objects", len(v.Faults))
		} else if v.Unfinished != "" {
			return errors.New(v.Unfinished)
		}
		return err
	}
	return cmd
}

func newBackupKeygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Make a key for encrypted backups",
		Long: `Write a new secret key to FILE, and print its public key, for "backup --encrypt-to".

Nobody can read the backup without FILE. A key from the program age-keygen does as well.`,
		Example: "  harrowgate backup keygen backup.key",
		Args:    cli.OneArgument("the file for the secret key"),
	}
	out := cli.NewOutput(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if _, err := os.Lstat(args[0]); err == nil {
			return fmt.Errorf("%s already exists, and a backup may need it", args[0])
		}
		key, err := age.GenerateX25519Identity()
		if err == nil {
			err = config.WritePrivate(args[0], fmt.Appendf(nil, "# public key: %v\n%v\n", key.Recipient(), key))
		}
		if err != nil {
			return err
		}
		return out.Printf(map[string]string{"public_key": key.Recipient().String()}, "%v", key.Recipient())
	}
	return cmd
}

func newBackupForgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forget --to URL",
		Short: "Have the cluster stop expecting a following backup",
		Long: `Have the cluster stop expecting a following backup, which ends its warning and its alert.

Stop that backup first. Nothing is deleted from its store.`,
		Example: "  harrowgate backup forget --dir grid --to /mnt/backups/grid",
		Args:    cobra.NoArgs,
	}
	to := cmd.Flags().String("to", "", "the backup's `URL`, as \"status\" shows it")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		if *to == "" {
			return errors.New("give the backup's URL with --to")
		}
		if store, err := bucket.Open(*to); err == nil {
			*to = store.String()
		}
		expected := false
		for _, group := range op.Groups {
			_, err := group.Pulse(ctx, admin.PulseQuery{Forget: *to})
			if expected = expected || err == nil; err != nil && !errors.Is(err, admin.ErrNotFound) {
				return err
			}
		}
		if !expected {
			return fmt.Errorf("the cluster expects no backup to %q", *to)
		}
		return op.Printf(map[string]string{"forgotten": *to}, "The cluster no longer expects a backup to %s.", *to)
	})
}
