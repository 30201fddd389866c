package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/recordline"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from URL --out FOLDER",
		Short: "Go back in time: make a new cluster from a backup",
		Long: `Go back in time: make a new cluster from a backup.

It has the records, consumers' positions and tags of the backup's end, or of --until,
and the newest revocations. Gateways keep their credentials. A write that was under
way ends as "may have run", and never runs twice.

--dir is the old cluster's folder, or a copy of its cluster.toml and authority/.
Use the newest. The new cluster has the same hosts, unless you give others.

With --replace-parent the old cluster stops for good if it learns of the new one.
Leave it out only for a rehearsal.

Start the new cluster, and then run "harrowgate restore finish".`,
		Example: `  harrowgate restore --dir grid --from /mnt/backups/grid --out grid2 --replace-parent
  harrowgate restore --dir grid --from /mnt/backups/grid --out trial --until 2027-01-06T14:30:00Z --replicas t0,t1,t2 --edges t3`,
		Args: cobra.NoArgs,
	}
	flags := addSuccessorFlags(cmd)
	untilText := cmd.Flags().String("until", "", "leave out what was logged after this `time` (2027-01-06T14:30:00Z), date in UTC, or so long ago (90m)")
	afterFall := cmd.Flags().Bool("after-clocks-fell", false, "if the replicas' clocks were set back, so that the time of --until came again, take the last")
	replace := cmd.Flags().Bool("replace-parent", false, "state that the new cluster replaces the old, which then stops if it comes back")
	withoutMissing := cmd.Flags().Bool("without-missing-records", false, "go on although the backup lacks archived records; the new cluster looks for those in the old archive")
	olderAuthority, revoked := addOlderAuthorityFlag(cmd), addRevocationsFlags(cmd)
	cmd.AddCommand(newRestoreFinishCommand())
	return cli.OnFolder(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		restore, err := flags.restore(op.Cluster)
		if err != nil {
			return err
		}
		if restore.OlderAuthority, restore.AfterFall, restore.Revoked = *olderAuthority, *afterFall, *revoked; *afterFall && *untilText == "" {
			return errors.New("--after-clocks-fell needs --until")
		}
		restore.WithoutMissing = *withoutMissing
		var until time.Time
		if *untilText != "" {
			if until, err = recordline.ParseSince(*untilText, time.Now()); err != nil || until.IsZero() {
				return fmt.Errorf("--until: %w", cmp.Or(err, errors.New("no backup is that old")))
			}
		}
		witnesses := witnessesOf(op, op.Cluster, salvage.Survivor{}, restore.From.Store.String())
		restore.Seen, restore.Leave = witnesses.read(ctx), witnesses.leaver(ctx)
		defer showReading(op.Output, restore.From)()
		_, absent := os.Lstat(restore.Dir)
		successor, groups, err := restore.Run(ctx, until, *replace)
		if err != nil && absent != nil {
			_ = os.Remove(restore.Dir) // which Run has left empty
		}
		if _, lacks := errors.AsType[salvage.LackError](err); lacks {
			return fmt.Errorf("%w.\nTo restore the wanted time without those records, add --without-missing-records", explainDamage(ctx, restore.From, until, err))
		} else if backup.IsDamage(err) {
			return explainDamage(ctx, restore.From, until, err)
		} else if err != nil {
			return err
		}
		keepArchives(ctx, op.Output, successor, groups)
		if *replace {
			postStatement(ctx, op.Output, restore.From.Store.String(), successor, putStatement)
		}
		return op.Print(restoredCluster{successor.ID, groups[0].Cursor, groups}, func(w io.Writer) {
			fmt.Fprintf(w, "Made cluster %v in %s.\n", successor.ID, successor.Dir)
			writeRestored(w, successor, groups, *replace)
			fmt.Fprintln(w, "Copy each new folder to its host, and start them all. The first replica of each group holds its data.")
			fmt.Fprintf(w, "Then run: harrowgate restore finish --dir %s\n", cli.ShellWords(successor.Dir))
		})
	})
}

func addOlderAuthorityFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("older-authority", false, "go on although the old cluster had a newer authority, which is lost; credentials from that one will not work")
}

type restoredCluster struct {
	Cluster config.ID          `json:"cluster"`
	Cursor  string             `json:"cursor"`
	Groups  []salvage.Restored `json:"groups"`
}

func writeRestored(w io.Writer, successor config.Cluster, groups []salvage.Restored, replaces bool) {
	for _, g := range groups {
		fmt.Fprintf(w, "Group %d is as it was at %s, after commit %d. Later writes are not in it.\n", g.Group, g.Time.Format(catalog.TimeLayout), g.Through)
		if g.Again {
			fmt.Fprintln(w, "Its clocks were then set back, and later reached that time again. To restore that one, add --after-clocks-fell.")
		} else if g.MayRecur {
			fmt.Fprintln(w, "Its clocks were then set back, and the backup ends before they reached that time again. If you meant the later one, restore without --until.")
		}
		writeDamage(w, g.Report, successor.DiskBudget)
		writeEarlier(w, g.Report)
	}
	first := groups[0].Report
	writePostponed(w, first)
	writeUnheld(w, first)
	if first.Unrecorded != "" {
		fmt.Fprintf(w, "The old cluster's folder could not record this (%s).\n", first.Unrecorded)
	}
	fmt.Fprintf(w, "It has the newest revocations and limits, and keeps records %s. If that is wrong, change it before you finish.\n", clusterstatus.DescribeRetention(first.Retention))
	if first.Retention.Archive != "" {
		fmt.Fprintln(w, `It adds nothing to the old cluster's archive. Start a backup to a new URL, and give that to "harrowgate retention --archive".`)
	}
	fmt.Fprintln(w, "A consumer that keeps its own position is stopped, with an error that gives the cursor to go on from.")
	if replaces {
		fmt.Fprintf(w, "It replaces the old cluster. An old replica stops for good once a client or its backup shows it that, or you copy %s into its folder.\n", folders.StatementPath(successor))
	} else {
		fmt.Fprintln(w, "Without --replace-parent this is a rehearsal: the old cluster goes on, and a client that lists the edges of both writes to either.")
	}
}

