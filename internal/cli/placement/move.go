package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/layout"
	"corvale.example/harrowgate/internal/ops/spares"
)

const howAMoveGoes = `Copy each new folder to its host and start it there, while the old machine still
runs. The new one copies the log, has the old one shut out, and takes its place,
which leaves the group a replica short for a few seconds. No other node needs a
restart. "harrowgate status --wait" returns once every move is done, and the old
processes can then be stopped.`

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move INDEX {--host HOST | --call-off}",
		Short:   "Move a running replica to another machine",
		Long:    "Move a running replica to another machine.\n\n" + howAMoveGoes,
		Example: "  harrowgate move 3 --host r5 --dir grid\n  harrowgate move 1-3 --host r5 --dir wide    # replica 3 of group 1",
		Args:    cli.OneArgument("a replica's index"),
	}
	host := cmd.Flags().String("host", "", "the new machine")
	callOff := cmd.Flags().Bool("call-off", false, "call the replica's move off, and fail if it is too late")
	back := cmd.Flags().Bool("back", false, "move the replica to the host that it has left")
	rate := addCopyRateFlag(cmd)
	return cli.OnCluster(cli.Alone(cmd), withSites(func(ctx context.Context, op *cli.Operator, args []string) error {
		place, err := op.ReplicaPlace(args[0])
		if err != nil {
			return err
		}
		if *callOff && (*host != "" || *back) {
			return errors.New("give --call-off without --host or --back")
		} else if !*callOff && *host == "" {
			return errors.New("give the new machine with --host")
		}
		statuses := clusterstatus.SurveyGroups(ctx, op)
		pending := pendingMoves(op, statuses)
		name, at, moving := op.Cluster.ReplicaName(place), config.Host(op.Cluster.Replicas[place].Peer), slices.Contains(pending, place)
		group, _ := op.Cluster.Seat(place)
		status, meantToStay, overtaken := statuses[group.Index], *callOff, ""
		if *callOff {
			overtaken, err = clusterstatus.OvertakenMove(ctx, op, place, status)
		} else if !*back {
			meantToStay, err = hasLeft(ctx, op, place, *host, status)
		}
		switch {
		case err != nil:
			return err
		case overtaken != "" && !moving:
			return clusterstatus.AcceptOvertaken(op, op.Cluster.ForgetReturn(place), overtaken)
		case *callOff && moving:
			*host = config.Host(op.Cluster.Former[name].Peer)
		case callsOff(op, place, *host, pending):
		case strings.EqualFold(*host, at) && !moving:
			return fmt.Errorf("the folder of %s is already for %s", name, *host)
		case meantToStay && status.Primary == nil:
			return fmt.Errorf("nothing was changed, since the move of %s needs a primary (%s)", name, status.Problem)
		case *callOff && op.Cluster.MovedAt[name] == 0:
			return fmt.Errorf("no move of %s is under way; it is on %s", name, at)
		case meantToStay && !moving:
			return fmt.Errorf("it is too late to call off the move of %s to %s, which has taken over: leave it running there. "+
				"To move it back, give its old host with --host, and add --back", name, at)
		default:
			if err := cmp.Or(layout.CheckMachine(op.Cluster, place, *host, pending...), layout.CheckSite(op.Cluster, place, *host, pending...)); err != nil {
				return err
			}
		}
		hosts := make([]string, len(op.Cluster.Replicas))
		hosts[place] = *host
		return moveReplicas(ctx, op, statuses, hosts, *rate, false)
	}))
}

func newSpreadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spread {--replicas HOST,... | --site NAME=HOST,...}",
		Short: "Spread the replicas evenly over a new list of machines",
		Long: `Spread the replicas evenly over a new list of machines.

List every machine that is to have replicas, the present ones included. One that
is left out is emptied. Few replicas move, and those of a group take over one at a time.

` + howAMoveGoes,
		Example: `  harrowgate spread --replicas r0,r1,r2,r3,r4,r5,r6,r7,r8,r9 --dir wide
  harrowgate spread --site a=r0,r1,r6 --site b=r2,r3,r7 --site c=r4,r5,r8 --dry-run --dir wide`,
		Args: cobra.NoArgs,
	}
	given := cmd.Flags().StringSlice("replicas", nil, "all the `hosts` that are to have replicas")
	readSites := AddSiteFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "list the moves, and change nothing")
	rate := addCopyRateFlag(cmd)
	return cli.OnCluster(cli.Alone(cmd), func(ctx context.Context, op *cli.Operator, _ []string) error {
		hosts, sites, err := readSites(*given)
		switch {
		case err != nil:
			return err
		case len(hosts) == 0:
			return errors.New("list the machines with --replicas or --site")
		case sites == nil && op.Cluster.Sites != nil:
			return errors.New("this cluster has sites, so give its machines with --site")
		}
		statuses := clusterstatus.SurveyGroups(ctx, op)
		pending := pendingMoves(op, statuses)
		spread, err := layout.Spread(op.Cluster, hosts, sites, pending...)
		if err != nil {
			return err
		}
		var begun []int
		for place, r := range op.Cluster.Replicas {
			switch group, _ := op.Cluster.Seat(place); {
			case !strings.EqualFold(spread[place], config.Host(r.Peer)):
			case slices.Contains(pending, place) && clusterstatus.WasCalledOff(op, place, statuses[group.Index]): // it needs a new folder
			case slices.Contains(pending, place):
				begun = append(begun, place)
			default:
				spread[place] = ""
			}
		}
		op.Cluster = spares.Known(op.Cluster, op.Groups.PeekDirectory(ctx))
		op.Cluster.Sites = sites
		if err = moveReplicas(ctx, op, statuses, spread, *rate, *dryRun, begun...); err == nil && !*dryRun {
			recordSites(ctx, op, op.Cluster)
		}
		return err
	})
}

