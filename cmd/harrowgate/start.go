package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

func init() { register(newStartCommand) }

// A shortStart is what "start" did.
type shortStart struct {
	Without []int  `json:"without"`
	Assumed string `json:"assumed"`
	Primary int    `json:"primary"`
	View    uint64 `json:"view"`
}

func newStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start {--without N[,M] | --disks-are-current}",
		Short: "Start a cluster that waits for absent replicas, or doubts its disks",
		Long: `Start a cluster that waits for absent replicas, or doubts its disks.

After a power cut a cluster waits for every replica, since a disk may have been
put back to an older copy. --without tells the running ones not to wait for
replicas that are down, or are still opening their disks.

No acknowledged write is lost if the replicas that are absent, have an empty or
damaged disk, or run on an older copy of their disk are at most 2 of 5 (1 of 3).
The command counts the first two kinds, and copies of files. Only you can rule out
a disk that was rolled back as a whole.

It holds only for the processes that are running now. An absent replica may come
back later, with its data, and rejoins by itself.

A group also stops if most of its data folders are copies, or an edge has seen a
commit that they lack. --disks-are-current says that nothing was written after the
copies were made, as when a stopped cluster was moved to new disks. Start every
replica first. If the disks are from a backup, use "harrowgate salvage" instead:
confirming them would let unread records be deleted, and old commands run again.`,
		Example: "  harrowgate start --without 4 --dir grid\n  harrowgate start --without 1,4 --dir grid\n  harrowgate start --disks-are-current --dir grid",
		Args:    cobra.NoArgs,
	}
	without := cmd.Flags().StringSlice("without", nil, "the `replicas` to start without, such as 4 or 1,4")
	current := cmd.Flags().Bool("disks-are-current", false, "confirm that the replicas' disks have everything that was ever acknowledged")
	return onCluster(cmd, func(ctx context.Context, op *operator, _ []string) error {
		if len(*without) == 0 && *current {
			return op.startOnCurrentDisks(ctx)
		} else if len(*without) == 0 {
			return errors.New("name the absent replicas with --without, or give --disks-are-current; to run a node, see \"harrowgate replica\", \"edge\" or \"up\"")
		}
		var absent []int
		for _, text := range *without {
			before := op.client
			index, err := op.replicaIndex(text)
			if err != nil {
				return err
			}
			if len(absent) > 0 && op.client != before {
				return errors.New("each group starts by itself: run this once for each that waits")
			}
			absent = append(absent, index)
		}
		slices.Sort(absent)
		return op.startWithout(ctx, slices.Compact(absent), *current)
	})
}

// seenByEdges returns the highest commit number that an edge has seen, and that edge.
func (s clusterStatus) seenByEdges() (seen uint64, by string) {
	for _, e := range s.Edges {
		if e.Status != nil && uint64(e.Commit) > seen {
			seen, by = uint64(e.Commit), pki.EdgeName(e.Index)
		}
	}
	return seen, by
}

// startOnCurrentDisks confirms the disks of every group that has stopped because they may be old, or else of none.
func (op *operator) startOnCurrentDisks(ctx context.Context) error {
	statuses, err := eachGroup(op, func(op *operator) (clusterStatus, error) {
		status := op.awaitOpened(ctx)
		if status.Primary != nil && status.DoubtsDisks() == "" {
			return status, nil
		}
		seen, by := status.seenByEdges()
		return status, status.CheckConfirm(nil, seen, by)
	})
	if err != nil {
		return err
	}
	confirmed := []int{}
	for group, status := range statuses {
		if status.DoubtsDisks() == "" {
			continue
		}
		if err := op.groups[group].ConfirmDisks(ctx, status.Overview); err != nil {
			return err
		}
		confirmed = append(confirmed, group)
	}
	for _, group := range confirmed {
		if _, err := op.groups[group].Primary(ctx); err != nil {
			return fmt.Errorf("the disks are confirmed, but group %d has yet to start; see \"harrowgate status\": %w", group, err)
		}
	}
	return op.print(struct {
		Confirmed []int `json:"confirmed_groups"`
	}{confirmed}, func(w io.Writer) {
		if len(confirmed) == 0 {
			fmt.Fprintln(w, "No group doubts its disks, so nothing was changed.")
		} else {
			fmt.Fprintln(w, "Started from these disks. This assumes that nothing was acknowledged after they were copied.")
		}
	})
}

