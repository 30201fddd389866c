package main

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

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/resizing"
)

func init() { register(newResizeCommand) }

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
		Args: oneArgument("the number of replicas"),
	}
	hosts := cmd.Flags().StringSlice("replicas", nil, "the `hosts` of all the group's replicas, those that stay included")
	chooseGroup := addGroupFlag(cmd, "the `group` to resize, if there are several")
	callOff := cmd.Flags().Bool("call-off", false, "only call a resize off, and fail if it is too late")
	rate := addCopyRateFlag(cmd)
	return onCluster(alone(cmd), withSites(func(ctx context.Context, op *operator, args []string) error {
		size, _ := strconv.Atoi(args[0])
		chosen, err := chooseGroup(op)
		switch {
		case err != nil:
			return err
		case size != 3 && size != 5:
			return fmt.Errorf("a group has 5 replicas or 3, not %.20q", args[0])
		case len(*hosts) > 0 && len(*hosts) != size:
			return fmt.Errorf("--replicas lists %d hosts; list all %d, those that stay included", len(*hosts), size)
		case op.severalGroups() && !chosen:
			return errors.New("this cluster has several groups, so choose one with --group")
		case *callOff && len(*hosts) > 0:
			return errors.New("give --call-off or --replicas, not both")
		case *callOff && size != op.cluster.SizeOf(op.client.Group.Index):
			return fmt.Errorf("the group has %d replicas, so it is too late to keep %d; nothing was changed", op.cluster.SizeOf(op.client.Group.Index), size)
		case *rate < config.MiB:
			return fmt.Errorf("--copy-rate is %v; it must be at least 1MiB", *rate)
		}
		return op.resize(ctx, resizing.Wish{Size: size, Hosts: *hosts, CopyRate: *rate, OnlyCallOff: *callOff})
	}))
}

// A resizeReport lists a group's folders. New is empty if it stays as it is.
type resizeReport struct {
	inGroup
	Old       []nodeFolder `json:"old"`
	New       []nodeFolder `json:"new"`
	CalledOff []nodeFolder `json:"called_off"`

	dir      string
	logBytes config.Size
}

// forkable returns the operator's group, unless it cannot get a new lineup now. On one machine, it has the wish choose free ports.
func (op *operator) forkable(ctx context.Context, wish *resizing.Wish) (resizing.Group, error) {
	group, status := op.client.Group.Index, op.surveyAfterElection(ctx)
	if status.Primary == nil {
		return resizing.Group{}, fmt.Errorf("a resize or split needs a primary (%s)", status.Problem)
	}
	op.learnMovePlans(group, status)
	if moving := op.pendingIn(group, status); len(moving) > 0 {
		name := op.cluster.ReplicaName(moving[0])
		if op.wasCalledOff(moving[0], status) {
			return resizing.Group{}, fmt.Errorf(`the move of %s was called off; first accept that with "harrowgate move %[1]s --call-off"`, name)
		}
		return resizing.Group{}, fmt.Errorf("%s has yet to move; let that finish, or call it off", name)
	}
	if !slices.ContainsFunc(op.cluster.Lineup(group).Hosts(), func(host string) bool { return !config.IsLoopback(host) }) && len(op.cluster.Sites) == 0 {
		wish.Addresses = local.FreeAddresses
	}
	running, _ := op.runningSettings(status, -1)
	return resizing.Group{Cluster: op.cluster, Client: op.client, Overview: status.Overview, Running: running}, nil
}

func (op *operator) resize(ctx context.Context, wish resizing.Wish) error {
	g, err := op.forkable(ctx, &wish)
	if err != nil {
		return err
	}
	group := op.client.Group.Index
	if overtaken := op.overtakenResize(group, g.Overview); wish.OnlyCallOff && overtaken != "" {
		return op.accept(op.cluster, overtaken)
	}
	out, err := g.Resize(ctx, wish)
	if err != nil {
		return err
	}
	r := resizeReport{op.inGroup(), foldersOf(op.cluster, group), []nodeFolder{}, []nodeFolder{}, op.cluster.Dir, config.Size(g.Overview.Replicas[*g.Overview.Primary].Log.Bytes)}
	if out.Next != nil {
		r.New = foldersOf(*out.Next, group)
	}
	if out.CalledOff != nil {
		r.CalledOff = foldersOf(op.cluster.WithLineup(group, *out.CalledOff), group)
	}
	return op.print(r, r.write)
}

func foldersOf(c config.Cluster, group int) (folders []nodeFolder) {
	for index := range c.SizeOf(group) {
		folders = append(folders, replicaFolder(c, c.Place(group, index)))
	}
	return folders
}

func listFolders(folders []nodeFolder) string {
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
	tableRow(w, "COPY", "TO", "AND RUN THERE", "IT ANSWERS AT")
	var shared bool
	for _, f := range r.New {
		tableRow(w, f.Dir, f.Host, "harrowgate replica --dir "+filepath.Base(f.Dir), describeAddresses(f.Addresses.(config.ReplicaAddresses)))
		shared = shared || slices.ContainsFunc(r.Old, func(old nodeFolder) bool { return strings.EqualFold(old.Host, f.Host) })
	}
	fmt.Fprintln(w)
	if config.IsLoopback(r.New[0].Host) {
		fmt.Fprintln(w, `If "harrowgate up" runs this cluster, it starts them by itself.`)
	} else if shared {
		fmt.Fprintf(w, "A host that stays runs two replicas meanwhile. Open its new ports, and allow for twice the memory and a second copy of the log, now %v.\n", r.logBytes.Rounded())
	}
	fmt.Fprintf(w, "Leave the old replicas running until this returns: harrowgate status --wait --timeout 1d --dir %s\n", shellWords(r.dir))
	fmt.Fprintf(w, "Then stop them, and delete their folders: %s.\n", listFolders(r.Old))
}

// followResize turns the operator to the replicas that serve its group now.
func (op *operator) followResize(ctx context.Context) {
	credential, err := op.cluster.Admin()
	if err != nil {
		return
	}
	group := op.client.Group.Index
	if l := admin.ServingLineup(ctx, op.cluster, group, credential); l.Number != op.client.Lineup {
		op.client.Close()
		op.cluster = op.cluster.WithLineup(group, l)
		if groups, err := admin.OpenGroups(op.cluster); err == nil {
			op.groups, op.client = groups, groups[group]
		}
	}
}

func resizeWarnings(s clusterStatus) []string {
	if s.Splitting != "" {
		return []string{"the group is being split: " + s.Splitting}
	} else if s.Resizing == "" {
		return nil
	}
	return []string{"the group is being resized: " + s.Resizing}
}