func addCopyRateFlag(cmd *cobra.Command) *config.Size {
	rate := config.DefaultCopyRate
	cmd.Flags().Var(&rate, "copy-rate", "how much of the old log is copied from each machine in a second")
	return &rate
}

// A move is a replica's new folder, and the host that it leaves.
type move struct {
	NodeFolder
	From      string `json:"from"`
	CalledOff bool   `json:"called_off,omitempty"` // the replica stays on Host, and was to go to From

	place int
	begun bool // an earlier command made the folder, which may be in use
}

// moveReplicas remakes the folder of each replica that has a new host. The places in begun have theirs already, and are only listed.
func moveReplicas(ctx context.Context, op *cli.Operator, statuses []clusterstatus.Report, hosts []string, rate config.Size, dryRun bool, begun ...int) error {
	if rate < config.MiB {
		return fmt.Errorf("--copy-rate is %v; it must be at least 1MiB", rate)
	}
	moves, pending := []move{}, pendingMoves(op, statuses)
	for place, host := range hosts {
		if host == "" {
			continue
		}
		if err := config.CheckHost(host); err != nil {
			return err
		}
		if group, _ := op.Cluster.Seat(place); statuses[group.Index].Resizing+statuses[group.Index].Splitting != "" {
			return fmt.Errorf("the group of %s is being resized or split; let that finish, or call it off", op.Cluster.ReplicaName(place))
		}
		m := move{replicaFolder(op.Cluster, place), config.Host(op.Cluster.Replicas[place].Peer), callsOff(op, place, host, pending), place, slices.Contains(begun, place)}
		if slices.Contains(pending, place) && !m.CalledOff {
			m.From = config.Host(op.Cluster.Former[m.Name].Peer)
		}
		m.Host, m.Addresses = host, nil
		moves = append(moves, m)
	}
	if !dryRun {
		if err := remakeFolders(ctx, op, statuses, moves, rate); err != nil {
			return err
		}
		for i, m := range moves {
			moves[i].Addresses = op.Cluster.Replicas[m.place]
		}
	}
	return op.Print(map[string]any{"moves": moves}, func(w io.Writer) { writeMoves(op, w, moves, dryRun) })
}

func writeMoves(op *cli.Operator, w io.Writer, moves []move, dryRun bool) {
	if len(moves) == 0 {
		fmt.Fprintln(w, "No replica needs to move.")
		return
	}
	for _, m := range moves {
		if m.CalledOff {
			fmt.Fprintf(w, "%s stays on %s. Stop it on %s, and delete its folder there.\n", m.Name, m.Host, m.From)
		}
	}
	moves = slices.DeleteFunc(slices.Clone(moves), func(m move) bool { return m.CalledOff })
	if len(moves) > 0 {
		cli.TableRow(w, "COPY", "TO", "AND RUN THERE", "AFTERWARDS STOP IT ON", "IT ANSWERS AT")
	}
	for _, m := range moves {
		addresses := "-"
		if !dryRun {
			addresses = describeAddresses(op.Cluster.Replicas[m.place])
		}
		cli.TableRow(w, m.Dir, m.Host, "harrowgate replica --dir "+filepath.Base(m.Dir), m.From, addresses)
	}
	if dryRun {
		fmt.Fprintln(w, "\nNothing has been changed. Leave --dry-run out to make these folders.")
	} else if len(moves) > 0 {
		fmt.Fprintf(w, "\nLeave the old ones running until this returns: harrowgate status --wait --timeout 1d --dir %s\n", cli.ShellWords(op.Cluster.Dir))
	}
}