// explainDamage reads the whole backup, to find the last time that can be restored in place of the one that was wanted.
func explainDamage(ctx context.Context, archive *backup.Archive, until time.Time, damage error) error {
	v, err := archive.Verify(ctx)
	if err != nil {
		return fmt.Errorf("nothing was restored, because %w", damage)
	}
	for _, span := range slices.Backward(v.Times) {
		if until.IsZero() || span.Through.Before(until) {
			return fmt.Errorf("nothing was restored, because %w. The last time that is whole is: --until %s", damage, span.Through.Format(catalog.TimeLayout))
		}
	}
	return fmt.Errorf("nothing was restored, because %w. The backup can restore %v", damage, v.Times)
}

// successorFlags are those that restore and standby share.
type successorFlags struct {
	*cli.ArchiveFlags
	cmd                               *cobra.Command
	out, listen                       string
	replicas, edges                   []string
	edgesPerHost, basePort, groupSize int
	readSites                         func([]string) ([]string, config.Sites, error)
	budget                            *config.Size
}

func addSuccessorFlags(cmd *cobra.Command) *successorFlags {
	f, flags := &successorFlags{cmd: cmd, ArchiveFlags: cli.AddArchiveFlags(cmd, "the backup's "), readSites: placement.AddSiteFlag(cmd)}, cmd.Flags()
	flags.StringVar(&f.out, "out", "", "the new cluster's `folder`")
	flags.StringSliceVar(&f.replicas, "replicas", nil, "the new replicas' `hosts`, as for init")
	flags.IntVar(&f.groupSize, "group-size", 0, "replicas in each group on those hosts: 5 or 3 (default 5, or 3 on three hosts)")
	flags.StringSliceVar(&f.edges, "edges", nil, "the new edges' `hosts`")
	flags.IntVar(&f.edgesPerHost, "edges-per-host", 1, "edge processes on each of those hosts")
	flags.IntVar(&f.basePort, "base-port", config.DefaultBasePort, "replicas listen from this port up, and edges from 100 above it; given alone, it moves the ports on the old hosts")
	flags.StringVar(&f.listen, "listen", "", "the IP `address` that nodes bind on the new hosts (default every interface, or loopback for a loopback host)")
	f.budget = placement.AddBudgetFlag(cmd, "the new replicas' disk budget (default that of the old cluster.toml)")
	return f
}

func (f *successorFlags) restore(old config.Cluster) (r salvage.Restore, err error) {
	switch given := f.cmd.Flags().Changed; {
	case f.out == "":
		return r, errors.New("give the new cluster's folder with --out")
	case f.edgesPerHost < 1 || f.edgesPerHost > placement.MaxEdgesPerHost || given("edges-per-host") && !given("edges"):
		return r, fmt.Errorf("--edges-per-host must be from 1 to %d, and needs --edges", placement.MaxEdgesPerHost)
	case (given("group-size") || given("listen")) && !given("replicas") && !given("site"):
		return r, errors.New("--group-size and --listen need --replicas or --site")
	}
	r = salvage.Restore{Old: old, Dir: f.out, Place: f.place}
	if r.From, err = f.Open(); err == nil && bucket.Contains(r.From.Store, f.out) {
		err = errors.New("--out lies within the backup, which must not hold the authority's key")
	}
	return r, err
}

func (f *successorFlags) place(c config.Cluster) (config.Cluster, error) {
	c.DiskBudget = cmp.Or(*f.budget, c.DiskBudget)
	replicas, sites, err := f.readSites(f.replicas)
	spec, edges, moved := config.Spec{Groups: c.GroupCount(), Sites: sites, ListenHost: f.listen}, f.edges, f.cmd.Flags().Changed("base-port")
	if err == nil && len(replicas) > 0 {
		replicas, err = placement.Deal(spec, replicas, f.groupSize)
	}
	if err != nil {
		return c, err
	}
	sameReplicas := len(replicas) == 0
	for i := 0; i < len(c.Replicas) && moved && sameReplicas; i++ {
		replicas = append(replicas, config.Host(c.Replicas[i].Peer))
	}
	for i := 0; i < len(c.Edges) && moved && len(f.edges) == 0; i++ {
		edges = append(edges, config.Host(c.Edges[i].Binary))
	}
	if err = spec.Place(replicas, edges, f.edgesPerHost, f.basePort); moved && sameReplicas {
		c.Replicas, c.FirstPort, spec.Replicas = spec.Replicas, 0, nil // the groups keep their sizes and sites
	}
	return c.WithHosts(spec), err
}
