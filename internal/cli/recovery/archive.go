package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
)

// holdTimeout bounds the work in one store, for one group.
const holdTimeout = time.Minute

// keepArchive has each store keep what one group of a successor needs of it, and notes the outcome in the report.
func keepArchive(ctx context.Context, successor config.ID, group int, report *salvage.Report) {
	for i := range report.Archive {
		shared := &report.Archive[i]
		text, _ := json.Marshal(shared)
		ctx, cancel := context.WithTimeoutCause(ctx, holdTimeout, errSilentStore)
		printed, err := runApart(ctx, "backup", "hold", "--", successor.String(), strconv.Itoa(group), string(text))
		if cancel(); err == nil {
			err = json.Unmarshal([]byte(printed), shared)
		}
		if err != nil {
			shared.Trouble = err.Error()
		}
	}
}

func keepArchives(ctx context.Context, successor config.ID, groups []salvage.Restored) {
	for i := range groups {
		keepArchive(ctx, successor, groups[i].Group, &groups[i].Report)
	}
}

func newHoldCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "hold CLUSTER GROUP JSON",
		Short:  "Do the part of going back in time that keeps an archive from being pruned",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			var successor config.ID
			var shared salvage.SharedArchive
			group, err := strconv.Atoi(args[1])
			if err = errors.Join(err, successor.UnmarshalText([]byte(args[0])), json.Unmarshal([]byte(args[2]), &shared)); err != nil {
				return err
			}
			shared.Keep(cmd.Context(), successor, group)
			return json.NewEncoder(cmd.OutOrStdout()).Encode(shared)
		},
	}
}

func newArchiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "archive",
		Short:   "Mend or move the archive of old unread records",
		Long:    `Mend or move the archive of old unread records. "retention --archive" turns it on.`,
		Example: "  harrowgate archive switch --dir grid --from /mnt/second/grid",
		Args:    cobra.NoArgs,
	}
	cmd.AddCommand(newArchiveSwitchCommand())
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
			if err := switchArchive(ctx, op, group, from, &reports[group]); err != nil {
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

// switchArchive has a running group read its archive from a backup, as far as that has it. It notes the outcome in the report.
func switchArchive(ctx context.Context, op *cli.Operator, group int, from *backup.Archive, report *salvage.Report) error {
	volumes := func() (archived.List, wire.Commit, error) {
		ctx, cancel := context.WithTimeout(ctx, op.Timeout)
		defer cancel()
		return op.Groups[group].Volumes(ctx)
	}
	all, err := from.Catalog(ctx)
	if err != nil {
		return err
	}
	list, spent, err := volumes()
	if err == nil {
		err = from.Inspect(ctx, list, spent)
	}
	if err != nil {
		return err
	}
	relistings, lacked, err := from.Relistings(ctx, list, spent, all.Cluster != op.Cluster.ID.String())
	if err != nil {
		return err
	}
	if err := op.Groups[group].TryRelistings(ctx, relistings); err != nil {
		return fmt.Errorf("nothing was changed, since most replicas cannot read %s:\n%w", cli.Quote(from.Store.String()), err)
	}
	kept := salvage.SharedArchive{Store: from.Store.String()}
	for _, r := range relistings {
		if len(r.Labels) > 0 {
			kept.Claims = kept.Claims.With(archived.Claim{Group: list.All()[archived.Search(list.All(), r.Last)].Group, First: r.Labels[0].First, Last: r.Last})
		}
	}
	if len(kept.Claims) > 0 {
		if kept.Keep(ctx, op.Cluster.ID, group); kept.Trouble != "" {
			return fmt.Errorf("nothing was changed, since that store may not keep the records: %s", kept.Trouble)
		}
	}
	committing, cancel := context.WithTimeout(ctx, op.Timeout+holdTimeout)
	defer cancel()
	if err = op.Groups[group].Relist(committing, relistings); err == nil {
		list, _, err = volumes()
	}
	if err != nil {
		return err
	}
	known := append([]salvage.SharedArchive{kept}, report.Archive...)
	report.Archive, report.Unarchived = salvage.SharedArchives(list), lacked
	for i := range report.Archive {
		for _, k := range known {
			if s := &report.Archive[i]; s.Store == k.Store {
				s.Hold, s.Trouble = cmp.Or(s.Hold, k.Hold), k.Trouble
			}
		}
	}
	return nil
}

// readArchiveFromBackup has a promoted standby, which has its parent's list of volumes, read them from the backup that it followed.
// unopened is why that could not be opened.
func readArchiveFromBackup(ctx context.Context, op *cli.Operator, url string, from *backup.Archive, unopened error, groups []salvage.Restored) {
	for i := range groups {
		report := &groups[i].Report
		if !slices.ContainsFunc(report.Archive, func(s salvage.SharedArchive) bool { return s.Store != url }) {
			continue
		}
		err := unopened
		if err == nil {
			err = op.Connect(op.Timeout)
		}
		if err == nil {
			err = switchArchive(ctx, op, groups[i].Group, from, report)
			op.Groups.Close()
		}
		if err != nil {
			op.Warn(fmt.Errorf("group %d still reads its archived records from the old cluster's archive (%w); to end that, run: harrowgate archive switch --dir %s --from %s",
				groups[i].Group, err, cli.ShellWords(op.Cluster.Dir), cli.ShellWords(url)))
		}
	}
}

func writeArchive(w io.Writer, report salvage.Report) {
	if report.Unarchived != "" {
		fmt.Fprintf(w, "The backup LACKS some archived records, first %s. A reader of those stops unless the store below has them.\n", report.Unarchived)
	}
	for _, s := range report.Archive {
		fmt.Fprintf(w, "%s of its older records were not copied. Its replicas read them from %s, so keep that.\n", config.Size(s.Bytes).Rounded(), cli.Quote(s.Store))
		writeHold(w, s)
	}
}

func writeHold(w io.Writer, s salvage.SharedArchive) {
	if s.Hold != "" {
		fmt.Fprintf(w, "The object %s there keeps them from being pruned. Delete it once they have been read, or if you give this cluster up.\n", s.Hold)
	}
	if s.Trouble != "" {
		fmt.Fprintf(w, "They may NOT all be there: %s. Stop any backup that prunes that store.\n", s.Trouble)
	}
}
