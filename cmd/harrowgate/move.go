package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func init() {
	register(newMoveCommand)
	register(newSpreadCommand)
}

const howAMoveGoes = `Copy each new folder to its host and start it there, while the old machine still
runs. The new one copies the log, has the old one shut out, and takes its place,
which leaves the group a replica short for a few seconds. No other node needs a
restart. "harrowgate status --wait" returns once every move is done, and the old
processes can then be stopped.`

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "move INDEX --host HOST",
		Short:   "Move a running replica to another machine",
		Long:    "Move a running replica to another machine.\n\n" + howAMoveGoes,
		Example: "  harrowgate move 3 --host r5 --dir grid\n  harrowgate move 1-3 --host r5 --dir wide    # replica 3 of group 1",
		Args:    oneArgument("a replica's index"),
	}
	host := cmd.Flags().String("host", "", "the new machine")
	rate := addCopyRateFlag(cmd)
	return onCluster(alone(cmd), func(ctx context.Context, op *operator, args []string) error {
		place, err := op.replicaPlace(args[0])
		if err != nil {
			return err
		}
		if *host == "" {
			return errors.New("give the new machine with --host")
		}
		if strings.EqualFold(*host, config.Host(op.cluster.Replicas[place].Peer)) {
			return fmt.Errorf("the folder of %s is already for %s", op.cluster.ReplicaName(place), *host)
		}
		if err := op.cluster.CheckSite(place, *host); err != nil {
			return err
		}
		hosts := make([]string, len(op.cluster.Replicas))
		hosts[place] = *host
		return op.move(ctx, hosts, *rate, false)
	})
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
	readSites := addSiteFlag(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "list the moves, and change nothing")
	rate := addCopyRateFlag(cmd)
	return onCluster(alone(cmd), func(ctx context.Context, op *operator, _ []string) error {
		hosts, sites, err := readSites(*given)
		switch {
		case err != nil:
			return err
		case len(hosts) == 0:
			return errors.New("list the machines with --replicas or --site")
		case sites == nil && op.cluster.Sites != nil:
			return errors.New("this cluster has sites, so give its machines with --site")
		}
		spread, err := op.cluster.Spread(hosts, sites)
		if err != nil {
			return err
		}
		for place, r := range op.cluster.Replicas {
			if strings.EqualFold(spread[place], config.Host(r.Peer)) {
				spread[place] = ""
			}
		}
		op.cluster.Sites = sites
		return op.move(ctx, spread, *rate, *dryRun)
	})
}

func addCopyRateFlag(cmd *cobra.Command) *config.Size {
	rate := config.DefaultCopyRate
	cmd.Flags().Var(&rate, "copy-rate", "how much of the old log is copied from each machine in a second")
	return &rate
}

// A move is a replica's new folder, and the host that it leaves.
type move struct {
	nodeFolder
	From string `json:"from"`
}

// move remakes the folder of each replica that has a new host.
func (op *operator) move(ctx context.Context, hosts []string, rate config.Size, dryRun bool) error {
	if rate < config.MiB {
		return fmt.Errorf("--copy-rate is %v; it must be at least 1MiB", rate)
	}
	moves := []move{}
	for place, host := range hosts {
		if host == "" {
			continue
		}
		if err := config.CheckHost(host); err != nil {
			return err
		}
		m := move{replicaFolder(op.cluster, place), config.Host(op.cluster.Replicas[place].Peer)}
		m.Host, m.Addresses = host, nil
		moves = append(moves, m)
	}
	if !dryRun {
		if err := op.remakeFolders(ctx, hosts, rate); err != nil {
			return err
		}
	}
	return op.print(map[string]any{"moves": moves}, func(w io.Writer) {
		if len(moves) == 0 {
			fmt.Fprintln(w, "No replica needs to move.")
			return
		}
		tableRow(w, "COPY", "TO", "AND RUN THERE", "AFTERWARDS STOP IT ON")
		for _, m := range moves {
			tableRow(w, m.Dir, m.Host, "harrowgate replica --dir "+m.Name, m.From)
		}
		if dryRun {
			fmt.Fprintln(w, "\nNothing has been changed. Leave --dry-run out to make these folders.")
		} else {
			fmt.Fprintf(w, "\nLeave the old ones running until this returns: harrowgate status --wait --timeout 1d --dir %s\n", shellWords(op.cluster.Dir))
		}
	})
}

func (op *operator) remakeFolders(ctx context.Context, hosts []string, rate config.Size) error {
	statuses, err := eachGroup(op, func(op *operator) (clusterStatus, error) {
		status := op.survey(ctx)
		first := op.place(0)
		switch {
		case strings.Join(hosts[first:first+op.cluster.GroupSize()], "") == "":
			return status, nil
		case status.Primary == nil:
			return status, fmt.Errorf("a move needs a primary (%s); for a replica that is dead, see \"harrowgate replace\"", status.Problem)
		case status.Format < int(wire.Format3):
			return status, errors.New("a move needs cluster format 3, and \"harrowgate status\" says what the cluster waits for")
		}
		return status, nil
	})
	if err != nil {
		return err
	}
	leaving := map[string]config.Size{} // the replicas that leave each machine, which share its rate
	for place, host := range hosts {
		if host != "" {
			leaving[config.Host(op.cluster.Replicas[place].Peer)]++
		}
	}
	for place, host := range hosts {
		if host == "" {
			continue
		}
		group, index := op.cluster.Seat(place)
		status := statuses[group.Index]
		running, _ := op.in(op.groups[group.Index]).runningSettings(status, index)
		share := max(config.MiB, rate/leaving[config.Host(op.cluster.Replicas[place].Peer)])
		// Only the edges' settings: a replica that has yet to move reports those of its old machine.
		err := op.cluster.Adopt(config.Running{Edges: running.Edges})
		if err == nil {
			err = op.cluster.MoveReplica(place, host, share, status.Replicas[index].Moving != "")
		}
		if err == nil {
			_, err = op.cluster.FitReplacement(place, running.Budget(), running)
		}
		if err != nil {
			return fmt.Errorf("%s: %w; the folders before it are made, and it is safe to run this again", op.cluster.ReplicaName(place), err)
		}
	}
	return op.cluster.Save()
}

// moveWarnings names the replicas that were told to move, and have not yet.
func moveWarnings(s clusterStatus) (warnings []string) {
	for _, r := range s.Replicas {
		if r.Moving != "" {
			warnings = append(warnings, fmt.Sprintf("%s has yet to move: %s", s.name(r.Index), r.Moving))
		}
	}
	return warnings
}
