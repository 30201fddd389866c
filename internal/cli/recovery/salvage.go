package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/cli/placement"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

func newSalvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage INDEX --out FOLDER",
		Short: "Go back in time: make a new cluster from one replica's data, or a copy of that",
		Long: `Go back in time: make a new cluster from one replica's data, or a copy of that.

Use it when most disks are lost, or were put back to a backup or a snapshot.
Writes that the data lacks are lost, even if they were acknowledged. The new cluster
has a new id and new node certificates, with the old addresses, records, named
positions and gateways' credentials. Every old session ends, and its unfinished
writes are reported as unknown. Once it runs, run "harrowgate restore finish".

With --replace-parent the authority states that the new cluster replaces the old.
Clients that have met the new one never use the old again, and an old cluster that
is shown the statement stops. Leave it out only for a rehearsal.

The old data is only read. FOLDER needs room for twice the survivor's data.

Of several groups only the survivor's is salvaged, and the others go on. Its new
folders take the place of the old, whose data goes to replaced/. It needs no --out.`,
		Example: "  harrowgate salvage 2 --dir grid --data /mnt/rescued/data --out grid2 --replace-parent\n  harrowgate salvage 1-2 --dir big --data /mnt/rescued/data",
		Args:    cli.OneArgument("the index of the replica whose data survived"),
	}
	data := cmd.Flags().String("data", "", "that replica's data `folder` (default the one under --dir)")
	out := cmd.Flags().String("out", "", "the new cluster's `folder`")
	replace := cmd.Flags().Bool("replace-parent", false, "state that the new cluster replaces the old, which then stops if it comes back")
	noSplit := cmd.Flags().Bool("without-split", false, "state that no split of this group has happened which this folder lacks, though one was under way or another group is down")
	budget := placement.AddBudgetFlag(cmd, "the new replicas' disk budget (default the largest that the old ones are known to have had)")
	olderAuthority, revoked := addOlderAuthorityFlag(cmd), addRevocationsFlags(cmd)
	return cli.OnCluster(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, args []string) error {
		index, err := op.ReplicaIndex(args[0])
		if err = cmp.Or(err, folders.CheckNotStandby(op.Cluster)); err != nil {
			return err
		}
		switch {
		case *out == "" && !op.SeveralGroups():
			return errors.New("give the new cluster's folder with --out")
		case *replace && op.SeveralGroups():
			return errors.New("one of several groups is salvaged within its cluster, whose edges then refuse the group's old replicas, so leave --replace-parent out")
		case *out != "" && op.SeveralGroups():
			return errors.New("one of several groups is salvaged within the cluster's own folder, so leave --out out")
		}
		inner := filepath.Join(*data, filepath.Base(op.Cluster.DataDir(op.Place(index))))
		if _, err := os.Stat(inner); err == nil && *data != "" {
			return fmt.Errorf("%s is not a data folder, but holds one; give --data %s", *data, cli.ShellWords(inner))
		}
		status := clusterstatus.Survey(ctx, op)
		if err := status.Refusal(); err != nil {
			return err // replicas that refuse the operator are not dead
		}
		if primary := status.Primary; primary != nil {
			return fmt.Errorf("the cluster is running, with replica %d as its primary; to mend a replica use \"harrowgate replace\"", *primary)
		}
		if original := folders.Unfinished(op.Cluster, op.Place(index)); original != "" && *data == "" {
			return fmt.Errorf("an earlier salvage was interrupted after it had set this replica's data aside; to do it again give --data %s, or if the group has run since, --data %s",
				cli.ShellWords(original), cli.ShellWords(op.Cluster.DataDir(op.Place(index))))
		}
		survivor := salvage.Survivor{Place: op.Place(index), Data: cmp.Or(*data, op.Cluster.DataDir(op.Place(index))), Seen: status.HighestNumber(), Revoked: *revoked, NoSplit: *noSplit}
		if err := survivor.CheckAuthority(op.Cluster); err != nil && !*olderAuthority {
			return err
		}
		running, _ := placement.RunningSettings(op, status, index)
		op.Cluster.DiskBudget = cmp.Or(*budget, max(running.Budget(), config.BudgetBeside(survivor.Data)), op.Cluster.DiskBudget)
		if !folders.Readdressed(op.Cluster) {
			survivor.Listeners = folders.Listeners(op.Cluster, running)
		}
		followSeats(op, survivor)
		survivor.Splits = splitsKnown(ctx, op, status.Overview)
		witnesses := witnessesOf(op, op.Cluster, survivor) // they have time limits of their own, and a salvage often outlasts --timeout
		survivor.Seen, survivor.Leave = max(survivor.Seen, witnesses.read(cmd.Context())[op.Client.Group.Index]), witnesses.leaver(cmd.Context())
		if op.SeveralGroups() {
			return salvageGroup(ctx, op, survivor)
		}
		successor, report, err := salvage.Run(op.Cluster, survivor, *out, *replace)
		if err != nil {
			return noteSplits(op, err)
		}
		keepArchives(cmd.Context(), op.Output, successor, []salvage.Restored{{Report: report}})
		return op.Print(struct {
			Cluster config.ID `json:"cluster"`
			salvage.Report
		}{successor.ID, report}, func(w io.Writer) {
			fmt.Fprintf(w, "Made cluster %v in %s, with %d topics and %d named consumers.\n", successor.ID, *out, report.Topics, report.Consumers)
			fmt.Fprintf(w, "It has the records after commit %d through commit %d. Later writes are lost.\n", report.Floor, report.Last)
			writeDamage(w, report, op.Cluster.DiskBudget)
			fmt.Fprintf(w, "It has the %d revocations that this folder recorded. Repeat any later ones that were made from another.\n", report.Revocations)
			fmt.Fprintf(w, "It keeps records %s. If that was changed after the newest names.bin, set it again before you finish.\n", clusterstatus.DescribeRetention(report.Retention))
			if report.NamesUnknown {
				fmt.Fprintln(w, `No names.bin is newer than this data, or none is of an earlier successor. Look for one in the other replicas' folders, since "restore finish" will ask for it.`)
			}
			writePostponed(w, report)
			writeUnheld(w, report)
			if report.Damaged {
				fmt.Fprintln(w, "The survivor was damaged or still being rebuilt, so another replica's folder may hold more.")
			}
			fmt.Fprintf(w, "%d sessions were ended.\n", report.Sessions)
			fmt.Fprintf(w, "A consumer that keeps its own position, and has read past commit %d, goes on from this cursor:\n  %s\n", report.Through, report.Cursor)
			fmt.Fprintf(w, "One that has not read that far goes on from its own commit number, in cluster %v.\n", successor.ID)
			writeEarlier(w, report)
			if report.Unrecorded != "" {
				fmt.Fprintf(w, "This folder could not record the salvage (%s). If you salvage again, a consumer that has read from this one must resume no later than %d.\n",
					report.Unrecorded, report.Through)
			}
			fmt.Fprintf(w, "The disk budget is %v.\n", successor.DiskBudget)
			if *replace {
				fmt.Fprintf(w, "It replaces cluster %v. An old replica stops for good once a client shows it that, or you copy %s into its folder.\n", op.Cluster.ID, folders.StatementPath(successor))
			} else {
				fmt.Fprintln(w, "Without --replace-parent this is a rehearsal: if the old cluster runs again, both take writes. If it is not, salvage again with that flag before you start it: that takes nothing from this one.")
			}
			fmt.Fprintf(w, "Stop every old node, copy each new folder to its host, and start them all. %s holds the data.\n", successor.ReplicaDir(index))
			fmt.Fprintf(w, "Then run: harrowgate restore finish --dir %s\n", cli.ShellWords(*out))
		})
	})
}

