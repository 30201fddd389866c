package placement

import (
	"cmp"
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
	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/resizing"
	"corvale.example/harrowgate/internal/ops/splitting"
)

type splitFlags struct {
	splitting.Wish
	callOff bool
}

func newSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split GROUP [--replicas HOST,...]",
		Short: "Give half of a running group's gateways to a new group",
		Long: `Give half of a running group's gateways to a new group.

It makes a folder for each replica of the new group. Copy each to its host and
start it. They copy the group's log, and take their gateways once all have caught
up. Those gateways wait as they do in a failover, and keep their connections,
sessions and tickets. No edge needs a restart. "harrowgate status --wait"
returns when it is done.

With --all, group 0 gives away all its gateways but those that write commands.
Commands then share no log or queue with the readings of a large fleet.

It is safe to repeat. Until the new group takes its gateways, --call-off ends it.
After that a split cannot be undone. Under "harrowgate up" it needs no hosts,
and up starts the new replicas.`,
		Example: `  harrowgate split 0 --replicas r5,r6,r7,r8,r9 --dir grid
  harrowgate split 0 --all --replicas r5,r6,r7,r8,r9 --dir grid
  harrowgate split 0 --call-off --dir grid`,
		Args: cli.OneArgument("the group to split"),
	}
	var f splitFlags
	flags := cmd.Flags()
	flags.StringSliceVar(&f.Hosts, "replicas", nil, "the `hosts` of the new group: five or three")
	flags.StringSliceVar(&f.Commands, "commands", nil, "at the first split of a cluster of one group, the `prefixes` that gateways may follow from then on (default commands/)")
	flags.StringSliceVar(&f.Keep, "keep", nil, "`names` of gateways that no split of this group is to move, beside those that may write commands")
	flags.BoolVar(&f.All, "all", false, "move all of group 0's gateways but those that write commands, so that it has commands alone")
	flags.IntVar(&f.Into, "into", 0, "the `number` of the new group, which tells another split of this group from a repeat of its last")
	flags.BoolVar(&f.callOff, "call-off", false, "call the group's split off, and fail if it is too late")
	flags.BoolVar(&f.Force, "force", false, "go on although some readers will stop, or the list of issued credentials is incomplete")
	rate := addCopyRateFlag(cmd)
	return cli.OnClusterInSteps(cli.Alone(cmd), withSites(func(ctx context.Context, op *cli.Operator, args []string) error {
		group, err := strconv.Atoi(args[0])
		switch f.CopyRate = *rate; {
		case err != nil || group < 0 || group >= len(op.Groups):
			return fmt.Errorf("there is no group %.20q; they are 0 to %d", args[0], len(op.Groups)-1)
		case len(f.Hosts) != 0 && len(f.Hosts) != 3 && len(f.Hosts) != 5:
			return fmt.Errorf("--replicas lists %d hosts; a group has 5 replicas or 3", len(f.Hosts))
		case f.callOff && len(f.Hosts) > 0:
			return errors.New("give --call-off or --replicas, not both")
		case f.All && group != 0:
			return errors.New("--all is only for group 0, which has the commands")
		case f.CopyRate < config.MiB:
			return fmt.Errorf("--copy-rate is %v; it must be at least 1MiB", f.CopyRate)
		}
		op.Client, f.Stay = op.Groups[group], f.Keep
		return split(ctx, op, f)
	}))
}

// A splitReport lists the new group's folders. New is empty if there are none to start.
type splitReport struct {
	Parent    int          `json:"parent"`
	Child     int          `json:"child,omitempty"`
	New       []NodeFolder `json:"new"`
	CalledOff []NodeFolder `json:"called_off"`
	Kept      []string     `json:"kept"` // gateways that the parent keeps, if it has them

	dir    string
	groups int
	all    bool
}

func split(ctx context.Context, op *cli.Operator, f splitFlags) error {
	if err := keepCommandsTogether(op, &f); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, op.Timeout)
	defer cancel()
	group, err := forkable(ctx, op, &f.Wish.Wish)
	if err != nil {
		return err
	}
	parent := splitting.Parent{Group: group, First: op.Groups[0]}
	made, err := parent.Made(f.Wish)
	if err != nil {
		return err
	}
	r := splitReport{op.Client.Group.Index, 0, []NodeFolder{}, []NodeFolder{}, cli.OrEmpty(f.Stay), op.Cluster.Dir, op.Cluster.GroupCount(), f.All}
	var next config.Cluster
	var calledOff *config.Cluster
	switch {
	case f.callOff:
		if op.Filed.Splitting != nil && op.Cluster.Splitting == nil { // a split has happened since, which ended the folder's plan
			if err := folders.SaveGroups(op.Cluster); err != nil {
				return err
			}
		}
		calledOff, err = parent.CallOff(ctx)
	case made != 0:
		r.Child, r.all, err = made, op.Cluster.Map().SplitOf(made).All, folders.SaveGroups(op.Cluster)
	default:
		if stopped := unsplittable(ctx, op); len(stopped) > 0 && !f.Force {
			return fmt.Errorf("nothing was changed, since these readers could not go on after a split: %s. They would stop with an error, and miss nothing. Change them, or add --force",
				strings.Join(stopped, "; "))
		}
		if err := checkRegister(group); err != nil && !f.Force {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		f.Size = cmp.Or(len(f.Hosts), op.Cluster.SizeOf(r.Parent))
		if next, calledOff, err = parent.Split(ctx, f.Wish); err == nil {
			r.Child, r.New = next.GroupCount()-1, FoldersOf(next, next.GroupCount()-1)
		}
	}
	if err != nil {
		return err
	}
	if calledOff != nil {
		r.CalledOff = FoldersOf(*calledOff, calledOff.GroupCount()-1)
	}
	return op.Print(r, r.write)
}

