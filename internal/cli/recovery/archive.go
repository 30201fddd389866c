package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// relistTimeout is added to a command's own, for logging the volumes of a switch.
const relistTimeout = time.Minute

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "archive",
		Short:   "Mend or move the archive of old unread records",
		Long:    `Mend or move the archive of old unread records. "retention --archive" turns it on.`,
		Example: "  harrowgate archive switch --dir grid --from /mnt/second/grid",
		Args:    cobra.NoArgs,
	}
	cmd.AddCommand(newArchiveSwitchCommand(), newArchiveGiveUpCommand())
	return cmd
}

func newArchiveSwitchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "switch --from URL",
		Short: "Have the replicas read the archived records from another backup",
		Long: `Have the replicas read the archived records from another backup, or from a copy of the store.

Every backup of the cluster has all of them, once "backup verify" passes. So use this if the
archive's store is lost or damaged, or is to move. Each replica should be able to read the URL,
and nothing changes unless most can.
With the archive's own URL, it makes a lost index anew, and replaces other lost objects where
that store has their entries twice.

Nothing is deleted. Where newer records go is set by "retention --archive".`,
		Example: "  harrowgate archive switch --dir grid --from 's3://second/grid?endpoint=https://s3.example'",
		Args:    cobra.NoArgs,
	}
	flags := cli.AddArchiveFlags(cmd, "the backup's ")
	return cli.OnClusterInSteps(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		from, err := flags.Open()
		if err != nil {
			return err
		}
		reports := make([]salvage.Report, len(op.Groups))
		var lacks error
		for group := range reports {
			if err := switchArchive(ctx, op, group, from, func(archived.Volume) bool { return true }, &reports[group]); err != nil {
				return fmt.Errorf("group %d: %w", group, err)
			} else if lacked := reports[group].Unarchived; lacked != "" {
				lacks = fmt.Errorf("group %d still reads some records where it did, since this backup lacks %s", group, lacked)
			}
		}
		var stores [][]salvage.SharedArchive
		for i := range reports {
			stores = append(stores, cli.OrEmpty(reports[i].Archive))
		}
		return errors.Join(op.Print(map[string]any{"groups": stores}, func(w io.Writer) {
			for group := range stores {
				if len(stores[group]) == 0 {
					fmt.Fprintf(w, "Group %d has no archived records.\n", group)
				}
				for _, s := range stores[group] {
					fmt.Fprintf(w, "Group %d reads %s from %s.\n", group, config.Size(s.Bytes).Rounded(), cli.Quote(s.Store))
					writeHold(w, s)
				}
			}
		}), lacks)
	})
}

func askVolumes(ctx context.Context, op *cli.Operator, group int) (archived.List, wire.Commit, error) {
	ctx, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	return op.Groups[group].Volumes(ctx)
}

// switchArchive has a running group read the chosen volumes of its archive from a backup, as far as that has them. It notes the outcome in the report.
func switchArchive(ctx context.Context, op *cli.Operator, group int, from *backup.Archive, chosen func(archived.Volume) bool, report *salvage.Report) error {
	all, err := from.Catalog(ctx)
	if err != nil {
		return err
	}
	list, spent, err := askVolumes(ctx, op, group)
	if err != nil {
		return err
	}
	relistings, lacks, err := from.Relistings(ctx, slices.DeleteFunc(slices.Clone(list.Proved()), func(v archived.Volume) bool { return !chosen(v) }), spent)
	if err != nil {
		return err
	}
	kept, err := readyStore(ctx, op, group, from, list, relistings)
	if err != nil {
		return err
	}
	if all.Cluster != op.Cluster.ID.String() {
		relistings = append(relistings, slices.DeleteFunc(list.Drops(kept.Store), func(r archived.Relisting) bool { return !chosen(archived.Volume{Store: r.Store}) })...)
	}
	committing, cancel := context.WithTimeout(ctx, op.Timeout+relistTimeout)
	defer cancel()
	if err = op.Groups[group].Relist(committing, relistings); err == nil {
		list, _, err = askVolumes(ctx, op, group)
	}
	if err != nil {
		return err
	}
	known := append([]salvage.SharedArchive{kept}, report.Archive...)
	report.Archive, report.Unarchived = salvage.SharedArchives(list), lacks.String()
	report.LockedOut = slices.DeleteFunc(slices.Clone(report.LockedOut), func(store string) bool {
		return !slices.ContainsFunc(list.Proved(), func(v archived.Volume) bool { return v.Store == store && v.Lock != 0 })
	})
	for i := range report.Archive {
		for _, k := range known {
			if s := &report.Archive[i]; s.Store == k.Store {
				s.Hold, s.Trouble = cmp.Or(s.Hold, k.Hold), k.Trouble
			}
		}
	}
	return nil
}

