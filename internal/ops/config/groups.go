package config

import (
	"cmp"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// DefaultCommands is the prefix that gateways may follow in a cluster of several groups, unless others are given.
const DefaultCommands = "commands/"

// groupIn describes a group, given every group's history and how many of those came from splits. A cluster of one group lists none.
func groupIn(cluster ID, histories []ID, splits, index int) wire.Group {
	switch roots := len(histories) - splits; {
	case roots > 1 || index > 0:
		return wire.Group{Index: index, Count: roots, ID: histories[index]}
	case roots == 0 || histories[0] == cluster:
		return wire.Group{}
	}
	return wire.Group{ID: histories[0]} // it has been salvaged since its first split
}

func checkGroups(histories []ID, resized Resizes, replicas int) error {
	count := max(1, len(histories))
	switch {
	case len(histories) == 1 || count > wire.MaxGroups:
		return fmt.Errorf("groups lists %d; it must list from 2 to %d, or be left out", count, wire.MaxGroups)
	case len(resized) > 0:
		return resized.check(count, replicas)
	case replicas%count != 0:
		return fmt.Errorf("%d replicas cannot make %d groups of one size", replicas, count)
	}
	return checkReplicaCount(replicas / count)
}

// GroupCount returns the number of groups that the file knows of.
func (c Cluster) GroupCount() int { return max(1, len(c.Groups)) }

// SizeOf returns the number of replicas in a group.
func (c Cluster) SizeOf(group int) int { return c.Resized.size(group, c.GroupCount(), len(c.Replicas)) }

// GroupSize is SizeOf the first group. All have that size until one is resized.
func (c Cluster) GroupSize() int { return c.SizeOf(0) }

// Group describes one of the cluster's groups.
func (c Cluster) Group(index int) wire.Group { return groupIn(c.ID, c.Groups, len(c.Splits), index) }

// Place returns where a group's replica is in Replicas.
func (c Cluster) Place(group, index int) int {
	return c.Resized.first(group, c.GroupCount(), len(c.Replicas)) + index
}

// Seat is the reverse of Place.
func (c Cluster) Seat(place int) (g wire.Group, index int) {
	group := 0
	for ; group < c.GroupCount()-1 && place >= c.SizeOf(group); group++ {
		place -= c.SizeOf(group)
	}
	return c.Group(group), place % max(1, c.SizeOf(group))
}

// ReplicaName returns the name of the replica at a place, and of its folder.
func (c Cluster) ReplicaName(place int) string { return pki.ReplicaNameIn(c.Seat(place)) }

// History returns the id that a group's data folders carry.
func (c Cluster) History(group int) ID {
	if len(c.Groups) == 0 {
		return c.ID
	}
	return c.Groups[group]
}

func (c Cluster) replicasOf(group int) []ReplicaAddresses {
	return slices.Clip(c.Replicas[c.Place(group, 0):c.Place(group+1, 0)])
}

// Group returns the replica's group, which only its certificate says.
func (r Replica) Group() wire.Group { return r.Credential.Group }

// History returns the id that the replica's data folder carries.
func (r Replica) History() ID { return cmp.Or(r.Group().ID, r.Cluster) }

// GroupCount returns the number of groups that the edge serves.
func (e Edge) GroupCount() int { return max(1, len(e.Groups)) }

// Group describes one of those groups, and lists its replicas' link addresses.
func (e Edge) Group(index int) (wire.Group, []string) {
	first := func(group int) int {
		return min(len(e.Replicas), e.Resized.first(group, e.GroupCount(), len(e.Replicas)))
	}
	return groupIn(e.Cluster, e.Groups, len(e.Splits), index), slices.Clip(e.Replicas[first(index):first(index+1)])
}

// Histories returns that of each group.
func (c Cluster) Histories() (all []ID) {
	for group := range c.GroupCount() {
		all = append(all, c.History(group))
	}
	return all
}

// CheckReplica reports an index that is not a replica's.
func (c Cluster) CheckReplica(index int) error {
	if index < 0 || index >= len(c.Replicas) {
		return fmt.Errorf("there is no replica %d; they are 0 to %d", index, len(c.Replicas)-1)
	}
	return nil
}
