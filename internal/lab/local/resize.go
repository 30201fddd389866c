package local

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
)

// others are the nodes that need not be among Cluster.Replicas: replicas that are planned or replaced, and spares.
type others struct {
	planning sync.Mutex

	mu     sync.Mutex
	list   []*Replica
	spares []*Node
}

func (s *others) nodes() (all []*Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.list {
		all = append(all, r.Node)
	}
	return append(all, s.spares...)
}

// FreeAddresses returns loopback addresses for so many replicas, which no open cluster has.
// No new cluster gets them in the next two minutes, in which the replicas can be started.
func FreeAddresses(count int) (_ []config.ReplicaAddresses, err error) {
	var p ports
	defer p.release()
	replicas := make([]config.ReplicaAddresses, count)
	for _, address := range addresses(replicas, nil) {
		if *address, err = p.next(); err != nil {
			return nil, err
		}
		book(*address)
	}
	return replicas, nil
}

// beforeResizes returns a stopped cluster's file with the earlier of each group's two lineups, unless that has begun to retire.
func beforeResizes(c config.Cluster) config.Cluster {
	for group := range c.GroupCount() {
		later := latest(c, group)
		other := later.Resized.Of(group).Other
		if other == nil {
			continue
		}
		c = later.WithLineup(group, *other)
		for index := range other.Replicas {
			r, err := config.LoadReplica(c.ReplicaDir(c.Place(group, index)))
			if successor, _ := r.Successor(); err != nil || successor != nil {
				c = later
				break
			}
		}
	}
	return c
}

// latest returns a cluster's file with the later of a group's lineups.
func latest(c config.Cluster, group int) config.Cluster {
	if next := c.Planned(group); next != nil {
		return c.WithLineup(group, *next)
	}
	return c
}

// Successors returns the replicas whose folders a resize or split has made since the last call. It does not start them.
func (c *Cluster) Successors() (made []*Replica, _ error) {
	file, err := config.LoadCluster(c.Dir)
	if err != nil {
		return nil, err
	}
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	file = file.AfterSplitting()
	for group := range file.GroupCount() {
		file = latest(file, group)
	}
	for place := range file.Replicas {
		if c.replicaIn(file.ReplicaDir(place)) != nil {
			continue
		}
		for _, address := range addresses(file.Replicas[place:place+1], nil) {
			_ = c.ports.claim(*address) // if that fails, the replica says so
		}
		made = append(made, c.newReplica(file, place))
	}
	c.others.list = append(c.others.list, made...)
	return made, nil
}

// replicaIn returns the one with a folder, or nil. The caller holds c.others.mu.
func (c *Cluster) replicaIn(dir string) *Replica {
	for _, r := range slices.Concat(c.Replicas, c.others.list) {
		if r.Dir == dir {
			return r
		}
	}
	return nil
}

// FollowResizes makes Config, Replicas, Groups and Admin those of the lineups that
// serve now, and reports whether any has changed. Nothing else may use them meanwhile.
func (c *Cluster) FollowResizes(ctx context.Context) (changed bool, _ error) {
	file, err := config.LoadCluster(c.Dir)
	if err != nil || !file.HasForks() {
		return false, err
	}
	file = admin.ServingWithin(ctx, file, admin.DefaultTimeout)
	c.others.mu.Lock()
	defer c.others.mu.Unlock()
	var serving []*Replica
	for place := range file.Replicas {
		serving = append(serving, c.replicaIn(file.ReplicaDir(place)))
	}
	if slices.Equal(serving, c.Replicas) || slices.Contains(serving, nil) {
		return false, nil
	}
	groups, err := admin.OpenGroups(file)
	if err != nil {
		return false, err
	}
	for place, r := range serving {
		r.Index = place
	}
	c.others.list = slices.DeleteFunc(slices.Concat(c.Replicas, c.others.list), func(r *Replica) bool { return slices.Contains(serving, r) })
	c.Groups.Close()
	c.Config, c.Replicas, c.Groups, c.Admin = file, serving, groups, groups[0]
	return true, nil
}

// Resize runs "harrowgate resize" and gives the new replicas to start. It returns them, and a client for them, once they have a primary.
// Cluster.Replicas stays as it is until FollowResizes.
func (c *Cluster) Resize(ctx context.Context, group, size int, start func([]*Replica) error) ([]*Replica, *admin.Client, error) {
	made, file, err := c.planResize(ctx, group, size)
	if err == nil && len(made) != size {
		err = fmt.Errorf("the group has %d replicas already", size)
	}
	if err == nil {
		err = start(made)
	}
	if err != nil {
		return nil, nil, err
	}
	groups, err := admin.OpenGroups(file)
	if err != nil {
		return nil, nil, err
	}
	_, err = groups[group].Primary(ctx)
	return made, groups[group], err
}

// planResize is for one group at a time, so that the new folders are that group's.
func (c *Cluster) planResize(ctx context.Context, group, size int) (made []*Replica, file config.Cluster, err error) {
	c.others.planning.Lock()
	defer c.others.planning.Unlock()
	if said, err := exec.CommandContext(ctx, c.options.Binary, "resize", fmt.Sprint(size), "--group", fmt.Sprint(group), "--dir", c.Dir).CombinedOutput(); err != nil {
		return nil, file, fmt.Errorf("%w: %s", err, said)
	}
	if file, err = config.LoadCluster(c.Dir); err == nil {
		made, err = c.Successors()
	}
	return made, file, err
}
