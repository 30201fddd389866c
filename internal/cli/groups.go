package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// SeveralGroups reports whether the cluster has more than one group.
func (op *Operator) SeveralGroups() bool { return op.Cluster.GroupCount() > 1 }

// In returns the operator at work on another group.
func (op *Operator) In(group *admin.Client) *Operator {
	other := *op
	other.Client = group
	return &other
}

// EachGroup does the same in all groups at once.
func EachGroup[T any](op *Operator, do func(*Operator) (T, error)) ([]T, error) {
	return admin.AskGroups(op.Groups, func(group *admin.Client) (T, error) { return do(op.In(group)) })
}

// CommitNumbers returns how far each group has got. A deletion reads them before it does anything else, and touches nothing newer.
func (op *Operator) CommitNumbers(ctx context.Context) ([]uint64, error) {
	return EachGroup(op, func(op *Operator) (uint64, error) {
		primary, err := op.Client.Primary(ctx)
		return primary.Commit, err
	})
}

// Place returns where a replica of the operator's group is in the cluster's list.
func (op *Operator) Place(index int) int { return op.Cluster.Place(op.Client.Group.Index, index) }

// ReplicaPlace reads "2" or "replica-2", and in a cluster of several groups "1-2" or "replica-1-2".
func (op *Operator) ReplicaPlace(text string) (int, error) {
	short := strings.TrimPrefix(text, "replica-")
	if !op.SeveralGroups() {
		index, err := strconv.Atoi(short)
		if err != nil {
			return 0, fmt.Errorf("%q is not a replica's index, such as 2", text)
		}
		return index, op.Cluster.CheckReplica(index)
	}
	for place := range op.Cluster.Replicas {
		group, index := op.Cluster.Seat(place)
		if slices.Contains([]string{op.Cluster.ReplicaName(place), op.Cluster.FolderName(place), fmt.Sprintf("replica-%d-%d", group.Index, index)}, "replica-"+short) {
			return place, nil
		}
	}
	return 0, fmt.Errorf("there is no replica %q; give its group and its index, from 0-0 to %d-%d",
		text, op.Cluster.GroupCount()-1, op.Cluster.SizeOf(op.Cluster.GroupCount()-1)-1)
}

// ReplicaIndex is ReplicaPlace for a command about one group. It turns the operator to
// the replica's group, and returns its index there.
func (op *Operator) ReplicaIndex(text string) (int, error) {
	place, err := op.ReplicaPlace(text)
	if err != nil {
		return 0, err
	}
	group, index := op.Cluster.Seat(place)
	op.Client = op.Groups[group.Index]
	return index, nil
}

// ShortName is how a command's argument names a replica.
func ShortName(g wire.Group, index int) string {
	return strings.TrimPrefix(pki.ReplicaNameIn(g, index), "replica-")
}

// AddGroupFlag adds --group. Its result turns the operator to that group, and reports whether it was given.
func AddGroupFlag(cmd *cobra.Command, usage string) func(*Operator) (bool, error) {
	group := cmd.Flags().Uint("group", 0, usage)
	return func(op *Operator) (bool, error) {
		if *group >= uint(len(op.Groups)) {
			return false, fmt.Errorf("there is no group %d; they are 0 to %d", *group, len(op.Groups)-1)
		}
		op.Client = op.Groups[*group]
		return cmd.Flags().Changed("group"), nil
	}
}

// An InGroup is embedded in what a list has from one group. It is empty if there is only one.
type InGroup struct {
	Group *int `json:"group,omitempty"`
}

// InGroup names the group that is being worked on, if there are several.
func (op *Operator) InGroup() (g InGroup) {
	if op.SeveralGroups() {
		g.Group = &op.Client.Group.Index
	}
	return g
}

// Row is the cells of a table's row, after the group's if there are several.
func (g InGroup) Row(cells ...any) []any {
	if g.Group == nil {
		return cells
	}
	return append([]any{*g.Group}, cells...)
}

// Heading is the heading of such rows.
func (op *Operator) Heading(cells ...any) []any {
	if !op.SeveralGroups() {
		return cells
	}
	return append([]any{"GROUP"}, cells...)
}