// readyStore fails unless most replicas can read the store that some relistings name, and that will keep their entries.
func readyStore(ctx context.Context, op *cli.Operator, group int, from *backup.Archive, list archived.List, relistings []archived.Relisting) (salvage.SharedArchive, error) {
	kept := salvage.SharedArchive{Store: from.Store.String()}
	if err := op.Groups[group].TryRelistings(ctx, relistings); err != nil {
		return kept, fmt.Errorf("nothing was changed, since most replicas cannot read %s:\n%w", cli.Quote(kept.Store), err)
	}
	for _, r := range relistings {
		for _, l := range r.Labels {
			kept.Claims = kept.Claims.With(archived.Claim{Group: list.All()[archived.Search(list.All(), r.Last)].Group, First: l.First, Last: l.Last})
		}
	}
	if len(kept.Claims) == 0 {
		return kept, nil
	}
	err := kept.Keep(ctx, from.Store, op.Cluster.ID, group)
	if err == nil && kept.Trouble != "" {
		err = errors.New(kept.Trouble)
	}
	if err != nil {
		return kept, fmt.Errorf("nothing was changed, since that store may not keep the records: %w", err)
	}
	return kept, nil
}

// readArchiveFromBackup has a promoted standby, which has its parent's list of volumes, read them from the backup that it followed.
// It leaves alone those that have moved to any other store since. unopened is why the backup could not be opened.
func readArchiveFromBackup(ctx context.Context, op *cli.Operator, url string, from *backup.Archive, unopened error, groups []salvage.Restored) {
	for i := range groups {
		report := &groups[i].Report
		inherited := report.Archive
		// Within one store a switch only mends, which is no reason to wait for a store that has not just answered.
		if !slices.ContainsFunc(inherited, func(s salvage.SharedArchive) bool { return s.Store != url || s.Hold != "" }) {
			continue
		}
		err := unopened
		if err == nil {
			err = op.Connect(op.Timeout)
		}
		if err == nil {
			err = switchArchive(ctx, op, groups[i].Group, from, func(v archived.Volume) bool {
				return slices.ContainsFunc(inherited, func(s salvage.SharedArchive) bool { return s.Store == v.Store })
			}, report)
			op.Groups.Close()
		}
		if err != nil {
			op.Warn(fmt.Errorf("group %d still reads its archived records as the old cluster did (%w); to end that, run: harrowgate archive switch --dir %s --from %s",
				groups[i].Group, err, cli.ShellWords(op.Cluster.Dir), cli.ShellWords(url)))
		}
	}
}

func writeArchive(w io.Writer, report salvage.Report) {
	if report.Unarchived != "" {
		fmt.Fprintf(w, "The backup LACKS some archived records: %s. A reader of those stops unless the store below has them.\n", report.Unarchived)
	}
	for _, store := range report.LockedOut {
		fmt.Fprintf(w, "Its replicas LACK the keys of some archived records, since the old folder lacks the ticket key that locks them. Once they run, run: harrowgate archive switch --from %s --key FILE\n", cli.ShellWords(store))
	}
	for _, s := range report.Archive {
		fmt.Fprintf(w, "%s of its older records were not copied. Its replicas read them from %s, so keep that.\n", config.Size(s.Bytes).Rounded(), cli.Quote(s.Store))
		writeHold(w, s)
	}
}