func addRevocationsFlags(cmd *cobra.Command) *salvage.Replacement {
	r := new(salvage.Replacement)
	cmd.Flags().StringVar(&r.File, "revoked", "", "the newest sound revoked.bin of any replica or edge, as a `file`, if another is damaged or this one names an unknown cluster")
	cmd.Flags().BoolVar(&r.None, "without-damaged-revocations", false, "go on although a revoked.bin is damaged and no sound one is left; a revoked credential may then work again")
	return r
}

// splitsKnown asks the group's own replicas that still answer, and those of group 0, which logs every plan.
func splitsKnown(ctx context.Context, op *cli.Operator, own admin.Overview) (known []admin.Splits) {
	replicas := own.Replicas
	if op.Client.Group.Index != 0 {
		replicas = slices.Concat(replicas, op.Groups[0].Status(ctx).Replicas)
	}
	for _, r := range replicas {
		known = append(known, r.Splits)
	}
	return known
}

// tellOfLostSplits gives each group that was salvaged while another was down the splits that it lacks, before the edges stop doubting it.
func tellOfLostSplits(ctx context.Context, op *cli.Operator, primaries []admin.Status) error {
	known, first := op.Cluster.GroupMap(), primaries[0].Splits
	for group, primary := range primaries {
		switch {
		case !primary.Unasked:
		case slices.ContainsFunc(primaries, func(p admin.Status) bool { return len(p.Splits.Splits) > len(known.Splits) }):
			return errors.New("a group has just told of a split; run this again")
		case first.Turn != nil && first.Turn.Parent == group && len(first.Splits) == len(known.Splits):
			return config.LostPlanError(group)
		case len(primary.Splits.Splits) < len(known.Splits):
			if _, err := op.Groups[group].Commit(ctx, admin.Change{Split: &admin.Split{Group: group, Made: &known}}); err != nil {
				return err
			}
		}
	}
	return nil
}

