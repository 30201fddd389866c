package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/cli"
	"corvale.example/harrowgate/internal/cli/clusterstatus"
	"corvale.example/harrowgate/internal/ops/admin"
)

// A shortStart is what "start" did in one group.
type shortStart struct {
	cli.InGroup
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

After a power cut a cluster waits for every replica that it had not fenced, since
a disk may have been put back to an older copy. --without tells the running ones
not to wait for replicas that are down, are still opening their disks, or cannot
vote: their disks hang, they keep exiting, or they are out of touch. Name the
fenced ones too, as "status" does. One command can name replicas of several groups.

No acknowledged write is lost if the replicas that are absent, have an empty or
damaged disk, or run on an older copy of their disk are at most 2 of 5 (1 of 3).
The command counts the first two kinds, and copies of files. Only you can rule out
a disk that was rolled back as a whole.

It holds only for the processes that are running now. An absent replica may come
back later, with its data, and rejoins by itself.
If the group had fenced any replica, count the absent as bad disks until then.

A group also stops if most of its data folders are copies, or an edge has seen a
commit that they lack. --disks-are-current says that nothing was written after the
copies were made, as when a stopped cluster was moved to new disks. Start every
replica first. If the disks are from a backup, use "harrowgate salvage" instead:
confirming them would let unread records be deleted, and old commands run again.`,
		Example: "  harrowgate start --without 4 --dir grid\n  harrowgate start --without 1,4 --dir grid\n  harrowgate start --disks-are-current --dir grid",
		Args:    cobra.NoArgs,
	}
	without := cmd.Flags().StringSlice("without", nil, "the `replicas` to start without, such as 4 or 1,4, or of several groups 0-4,1-2")
	current := cmd.Flags().Bool("disks-are-current", false, "confirm that the replicas' disks have everything that was ever acknowledged")
	return cli.OnCluster(cmd, func(ctx context.Context, op *cli.Operator, _ []string) error {
		if len(*without) == 0 && *current {
			return startOnCurrentDisks(ctx, op)
		} else if len(*without) == 0 {
			return errors.New("name the absent replicas with --without, or give --disks-are-current; to run a node, see \"harrowgate replica\", \"edge\" or \"up\"")
		}
		absent := make([][]int, len(op.Groups))
		for _, text := range *without {
			index, err := op.ReplicaIndex(text)
			if err != nil {
				return err
			}
			group := op.Client.Group.Index
			absent[group] = slices.Compact(slices.Sorted(slices.Values(append(absent[group], index))))
		}
		return startWithout(ctx, op, absent, *current)
	})
}

// startOnCurrentDisks confirms the disks of every group that has stopped because they may be old, or else of none.
func startOnCurrentDisks(ctx context.Context, op *cli.Operator) error {
	statuses, err := cli.EachGroup(op, func(op *cli.Operator) (clusterstatus.Report, error) {
		status := awaitOpened(ctx, op)
		if status.Primary != nil && status.DoubtsDisks() == "" {
			return status, nil
		}
		seen, by := status.SeenByEdges()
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
		if err := op.Groups[group].ConfirmDisks(ctx, &status.Overview); err != nil {
			return err
		}
		confirmed = append(confirmed, group)
	}
	for _, group := range confirmed {
		if _, err := op.Groups[group].Primary(ctx); err != nil {
			return fmt.Errorf("the disks are confirmed, but group %d has yet to start; see \"harrowgate status\": %w", group, err)
		}
	}
	return op.Print(struct {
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
func awaitOpened(ctx context.Context, op *cli.Operator) clusterstatus.Report {
	for end := time.Now().Add(op.Timeout / 2); ; time.Sleep(clusterstatus.PollInterval) {
		status := clusterstatus.Survey(ctx, op)
		starting := slices.ContainsFunc(status.Replicas, func(r admin.Replica) bool { return (r.Absent() || r.Opening) && !r.Carried() })
		if !starting || status.Primary != nil || time.Now().After(end) || ctx.Err() != nil {
			return status
		}
	}
}

// startWithout starts each group of which some replicas are named as absent. One that refuses holds up no other.
// A group that runs is no error if another has been started, so the command can be repeated for the rest.
func startWithout(ctx context.Context, op *cli.Operator, absent [][]int, current bool) error {
	running := make([]error, len(absent))
	starts, err := cli.EachGroup(op, func(op *cli.Operator) (*shortStart, error) {
		group := op.Client.Group.Index
		if absent[group] == nil {
			return nil, nil //nolint:nilnil // it is left alone
		}
		done, err := startGroupWithout(ctx, op, absent[group], current)
		if errors.Is(err, admin.ErrRunning) {
			running[group], err = err, nil
		}
		return done, err
	})
	if starts = slices.DeleteFunc(starts, func(s *shortStart) bool { return s == nil }); len(starts) == 0 {
		return cmp.Or(err, cmp.Or(running...))
	}
	var result any = starts[0]
	if named := slices.DeleteFunc(absent, func(a []int) bool { return a == nil }); len(named) > 1 {
		result = map[string]any{"groups": starts}
	}
	return errors.Join(err, op.Print(result, func(w io.Writer) {
		for _, done := range starts {
			done.write(w)
		}
		fmt.Fprintln(w, "Start the absent replicas when you can, or give them new machines with \"harrowgate replace\".")
		fmt.Fprintln(w, "If their group had fenced any replica, count them as bad disks until they have rejoined.")
	}))
}

func (s *shortStart) write(w io.Writer) {
	if s.Group != nil {
		fmt.Fprintf(w, "Group %d: ", *s.Group)
	}
	fmt.Fprintf(w, "Started without %s. Replica %d is the primary, in view %d.\n", admin.ListReplicas(s.Without), s.Primary, s.View)
	fmt.Fprintf(w, "This assumes that %s.\n", s.Assumed)
}

func startGroupWithout(ctx context.Context, op *cli.Operator, absent []int, current bool) (*shortStart, error) {
	status := clusterstatus.Survey(ctx, op)
	seen, by := status.SeenByEdges()
	if err := status.CheckStartWithout(absent, seen, by); err != nil {
		return nil, err
	}
	if doubt := status.DoubtsDisks(); doubt != "" && !current {
		return nil, fmt.Errorf("%s. If they are current, add --disks-are-current. If not, go back in time with \"harrowgate salvage\"", doubt)
	} else if doubt != "" {
		if err := op.Client.ConfirmDisks(ctx, &status.Overview, absent...); err != nil {
			return nil, err
		}
	}
	if err := op.Client.StartWithout(ctx, status.Overview, absent, op.Timeout/2); err != nil {
		return nil, err
	}
	primary, err := op.Client.Primary(ctx)
	if err != nil {
		return nil, fmt.Errorf("the replicas have leave to start, and will when they can: %w", err)
	}
	return &shortStart{InGroup: op.InGroup(), Without: absent, Assumed: assumption(status.Overview, absent), Primary: primary.Index, View: primary.View}, nil
}

// assumption says what the operator has vouched for.
func assumption(o admin.Overview, absent []int) string {
	if spare := len(o.Replicas)/2 - len(o.Lacking(absent)); spare > 0 {
		return fmt.Sprintf("at most %d of the running replicas was put back to an older copy of its disk", spare)
	}
	return "none of the running replicas was put back to an older copy of its disk"
}
