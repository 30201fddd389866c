package config

import (
	"crypto/rand"
	"errors"
	"slices"
)

// A Roster is what an edge's node.toml says of the groups.
type Roster struct {
	Groups                     []ID
	Resized                    Resizes
	Splits                     []Split
	Replicas, Former, Commands []string
}

// Roster returns that of the cluster's edges.
func (c Cluster) Roster() Roster {
	return Roster{c.Groups, c.Resized, c.Splits, c.linkAddresses(), c.formerLinks(), c.Commands}
}

func (e *Edge) setRoster(r Roster) {
	e.Groups, e.Resized, e.Replicas, e.Former = r.Groups, r.Resized, r.Replicas, r.Former
	if e.Splits = r.Splits; len(r.Splits) > 0 {
		e.Commands = r.Commands
	}
}

// Extend puts the roster in an edge's folder, if that lists fewer groups.
func (r Roster) Extend(edgeDir string) error {
	e := Edge{Dir: edgeDir}
	return rewrite(edgeDir, &e, func() {
		if len(e.Splits) < len(r.Splits) {
			e.setRoster(r)
		}
	})
}

// AddSuccessorGroup gives a successor that has yet to start the next group of its old cluster's map, with a new
// history and these replicas. It makes their folders, has fill add to each, and saves cluster.toml last.
func (c Cluster) AddSuccessorGroup(old GroupMap, l Lineup, fill func(replicaDir string) error) (Cluster, error) {
	group, had := c.GroupCount(), c.Replicas
	old.Splits = old.Splits[:len(c.Splits)+1]
	c = c.WithSplits(old)
	c.Replicas, c.Resized = slices.Concat(had, l.Replicas), c.Resized.with(Resized{Group: group, Lineup: l.Number, Size: len(l.Replicas)})
	c.Groups[group] = c.Groups[0]
	rand.Read(c.Groups[group][lineageBytes:])
	authority, err := c.Authority()
	if err = errors.Join(err, c.Validate()); err != nil {
		return c, err
	}
	for place := len(had); place < len(c.Replicas); place++ {
		if _, err := c.Renew(authority, c.ReplicaName(place)); err != nil {
			return c, err
		}
		if err := errors.Join(fill(c.ReplicaDir(place)), c.replica(place).Save()); err != nil {
			return c, err
		}
	}
	return c, c.Save()
}
