package main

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
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

func init() { register(newBackupCommand) }

const urlUsage = "`URL`: a folder, or s3://BUCKET/PREFIX?endpoint=https://HOST"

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
	openStore := addStoreFlag(cmd, "to", "the backup's "+urlUsage)
	cmd.Flags().BoolVarP(&job.Follow, "follow", "f", false, "keep copying what is written")
	cmd.Flags().Var(&keep, "keep", "delete what no restore of the last so much time needs, such as 35d (default: delete nothing)")
	cmd.Flag("keep").DefValue = ""
	cmd.Flags().StringArrayVar(&job.Recipients, "encrypt-to", nil, "encrypt to this public `key`, from \"backup keygen\"; may be repeated")
	cmd.AddCommand(newBackupVerifyCommand(), newBackupKeygenCommand(), newBackupForgetCommand(), newExchangeTracesCommand())
	return onClusterInSteps(cmd, func(ctx context.Context, op *operator, _ []string) (err error) {
		if cmd.Flags().Changed("keep") && keep.Duration <= 0 {
			return errors.New("--keep must be above 0; to keep everything, leave it out")
		}
		if job.Store, err = openStore(); err != nil {
			return err
		}
		if bucket.Contains(job.Store, op.cluster.Dir) {
			return errors.New("the backup's folder would hold the cluster's, with its keys; give --to a folder of its own")
		}
		job.Cluster, job.Keep, job.Timeout = op.cluster, keep.Duration, op.timeout
		job.Tell = func(notice string) { op.warn(errors.New(notice)) }
		job.Opened = func() { _ = op.cluster.NoteBackup(job.Store.String()) } // the folder may be read-only
		writer, err := job.Run(ctx)
		if job.Follow && ctx.Err() != nil {
			return nil // the only way to end --follow
		} else if err != nil {
			return err
		}
		offer := writer.Catalog().Offer((*catalog.Catalog).Times)
		return op.print(map[string]any{"bytes": writer.Written(), "times": orEmpty(offer.Times)}, func(w io.Writer) {
			fmt.Fprintf(w, "Stored %v in %v, which now has all that the cluster had when this began.\n", config.Size(writer.Written()).Rounded(), job.Store)
			fmt.Fprintf(w, "With --until it can restore %v.\n", offer)
		})
	})
}

// addStoreFlag adds a flag that must be given. Its result opens that store.
func addStoreFlag(cmd *cobra.Command, name, usage string) func() (bucket.Store, error) {
	where := cmd.Flags().String(name, "", usage)
	return func() (bucket.Store, error) {
		if *where == "" {
			return nil, fmt.Errorf("give the backup's folder or URL with --%s", name)
		}
		return bucket.Open(*where)
	}
}

// archiveFlags are --from and --key.
type archiveFlags struct {
	openStore func() (bucket.Store, error)
	keyFile   string
}

func addArchiveFlags(cmd *cobra.Command, usage string) *archiveFlags {
	f := &archiveFlags{openStore: addStoreFlag(cmd, "from", usage+urlUsage)}
	cmd.Flags().StringVar(&f.keyFile, "key", "", "the `file` with the secret key, if the backup is encrypted")
	return f
}

func (f *archiveFlags) open() (archive *backup.Archive, err error) {
	archive = new(backup.Archive)
	if archive.Store, err = f.openStore(); err != nil {
		return nil, err
	}
	if archive.Store = bucket.Patient(archive.Store, time.Minute); f.keyFile != "" {
		archive.Keys, err = backup.ReadKeys(f.keyFile)
	}
	return archive, err
}

// showReading tells every few seconds how much of a backup has been read, until stop.
func showReading(out *output, archive *backup.Archive) (stop func()) {
	const every = 5 * time.Second
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(every); ; {
			select {
			case <-done:
				return
			case <-tick:
				group, percent := archive.Progress()
				out.warn(fmt.Errorf("read %v of the backup, and %d%% of the entries wanted of group %d", config.Size(archive.BytesRead()).Rounded(), percent, group))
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
	out, from := newOutput(cmd), addArchiveFlags(cmd, "the backup's ")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		archive, err := from.open()
		if err != nil {
			return err
		}
		defer showReading(out, archive)()
		v, err := archive.Verify(cmd.Context())
		if err != nil {
			return err
		}
		if err := archive.Report(cmd.Context(), v); err != nil {
			out.warn(fmt.Errorf("the backup's process does not learn of this result unless you run this with the right to write to the store: %w", err))
		}
		err = out.print(v, func(w io.Writer) {
			for _, fault := range v.Faults {
				fmt.Fprintln(w, fault)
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
		Args:    oneArgument("the file for the secret key"),
	}
	out := newOutput(cmd)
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
		return out.printf(map[string]string{"public_key": key.Recipient().String()}, "%v", key.Recipient())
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
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		if *to == "" {
			return errors.New("give the backup's URL with --to")
		}
		if store, err := bucket.Open(*to); err == nil {
			*to = store.String()
		}
		expected := false
		for _, group := range op.groups {
			_, err := group.Pulse(ctx, admin.PulseQuery{Forget: *to})
			if expected = expected || err == nil; err != nil && !errors.Is(err, admin.ErrNotFound) {
				return err
			}
		}
		if !expected {
			return fmt.Errorf("the cluster expects no backup to %q", *to)
		}
		return op.printf(map[string]string{"forgotten": *to}, "The cluster no longer expects a backup to %s.", *to)
	})
}