// awaitOpened surveys a group whose replicas may only just have been started. It waits for them for up to half of the timeout.
func (op *operator) awaitOpened(ctx context.Context) clusterStatus {
	for end := time.Now().Add(op.timeout / 2); ; time.Sleep(statusInterval) {
		status := op.survey(ctx)
		starting := slices.ContainsFunc(status.Replicas, func(r admin.Replica) bool { return r.Absent() || r.Opening })
		if !starting || status.Primary != nil || time.Now().After(end) || ctx.Err() != nil {
			return status
		}
	}
}

func (op *operator) startWithout(ctx context.Context, absent []int, current bool) error {
	status := op.survey(ctx)
	seen, by := status.seenByEdges()
	if err := status.CheckStartWithout(absent, seen, by); err != nil {
		return err
	}
	if doubt := status.DoubtsDisks(); doubt != "" && !current {
		return fmt.Errorf("%s. If they are current, add --disks-are-current. If not, go back in time with \"harrowgate salvage\"", doubt)
	} else if doubt != "" {
		if err := op.client.ConfirmDisks(ctx, status.Overview); err != nil {
			return err
		}
	}
	if err := op.client.StartWithout(ctx, status.Overview, absent, op.timeout/2); err != nil {
		return err
	}
	primary, err := op.client.Primary(ctx)
	if err != nil {
		return fmt.Errorf("the replicas have leave to start, and will when they can: %w", err)
	}
	done := shortStart{Without: absent, Assumed: assumption(status.Overview), Primary: primary.Index, View: primary.View}
	return op.print(done, func(w io.Writer) {
		fmt.Fprintf(w, "Started without %s. Replica %d is the primary, in view %d.\n", admin.ListReplicas(absent), done.Primary, done.View)
		fmt.Fprintf(w, "This assumes that %s.\n", done.Assumed)
		fmt.Fprintln(w, "Start the absent replicas when you can, or give them new machines with \"harrowgate replace\".")
	})
}

// assumption says what the operator has vouched for.
func assumption(o admin.Overview) string {
	spare := len(o.Replicas) / 2
	for _, r := range o.Replicas {
		if r.KnownToLack() {
			spare--
		}
	}
	if spare > 0 {
		return fmt.Sprintf("at most %d of the running replicas was put back to an older copy of its disk", spare)
	}
	return "none of the running replicas was put back to an older copy of its disk"
}

// startWarnings tells of a cluster that could start without its absent replicas, and of
// what replicas have found since such a start.
func startWarnings(s clusterStatus) (warnings []string) {
	var absent []int
	cold := false
	for _, r := range s.Replicas {
		if r.Absent() || r.Opening {
			absent = append(absent, r.Index)
		}
		cold = cold || r.Status.Status == admin.ColdStart
		if r.SetAside > 0 {
			warnings = append(warnings, fmt.Sprintf("%s gave up %d log entries that the cluster had started without, and saved them as data/given-up-*; "+
				"none was acknowledged, unless more disks were old copies than the start assumed", s.name(r.Index), r.SetAside))
		}
	}
	if cold && len(absent) > 0 && s.CheckStartWithout(absent, 0, "") == nil {
		list := shortName(s.group, absent[0])
		for _, i := range absent[1:] {
			list += "," + shortName(s.group, i)
		}
		warnings = append(warnings, fmt.Sprintf("if %s will not be ready soon, see \"harrowgate start --without %s --help\"", admin.ListReplicas(absent), list))
	}
	return warnings
}

// copyWarnings names each second process that a replica has shut out.
func copyWarnings(s clusterStatus) (warnings []string) {
	var named []int
	for _, r := range s.Replicas {
		for _, c := range r.Copies {
			if !slices.Contains(named, c.Replica) {
				named = append(named, c.Replica)
				warnings = append(warnings, fmt.Sprintf("a second copy of %s is running, and connects from %s; it is shut out, so stop it",
					s.name(c.Replica), c.From))
			}
		}
	}
	return warnings
}