func followSeats(op *cli.Operator, survivor salvage.Survivor) {
	for _, place := range survivor.FollowSeats(&op.Cluster) {
		op.Warn(fmt.Errorf("%s has been rebuilt on a spare, and its host is now %s", op.Cluster.ReplicaName(place), config.Host(op.Cluster.Replicas[place].Peer)))
	}
}

func salvageGroup(ctx context.Context, op *cli.Operator, survivor salvage.Survivor) error {
	group := op.Client.Group.Index
	survivor.Lags = slices.Concat(op.Groups[:group], op.Groups[group+1:]).Lags(ctx)
	names, current, _ := op.Groups.Names(ctx) // "restore finish" asks again
	report, err := salvage.RunGroup(&op.Cluster, survivor, names, current)
	if err != nil {
		return noteSplits(op, err)
	}
	keepArchives(context.WithoutCancel(ctx), op.Output, op.Cluster, []salvage.Restored{{Group: group, Report: report}}) // a salvage often outlasts --timeout
	err = op.Print(struct {
		cli.InGroup
		salvage.Report
	}{op.InGroup(), report}, func(w io.Writer) {
		fmt.Fprintf(w, "Group %d has its records after commit %d through commit %d. Its later writes are lost.\n", group, report.Floor, report.Last)
		if u := report.Unserved; u != nil {
			fmt.Fprintf(w, "Its records after commit %d are NOT served if their gateways are now in groups %v, which were split from an earlier salvage that lacked them. "+
				"Keep the survivor's folder, and get them with: harrowgate export --data %s\n", u.After, u.Groups, cli.ShellWords(survivor.Data))
		}
		writeDamage(w, report, op.Cluster.DiskBudget)
		writePostponed(w, report)
		writeUnheld(w, report)
		if report.Damaged {
			fmt.Fprintln(w, "The survivor was damaged or still being rebuilt, so another replica's folder may hold more.")
		}
		fmt.Fprintf(w, "%d sessions were ended.\n", report.Sessions)
		fmt.Fprintf(w, "A consumer that had read past commit %d of this group may be stopped, with an error that says where to go on.\n", report.Through)
		writeEarlier(w, report)
		if report.SwitchedTo != 0 {
			fmt.Fprintf(w, "Group %d is now in format %d, and cannot be rolled back. A node of an older version may not serve it, so upgrade every edge, and this group's replicas, as you restart them.\n", group, report.SwitchedTo)
		}
		fmt.Fprintf(w, "Stop the group's old replicas, copy its %d new folders to their hosts, and start them all. %s holds the data.\n",
			op.Cluster.SizeOf(group), op.Cluster.ReplicaDir(survivor.Place))
		fmt.Fprintln(w, "Then copy each edge's new node.toml to its host, and restart the edges one at a time.")
		if report.SplitCalledOff {
			fmt.Fprintf(w, "Copy each edge's %s together with its node.toml, or the edge may wait for the split's new group.\n", config.CalledOffFile)
		}
		if report.Unasked {
			fmt.Fprintln(w, "Another group is down, and may know of a split that this data lacks. So the edges use this group only once every other runs: start or salvage those too.")
			fmt.Fprintln(w, "If that must wait, and no split of this group is newer than this folder, stop this group and salvage it again with --without-split.")
		}
		fmt.Fprintln(w, "Last, run: harrowgate restore finish")
	})
	if err != nil {
		return err
	}
	return folders.FinishRemake(op.Cluster, group)
}

