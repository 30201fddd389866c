package main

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

func (op *operator) severalGroups() bool { return op.cluster.GroupCount() > 1 }

// in returns the operator at work on another group.
func (op *operator) in(group *admin.Client) *operator {
	other := *op
	other.client = group
	return &other
}

// eachGroup does the same in all groups at once.
func eachGroup[T any](op *operator, do func(*operator) (T, error)) ([]T, error) {
	return admin.AskGroups(op.groups, func(group *admin.Client) (T, error) { return do(op.in(group)) })
}

// commitNumbers returns how far each group has got. A deletion reads them before it does anything else, and touches nothing newer.
func (op *operator) commitNumbers(ctx context.Context) ([]uint64, error) {
	return eachGroup(op, func(op *operator) (uint64, error) {
		primary, err := op.client.Primary(ctx)
		return primary.Commit, err
	})
}

// place returns where a replica of the operator's group is in the cluster's list.
func (op *operator) place(index int) int { return op.cluster.Place(op.client.Group.Index, index) }

// replicaPlace reads "2" or "replica-2", and in a cluster of several groups "1-2" or "replica-1-2".
func (op *operator) replicaPlace(text string) (int, error) {
	short := strings.TrimPrefix(text, "replica-")
	if !op.severalGroups() {
		index, err := strconv.Atoi(short)
		if err != nil {
			return 0, fmt.Errorf("%q is not a replica's index, such as 2", text)
		}
		return index, op.cluster.CheckReplica(index)
	}
	for place := range op.cluster.Replicas {
		group, index := op.cluster.Seat(place)
		if slices.Contains([]string{op.cluster.ReplicaName(place), op.cluster.FolderName(place), fmt.Sprintf("replica-%d-%d", group.Index, index)}, "replica-"+short) {
			return place, nil
		}
	}
	return 0, fmt.Errorf("there is no replica %q; give its group and its index, from 0-0 to %d-%d",
		text, op.cluster.GroupCount()-1, op.cluster.SizeOf(op.cluster.GroupCount()-1)-1)
}

// replicaIndex is replicaPlace for a command about one group. It turns the operator to
// the replica's group, and returns its index there.
func (op *operator) replicaIndex(text string) (int, error) {
	place, err := op.replicaPlace(text)
	if err != nil {
		return 0, err
	}
	group, index := op.cluster.Seat(place)
	op.client = op.groups[group.Index]
	return index, nil
}

// shortName is how a command's argument names a replica.
func shortName(g wire.Group, index int) string {
	return strings.TrimPrefix(pki.ReplicaNameIn(g, index), "replica-")
}

// addGroupFlag adds --group. Its result turns the operator to that group, and reports whether it was given.
func addGroupFlag(cmd *cobra.Command, usage string) func(*operator) (bool, error) {
	group := cmd.Flags().Uint("group", 0, usage)
	return func(op *operator) (bool, error) {
		if *group >= uint(len(op.groups)) {
			return false, fmt.Errorf("there is no group %d; they are 0 to %d", *group, len(op.groups)-1)
		}
		op.client = op.groups[*group]
		return cmd.Flags().Changed("group"), nil
	}
}

// An inGroup is embedded in what a list has from one group. It is empty if there is only one.
type inGroup struct {
	Group *int `json:"group,omitempty"`
}

func (op *operator) inGroup() (g inGroup) {
	if op.severalGroups() {
		g.Group = &op.client.Group.Index
	}
	return g
}

// row is the cells of a table's row, after the group's if there are several.
func (g inGroup) row(cells ...any) []any {
	if g.Group == nil {
		return cells
	}
	return append([]any{*g.Group}, cells...)
}

// heading is the heading of such rows.
func (op *operator) heading(cells ...any) []any {
	if !op.severalGroups() {
		return cells
	}
	return append([]any{"GROUP"}, cells...)
}
