package placement

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/resizing"
)

func newResizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize {5|3} [--replicas HOST,...]",
		Short: "Take a running group from three replicas to five, or back",
		Long: `Take a running group from three replicas to five, or back.

It makes a new folder for every replica, also on the hosts that stay, where the
new one gets other ports. Copy each to its host and start it there, beside the old.
They copy the log, and take over together once all have caught up. Writes wait
as they do in a failover. No edge needs a restart, and no gateway reconnects.
"harrowgate status --wait" returns when that is done.

It is safe to repeat. Until the new replicas take over, a resize to the
present size calls it off. With --call-off that fails if it is too late,
and never begins another resize. Under "harrowgate up" it needs no hosts,
and up starts the new replicas.`,
		Example: `  harrowgate resize 5 --replicas r0,r1,r2,r3,r4 --dir grid
  harrowgate resize 3 --replicas r5,r6,r7 --group 1 --dir wide`,
		Args: cli.OneArgument("the number of replicas"),
	}
	hosts := cmd.Flags().StringSlice("replicas", nil, "the `hosts` of all the group's replicas, those that stay included")
	chooseGroup := cli.AddGroupFlag(cmd, "the `group` to resize, if there are several")
	callOff := cmd.Flags().Bool("call-off", false, "only call a resize off, and fail if it is too late")
	rate := addCopyRateFlag(cmd)
	return cli.OnCluster(cli.Alone(cmd), withSites(func(ctx context.Context, op *cli.Operator, args []string) error {
		size, _ := strconv.Atoi(args[0])
		chosen, err := chooseGroup(op)
		switch {
		case err != nil:
			return err
		case size != 3 && size != 5:
			return fmt.Errorf("a group has 5 replicas or 3, not %.20q", args[0])
		case len(*hosts) > 0 && len(*hosts) != size:
			return fmt.Errorf("--replicas lists %d hosts; list all %d, those that stay included", len(*hosts), size)
		case op.SeveralGroups() && !chosen:
			return errors.New("this cluster has several groups, so choose one with --group")
		case *callOff && len(*hosts) > 0:
			return errors.New("give --call-off or --replicas, not both")
		case *callOff && size != op.Cluster.SizeOf(op.Client.Group.Index):
			return fmt.Errorf("the group has %d replicas, so it is too late to keep %d; nothing was changed", op.Cluster.SizeOf(op.Client.Group.Index), size)
		case *rate < config.MiB:
			return fmt.Errorf("--copy-rate is %v; it must be at least 1MiB", *rate)
		}
		return resize(ctx, op, resizing.Wish{Size: size, Hosts: *hosts, CopyRate: *rate, OnlyCallOff: *callOff})
	}))
}

// A resizeReport lists a group's folders. New is empty if it stays as it is.
type resizeReport struct {
	cli.InGroup
	Old       []NodeFolder `json:"old"`
	New       []NodeFolder `json:"new"`
	CalledOff []NodeFolder `json:"called_off"`

	dir      string
	logBytes config.Size
}

// forkable returns the operator's group, unless it cannot get a new lineup now. On one machine, it has the wish choose free ports.
func forkable(ctx context.Context, op *cli.Operator, wish *resizing.Wish) (resizing.Group, error) {
	group, status := op.Client.Group.Index, clusterstatus.SurveyAfterElection(ctx, op)
	if status.Primary == nil {
		return resizing.Group{}, fmt.Errorf("a resize or split needs a primary (%s)", status.Problem)
	}
	clusterstatus.LearnMovePlans(op, group, status)
	if moving := clusterstatus.PendingIn(op, group, status); len(moving) > 0 {
		name := op.Cluster.ReplicaName(moving[0])
		if clusterstatus.WasCalledOff(op, moving[0], status) {
			return resizing.Group{}, fmt.Errorf(`the move of %s was called off; first accept that with "harrowgate move %[1]s --call-off"`, name)
		}
		return resizing.Group{}, fmt.Errorf("%s has yet to move; let that finish, or call it off", name)
	}
	if !slices.ContainsFunc(op.Cluster.Lineup(group).Hosts(), func(host string) bool { return !config.IsLoopback(host) }) && len(op.Cluster.Sites) == 0 {
		wish.Addresses = local.FreeAddresses
	}
	running, _ := RunningSettings(op, status, -1)
	return resizing.Group{Cluster: op.Cluster, Client: op.Client, Overview: status.Overview, Running: running}, nil
}