// noteSplits explains why a salvage failed. If only the survivor knew of a split, it writes that into cluster.toml.
func noteSplits(op *cli.Operator, failure error) error {
	later, split := errors.AsType[salvage.LaterMapError](failure)
	if !split {
		return failure
	}
	g, err := config.GroupMapOf(later.Map)
	if err == nil {
		err = folders.SaveGroups(op.Cluster.WithSplits(g))
	}
	if err != nil {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("nothing was salvaged, since %w; %s now lists them, so run this again, without --out and --replace-parent, for each group that is lost", later, config.ClusterFile)
}

func writeDamage(w io.Writer, report salvage.Report, budget config.Size) {
	writeArchive(w, report)
	if report.DroppedWills > 0 {
		fmt.Fprintf(w, "%d MQTT wills are dropped, so a device that does not return is NOT reported as gone. %s lists them, in the cluster's folder or, after a promotion, in each replica's.\n", report.DroppedWills, report.WillsFile)
	}
	if report.BeforeSplit {
		fmt.Fprintln(w, "This group has NO write from after the split that made it: it has only the log of the group that was split.")
	}
	if report.SplitCalledOff {
		fmt.Fprintln(w, "A split of this group was under way. Neither this disk nor any running node shows that it happened, so it is called off.")
		fmt.Fprintln(w, "If its new replicas are down, they may have later writes: start them, and salvage again. Otherwise stop them, and delete their folders.")
	}
	for _, file := range report.ForeignNames {
		fmt.Fprintf(w, "%s is of another cluster, such as a rehearsal, so its consumers and limits are NOT used.\n", file)
	}
	for _, u := range report.Unreadable {
		if u.Bytes > 0 {
			fmt.Fprintf(w, "%d bytes of %s could not be read.\n", u.Bytes, u.File)
		} else {
			fmt.Fprintf(w, "%s could not be opened.\n", u.File)
		}
		if filepath.Base(u.File) == blocklist.FileName {
			fmt.Fprintln(w, "A revocation that only that file had is NOT in force.")
		}
	}
	holes := report.Holes
	if holes == nil {
		return
	} else if holes.Patched {
		writeSpans(w, holes)
		return
	}
	fmt.Fprintf(w, "Part of the log was missing. So the records through commit %d that all their named consumers had read are released, and %d bytes of unread ones are kept.\n",
		holes.Through, holes.KeptBytes)
	if holes.MaxBytes > 0 {
		fmt.Fprintf(w, "Their copies count towards \"retention --max-size\", so that is raised to %v. Lower it again once they have been read.\n", config.Size(holes.MaxBytes))
	}
	if needed := config.Size(max(holes.LogBytes+holes.LogBytes/4, holes.MaxBytes+holes.MaxBytes/3)); needed > budget {
		fmt.Fprintf(w, "The log now takes %d bytes. Before you start the new replicas, raise disk_budget in their node.toml to %dMiB or more.\n", holes.LogBytes, needed/config.MiB+1)
	}
	if len(holes.Lost) == 0 {
		fmt.Fprintln(w, "No unread record was in that part.")
		return
	}
	fmt.Fprintln(w, "These unread records are LOST. A reader that has yet to pass them is stopped with \"truncated\", and gets all the others with --skip-released.")
	for _, loss := range holes.Lost {
		offsets := fmt.Sprintf("any unread offsets through %d", loss.LastOffset)
		if loss.FirstOffset != nil {
			offsets = fmt.Sprintf("offsets %d through %d", *loss.FirstOffset, loss.LastOffset)
		}
		fmt.Fprintf(w, "  %q: %s, after commit %d through commit %d\n", loss.Topic, offsets, loss.After, loss.Through)
	}
}

func writeSpans(w io.Writer, holes *salvage.Holes) {
	for _, s := range holes.Spans {
		fmt.Fprintf(w, "Part of the log was missing, so the records after commit %d through commit %d are LOST.\n", s.After, s.Through)
	}
	if len(holes.Spans) > 0 {
		fmt.Fprintln(w, "A reader that comes to them is stopped with \"truncated\", and gets all the others with --skip-released. A backup may have them.")
	}
	if holes.Unread != "" {
		fmt.Fprintf(w, "The archive may have some of them, and could not be read (%s). Mend that and salvage again, before you start the new replicas.\n", holes.Unread)
	}
}

func writeEarlier(w io.Writer, report salvage.Report) {
	if report.EarlierThrough != nil {
		fmt.Fprintf(w, "An earlier salvage had less. A consumer that keeps its own position, and has read from that one, must resume no later than %d.\n", *report.EarlierThrough)
	}
}

func writePostponed(w io.Writer, report salvage.Report) {
	if names := report.Rehearsed; len(names) > 0 {
		fmt.Fprintf(w, "%d credentials were revoked only in a rehearsal, such as %q, and are NOT revoked here. Revoke any again that were meant in earnest.\n",
			len(names), names[:min(len(names), cli.ShownNames)])
	}
	if names := report.Postponed; len(names) > 0 {
		fmt.Fprintf(w, "%d revocations are dated after this machine's time, such as those of %q, and are NOT in force. Check the clock, and revoke those names again.\n",
			len(names), names[:min(len(names), cli.ShownNames)])
	}
}

func writeUnheld(w io.Writer, report salvage.Report) {
	for _, folder := range report.Unread {
		fmt.Fprintf(w, "An earlier salvage made %s, which cannot be read. Commands for gateways that were issued from there may NOT be held: issue those again. Repeat the revocations that were made from there.\n", folder)
	}
	if names := report.Unheld; len(names) > 0 {
		fmt.Fprintf(w, "%d lines of authority/issued.txt are damaged, such as those of %q, so commands for those gateways may NOT be held. "+
			"Before you send them any, mend the lines in the folder that you will use, and run \"harrowgate restore finish\".\n", len(names), names[:min(len(names), cli.ShownNames)])
	}
}
