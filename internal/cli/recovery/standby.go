package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/ops/standby"
)

func newStandbyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "standby --from URL --out FOLDER --replicas HOST,... --edges HOST,...",
		Short: "Make a cluster that follows a backup, ready to take over",
		Long: `Make the folders of a cluster that follows a backup, ready to take over.

--dir is the folder of the cluster that is backed up. Install and start the new
nodes as any others. Each replica then applies the backup as it grows, so it needs
the store's URL to work on its host, and an S3 store's keys in its environment.
No node serves a client until "harrowgate promote".

The new folder has a copy of the authority's key, and each replica's has that of --key.`,
		Example: "  harrowgate standby --dir grid --from 's3://backups/grid?endpoint=https://s3.example' --out west --replicas w0,w1,w2,w3,w4 --edges we0,we1",
		Args:    cobra.NoArgs,
	}
	flags := addSuccessorFlags(cmd)
	cmd.AddCommand(newStandbyStatusCommand(), newStandbyGrowCommand(), newPutStatementCommand())
	return cli.OnFolder(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		restore, err := flags.restore(op.Cluster)
		var key []byte
		if err == nil && flags.KeyFile != "" {
			key, err = os.ReadFile(flags.KeyFile)
		}
		if err != nil {
			return err
		}
		given := cmd.Flags().Changed
		if elsewhere := given("edges") && (given("replicas") || given("site")) || given("base-port") || folders.Readdressed(op.Cluster); !elsewhere {
			return errors.New("a standby runs beside its cluster, so give it --replicas and --edges, or another --base-port")
		}
		c, err := standby.Make(ctx, restore, key)
		if err == nil {
			err = placement.PrintCluster(op.Output, c, nil, nil)
		}
		if err == nil && !op.JSON {
			fmt.Fprintf(cmd.OutOrStdout(), "It is a standby, so it then only follows the backup. Watch it with: harrowgate standby status --dir %s\n", cli.ShellWords(c.Dir))
		}
		return err
	})
}

func newStandbyStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how far each node of a standby has come",
		Long: `Show how far each node of a standby has come.

It exits non-zero unless every node could be promoted, has the last 30 s, and finds
all of its archived records in the backup.
It also fails if the copy of the old folder lacks credentials that were issued since.`,
		Example: "  harrowgate standby status --dir west",
		Args:    cobra.NoArgs,
	}
	return cli.OnFolder(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		c, err := standby.Open(op.Cluster)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		c.Inspect(ctx)
		var unlisted error
		parent, err := c.Parent(c.ParentCopy())
		if err == nil {
			err = cmp.Or(c.Unfinished(), c.Lacking(), c.CheckAuthority(parent), c.CheckLocks(parent))
			unlisted = c.CheckRegister(parent)
		}
		for _, n := range c.Nodes {
			if problem := c.Problem(n); problem != "" {
				err = cmp.Or(err, fmt.Errorf("%s: %s", n.Name, problem))
			}
		}
		return errors.Join(op.Print(map[string]any{"nodes": c.Nodes}, func(w io.Writer) {
			cli.TableRow(w, "NODE", "HAS THE LOG THROUGH", "STATE")
			for _, n := range c.Nodes {
				through := "-"
				if !n.Through.IsZero() {
					through = n.Through.Format(catalog.TimeLayout)
				}
				cli.TableRow(w, n.Name, through, cmp.Or(c.Problem(n), "ready"))
			}
		}), err, unlisted)
	})
}

func newPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --replace-parent | --rehearsal",
		Short: "Have a standby take writes",
		Long: `Have a standby stop following its backup, and take writes. This cannot be undone.

--dir is the standby's folder. Writes that the backup lacks are not in the new
cluster: "harrowgate export" gets them from any old disk that survives.

With --replace-parent, clients move to the new cluster, and the old one stops for good
if it learns of it. With --rehearsal, neither happens.

It needs most of each group's replicas. Run it again if it is interrupted,
and for any node that was down.
Then run "harrowgate restore finish".`,
		Example: "  harrowgate promote --dir west --replace-parent",
		Args:    cobra.NoArgs,
	}
	replace := cmd.Flags().Bool("replace-parent", false, "state that this cluster replaces the old, which then stops if it comes back")
	rehearsal := cmd.Flags().Bool("rehearsal", false, "leave the old cluster and its clients alone")
	parentDir := cmd.Flags().String("parent", "", "the newest copy of the old cluster's `folder` (default the one that the standby was made from, or else the copy made then)")
	olderAuthority := addOlderAuthorityFlag(cmd)
	timeout := config.Duration{Duration: 5 * time.Minute}
	cmd.Flags().Var(&timeout, "timeout", "how long to wait for the cluster")
	return cli.OnFolder(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, _ []string) error {
		c, err := standby.Open(op.Cluster)
		if err != nil {
			return err
		} else if *replace == *rehearsal {
			return errors.New("give --replace-parent if this cluster is to replace the old one for good, or else --rehearsal")
		}
		parent, err := c.Parent(*parentDir)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, timeout.Duration)
		defer cancel()
		witnesses, found := witnessesOf(op, parent, salvage.Survivor{}, c.From()), make(chan salvage.Trace, 1)
		go func() { found <- witnesses.read(ctx) }() // while the replicas wait for the same store
		c.OlderAuthority, c.Seen = *olderAuthority, sync.OnceValue(func() salvage.Trace { return <-found })
		c.Leave, c.Warn = witnesses.leaver(ctx), op.Warn
		from, unopened := c.OpenBackup() // a node that starts deletes its key
		groups, err := c.Promote(ctx, parent, *replace)
		if c.Seen(); err != nil {
			return err
		}
		started := make(chan error)
		go func() { started <- awaitPromoted(ctx, op, c.Nodes, timeout.Duration) }()
		var storing sync.WaitGroup // each may wait for the same silent store
		if *replace {
			storing.Go(func() { postStatement(ctx, op.Output, c.From(), op.Cluster, putStatementApart) })
		}
		keepArchives(ctx, op.Output, op.Cluster, groups)
		storing.Wait()
		for _, trouble := range c.Troubles {
			op.Warn(trouble)
		}
		for _, n := range c.Nodes {
			if n.Reserve {
				op.Warn(fmt.Errorf("%s keeps its older copy, and starts once most of its group have all of the promoted log", n.Name))
			} else if !n.Promoted {
				op.Warn(fmt.Errorf("%s is still a standby (%s); run this again when it is back", n.Name, n.Error))
			}
		}
		if err = <-started; err == nil {
			err = c.Finish()
		}
		if err == nil {
			readArchiveFromBackup(ctx, op, c.From(), from, unopened, groups)
			err = c.StartReserves(ctx, func(group int) error { return awaitCopies(ctx, op, group, timeout.Duration) })
		}
		return errors.Join(err, op.Print(restoredCluster{op.Cluster.ID, groups[0].Cursor, groups}, func(w io.Writer) {
			fmt.Fprintf(w, "Promoted cluster %v, with the authority and the register of %s.\n", op.Cluster.ID, parent.Dir)
			writeRestored(w, op.Cluster, groups, *replace)
			fmt.Fprintf(w, "Next, run: harrowgate restore finish --dir %s\n", cli.ShellWords(op.Cluster.Dir))
		}))
	})
}

// awaitPromoted waits for a primary in each group. It lets a group start without the replicas that are still standbys, since those have never voted.
func awaitPromoted(ctx context.Context, op *cli.Operator, nodes []*standby.Node, timeout time.Duration) error {
	if err := op.Connect(timeout); err != nil {
		return err
	}
	defer op.Groups.Close()
	_, err := cli.EachGroup(op, func(op *cli.Operator) (bool, error) {
		var absent []int
		for index := range op.Cluster.SizeOf(op.Client.Group.Index) {
			if nodes[op.Place(index)].Untold {
				absent = append(absent, index)
			}
		}
		for ; ; time.Sleep(clusterstatus.PollInterval) {
			overview := op.Client.Status(ctx)
			switch {
			case overview.Primary != nil:
				return true, nil
			case ctx.Err() != nil:
				return false, errors.New(`the nodes are promoted, but have no primary yet; see "harrowgate status"`)
			case len(absent) > 0:
				_ = op.Client.StartWithout(ctx, overview, absent, 0) // they refuse until all have opened their folders
			}
		}
	})
	return err
}

// awaitCopies waits until most of a group's replicas have all of the log that its primary had at first.
func awaitCopies(ctx context.Context, op *cli.Operator, group int, timeout time.Duration) error {
	if err := op.Connect(timeout); err != nil {
		return err
	}
	defer op.Groups.Close()
	primary, err := op.Groups[group].Primary(ctx)
	if err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(clusterstatus.PollInterval) {
		copies := 0
		for _, r := range op.Groups[group].Status(ctx).Replicas {
			if r.Status.Status == admin.Normal && r.Whole && r.Commit >= primary.Commit && (r.Synced == nil || *r.Synced >= primary.Op) {
				copies++
			}
		}
		if copies > op.Cluster.SizeOf(group)/2 {
			return nil
		}
	}
	return errors.New("the group serves, but most of its replicas are still copying the log")
}