func resize(ctx context.Context, op *cli.Operator, wish resizing.Wish) error {
	g, err := forkable(ctx, op, &wish)
	if err != nil {
		return err
	}
	group := op.Client.Group.Index
	if overtaken := clusterstatus.OvertakenResize(op, group, g.Overview); wish.OnlyCallOff && overtaken != "" {
		return clusterstatus.AcceptOvertaken(op, op.Cluster, overtaken)
	}
	out, err := g.Resize(ctx, wish)
	if err != nil {
		return err
	}
	r := resizeReport{op.InGroup(), FoldersOf(op.Cluster, group), []NodeFolder{}, []NodeFolder{}, op.Cluster.Dir, config.Size(g.Overview.Replicas[*g.Overview.Primary].Log.Bytes)}
	if out.Next != nil {
		r.New = FoldersOf(*out.Next, group)
	}
	if out.CalledOff != nil {
		r.CalledOff = FoldersOf(op.Cluster.WithLineup(group, *out.CalledOff), group)
	}
	return op.Print(r, r.write)
}

// FoldersOf returns the folders of a group's replicas.
func FoldersOf(c config.Cluster, group int) (folders []NodeFolder) {
	for index := range c.SizeOf(group) {
		folders = append(folders, replicaFolder(c, c.Place(group, index)))
	}
	return folders
}

func listFolders(folders []NodeFolder) string {
	var each []string
	for _, f := range folders {
		each = append(each, filepath.Base(f.Dir)+" on "+f.Host)
	}
	return strings.Join(each, ", ")
}

func (r resizeReport) write(w io.Writer) {
	if len(r.CalledOff) > 0 {
		fmt.Fprintf(w, "The resize to %d replicas is called off. They stop by themselves. Delete their folders: %s.\n", len(r.CalledOff), listFolders(r.CalledOff))
	}
	if len(r.New) == 0 {
		fmt.Fprintf(w, "The group has %d replicas, and keeps them: %s.\n", len(r.Old), listFolders(r.Old))
		return
	}
	fmt.Fprintf(w, "The group has %d replicas now. These %d are to take their place:\n\n", len(r.Old), len(r.New))
	cli.TableRow(w, "COPY", "TO", "AND RUN THERE", "IT ANSWERS AT")
	var shared bool
	for _, f := range r.New {
		cli.TableRow(w, f.Dir, f.Host, "harrowgate replica --dir "+filepath.Base(f.Dir), describeAddresses(f.Addresses.(config.ReplicaAddresses)))
		shared = shared || slices.ContainsFunc(r.Old, func(old NodeFolder) bool { return strings.EqualFold(old.Host, f.Host) })
	}
	fmt.Fprintln(w)
	if config.IsLoopback(r.New[0].Host) {
		fmt.Fprintln(w, `If "harrowgate up" runs this cluster, it starts them by itself.`)
	} else if shared {
		fmt.Fprintf(w, "A host that stays runs two replicas meanwhile. Open its new ports, and allow for twice the memory and a second copy of the log, now %v.\n", r.logBytes.Rounded())
	}
	fmt.Fprintf(w, "Leave the old replicas running until this returns: harrowgate status --wait --timeout 1d --dir %s\n", cli.ShellWords(r.dir))
	fmt.Fprintf(w, "Then stop them, and delete their folders: %s.\n", listFolders(r.Old))
}