// checkRegister fails if group 0 has been told of credentials that the folder's register lacks.
func checkRegister(g resizing.Group) error {
	if g.Client.Group.Index != 0 {
		return nil
	}
	current, err := registry.Of(g.Cluster).RegisterBeginsWith(g.Overview.Replicas[*g.Overview.Primary].Register)
	if err == nil && !current {
		err = errors.New("another copy of this folder has issued gateways, so this one cannot tell which write commands or follow other prefixes; " +
			"split from that copy, or name the writers with --keep and add --force")
	}
	return err
}

// unsplittable describes the readers at any edge that a split would stop.
func unsplittable(ctx context.Context, op *cli.Operator) (readers []string) {
	for _, edge := range admin.AskEdges[edgeserver.Status](ctx, op.Client, clusterstatus.EdgeStatusPath) {
		for _, r := range edge.Value.Unsplittable {
			readers = append(readers, fmt.Sprintf("%q (%s)", r.Name, r.Reason))
		}
	}
	slices.Sort(readers)
	return slices.Compact(readers)
}

// keepCommandsTogether completes the wish with the prefixes of commands and their writers, or refuses a split that would hurt a listener.
func keepCommandsTogether(op *cli.Operator, f *splitFlags) error {
	if had := op.Cluster.CommandPrefixes(); len(f.Commands) == 0 {
		f.Commands = had
	} else if op.SeveralGroups() && !slices.Equal(f.Commands, had) {
		return fmt.Errorf("this cluster's commands begin with %q, and that cannot change once it has several groups", had)
	}
	if f.callOff || op.Client.Group.Index != 0 {
		return nil
	}
	census, err := splitting.Survey(op.Cluster, f.Commands)
	switch {
	case err != nil:
		return err
	case len(census.Strays) > 0:
		return fmt.Errorf("with several groups a gateway can follow only commands, which begin with %q, and %s follow other prefixes; "+
			`list those too with --commands, or issue these gateways again with another --follow and end their old certificates with "credential revoke --keep"`,
			f.Commands, splitting.Some(census.Strays))
	case !census.Complete && !f.Force:
		return errors.New("this folder's list of issued credentials is incomplete, so it cannot tell which gateways write commands; name them with --keep, and add --force")
	}
	f.Stay = slices.Concat(f.Stay, census.Writers)
	return nil
}

func (r splitReport) write(w io.Writer) {
	if len(r.CalledOff) > 0 {
		fmt.Fprintf(w, "The split onto %d replicas is called off. They stop by themselves. Delete their folders: %s.\n", len(r.CalledOff), listFolders(r.CalledOff))
	}
	switch {
	case r.Child == 0:
		fmt.Fprintf(w, "Group %d keeps its gateways.\n", r.Parent)
		return
	case len(r.New) == 0 && r.all:
		fmt.Fprintf(w, "Group %d has given its gateways to group %d already.\n", r.Parent, r.Child)
		return
	case len(r.New) == 0:
		fmt.Fprintf(w, "Group %d has been split onto these hosts already, which made group %d. To split it again, add --into %d.\n", r.Parent, r.Child, r.groups)
		return
	}
	share := "half"
	if r.all {
		share = "all"
	}
	fmt.Fprintf(w, "Group %d is to get %s of the gateways of group %d. These are its replicas:\n\n", r.Child, share, r.Parent)
	WriteFoldersToStart(w, r.New)
	if len(r.Kept) > 0 {
		fmt.Fprintf(w, "These do not move, since they may write commands or were given with --keep: %s.\n", splitting.Some(r.Kept))
	}
	if config.IsLoopback(r.New[0].Host) {
		fmt.Fprintln(w, `If "harrowgate up" runs this cluster, it starts them by itself.`)
	}
	fmt.Fprintf(w, "The split is done when this returns: harrowgate status --wait --timeout 1d --dir %s\n", cli.ShellWords(r.dir))
	fmt.Fprintln(w, `If the cluster has a standby, then run "harrowgate standby grow" on it. It cannot be promoted until you have.`)
}

// WriteFoldersToStart tells the operator how to start some new nodes.
func WriteFoldersToStart(w io.Writer, folders []NodeFolder) {
	cli.TableRow(w, "COPY", "TO", "AND RUN THERE", "IT ANSWERS AT")
	for _, f := range folders {
		cli.TableRow(w, f.Dir, f.Host, "harrowgate replica --dir "+filepath.Base(f.Dir), describeAddresses(f.Addresses.(config.ReplicaAddresses)))
	}
	fmt.Fprintln(w)
}
