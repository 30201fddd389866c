package folders

import (
	"errors"
	"net"

	"corvale.example/harrowgate/internal/ops/config"
)

// Running is the settings that nodes report, by a replica's place or an edge's id. Operators change them on
// the hosts, which the copies in the cluster's folder know nothing of.
type Running struct {
	Budgets  map[int]config.Size
	Replicas map[int]config.ReplicaAddresses // as they listen
	Edges    map[int]config.EdgeAddresses
}

// Budget returns the disk budget that a new replica should have, or 0 if no replica
// reported one. It is the largest, since a smaller one could stop the cluster's
// writes while other disks have room.
func (r Running) Budget() (budget config.Size) {
	for _, b := range r.Budgets {
		budget = max(budget, b)
	}
	return budget
}

// Listeners returns where the nodes listen, and no budgets. For a node that has not
// reported, that is what its node.toml in this folder says.
func Listeners(c config.Cluster, running Running) Running {
	listeners := Running{Replicas: map[int]config.ReplicaAddresses{}, Edges: map[int]config.EdgeAddresses{}}
	for i := range c.Replicas {
		var r config.Replica
		_ = r.Read(c.ReplicaDir(i)) // it may have been taken to its host
		adopt(&r.Listen, running.Replicas[i], c.ReplicaFile(i).Listen)
		listeners.Replicas[i] = r.Listen
	}
	for i := range c.Edges {
		var e config.Edge
		_ = e.Read(c.EdgeDir(i))
		adopt(&e.Listen, running.Edges[c.EdgeID(i)], c.EdgeFile(i, e.TicketKey).Listen)
		listeners.Edges[c.EdgeID(i)] = e.Listen
	}
	return listeners
}

// Readdressed reports that cluster.toml has been given other addresses since this folder's replicas got their
// settings. Where those listen then says nothing of the new machines.
func Readdressed(c config.Cluster) bool {
	for place := range c.Replicas {
		if isReaddressed(c, place) {
			return true
		}
	}
	return false
}

func isReaddressed(c config.Cluster, place int) bool {
	var r config.Replica
	_, index := c.Seat(place)
	return r.Read(c.ReplicaDir(place)) == nil && index < len(r.Peers) && r.Peers[index] != c.Replicas[place].Peer
}

// Adopt brings the cluster's folder up to the hosts' settings, so that copying a
// node.toml from it undoes nothing. Every command that rewrites one calls it. A setting that a host has not changed keeps its
// value here, which may be an edit that is yet to be deployed.
func Adopt(c *config.Cluster, running Running) error {
	key, err := TicketKey(*c)
	if err != nil {
		return err
	}
	next := *c
	adopt(&next.DiskBudget, running.Budget(), c.DiskBudget)
	var errs []error
	for i := range c.Replicas {
		r := config.Replica{Dir: c.ReplicaDir(i)}
		errs = append(errs, r.Edit(func() {
			budget, reported := running.Budgets[i]
			if !reported {
				budget = next.DiskBudget
			}
			adopt(&r.DiskBudget, budget, c.DiskBudget)
			adopt(&r.Listen, running.Replicas[i], c.ReplicaFile(i).Listen)
		}))
	}
	for i := range c.Edges {
		e := config.Edge{Dir: c.EdgeDir(i)}
		errs = append(errs, e.Edit(func() {
			e.TicketKey = key // the one here may have been stolen and replaced
			adopt(&e.Listen, running.Edges[c.EdgeID(i)], c.EdgeFile(i, key).Listen)
		}))
	}
	if err := errors.Join(errs...); err != nil || next.DiskBudget == c.DiskBudget {
		return err
	}
	*c = next
	return c.Save()
}

func adopt[T comparable](here *T, running, original T) {
	if running != *new(T) && running != original {
		*here = running
	}
}

// FitReplacement gives a replacement's folder a disk budget, unless that is 0, and opens
// its metrics to other machines if every running replica has. It returns the result.
func FitReplacement(c config.Cluster, index int, budget config.Size, running Running) (config.Replica, error) {
	r := config.Replica{Dir: c.ReplicaDir(index)}
	err := r.Edit(func() {
		adopt(&r.DiskBudget, budget, 0)
		r.Listen.Metrics = running.MetricsLike(r.Listen.Metrics)
	})
	return r, err
}

// MetricsLike returns a new replica's address for metrics, opened to other machines if every running replica's is.
func (r Running) MetricsLike(address string) string {
	open := len(r.Replicas) > 0
	for _, peer := range r.Replicas {
		host := config.Host(peer.Metrics)
		open = open && peer.Metrics != "" && (host == "" || net.ParseIP(host).IsUnspecified())
	}
	if _, port, err := net.SplitHostPort(address); err == nil && open && config.IsLoopback(config.Host(address)) {
		return ":" + port
	}
	return address
}
