package config

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file shapes a cluster that is restored from a backup, before CreateSuccessor makes it.

// WithGroups returns c with just the first so many groups of a map, each with a new history.
func (c Cluster) WithGroups(m *wire.Map, count int) (Cluster, error) {
	if m != nil {
		g, err := GroupMapOf(m)
		if err != nil {
			return c, err
		}
		c = c.WithSplits(g)
	}
	roots := c.GroupMap().Roots
	if count < roots || count > c.GroupCount() {
		return c, errors.New(ClusterFile + " does not list the groups that the backup has; undo any edit of that file")
	}
	var resized Resizes
	for _, r := range c.Resized {
		if r.Other = nil; r.Group < count {
			resized = append(resized, r)
		}
	}
	c.Replicas, c.Resized, c.Splits, c.Splitting = c.Replicas[:c.Place(count, 0)], resized, c.Splits[:count-roots], nil
	if count == 1 {
		c.Groups = nil
		return c, nil
	}
	c.Groups = slices.Clone(c.Groups[:count])
	for i := range c.Groups {
		c.Groups[i] = AnotherHistory(c.Groups[i])
	}
	return c, nil
}

// WithHosts returns c with the replicas and the edges of a spec, as far as that has any. The edges take over the old ones' numbers.
func (c Cluster) WithHosts(s Spec) Cluster {
	if len(s.Replicas) > 0 {
		c.Replicas, c.Sites, c.Resized, c.FirstPort, c.ListenHost = s.Replicas, s.Sites, nil, 0, s.ListenHost
		c.ReplicasPerGroup = c.GroupSize()
	}
	if len(s.Edges) > 0 {
		edges := slices.Clone(s.Edges)
		c.NextEdgeID = c.UnusedEdgeID()
		for place := range edges {
			if place < len(c.Edges) {
				edges[place].Name = c.EdgeName(place)
			} else {
				edges[place].Name, c.NextEdgeID = pki.EdgeName(c.NextEdgeID), c.NextEdgeID+1
			}
		}
		c.Edges = edges
	}
	return c
}

// WithEdgesApart returns c with numbers for its edges that the old cluster is not about to give out. The removal of
// an old edge is for good, and reaches a standby with the log, so it would shut out a standby's edge of the same number.
func (c Cluster) WithEdgesApart() Cluster {
	const block = 100
	c.NextEdgeID, c.Edges = (c.UnusedEdgeID()+block*3/2)/block*block, slices.Clone(c.Edges)
	for place := range c.Edges {
		c.Edges[place].Name, c.NextEdgeID = pki.EdgeName(c.NextEdgeID), c.NextEdgeID+1
	}
	return c
}
