package folders

import (
	"errors"

	"corvale.example/harrowgate/internal/ops/config"
)

// PlanSplit makes the folders of a split's child, with the settings of the parent's running replicas. It records the plan in cluster.toml last.
func PlanSplit(c *config.Cluster, s config.Splitting, rate config.Size, running Running) error {
	planned := *c
	planned.Splitting = &s
	forked := forkOf(*c, s.Parent, s.Lineup, rate)
	forked.Group = &s.Parent
	if err := makeForkedFolders(*c, s.Parent, planned.AfterSplitting(), c.GroupCount(), forked, running); err != nil {
		return err
	}
	if err := SaveGroups(planned); err != nil {
		return err
	}
	*c = planned
	return nil
}

// SaveGroups rewrites cluster.toml, and what the nodes' folders in the cluster's own say of the groups.
func SaveGroups(c config.Cluster) error { return errors.Join(spreadAddresses(c), c.Save()) }

// PlanLineup makes the folders of a group's next lineup, and returns the cluster as it will be.
// The new replicas get the settings of those that are running. It records the plan in cluster.toml last.
func PlanLineup(c config.Cluster, group int, l config.Lineup, rate config.Size, running Running) (config.Cluster, error) {
	next := c.WithLineup(group, l)
	if err := makeForkedFolders(c, group, next, group, forkOf(c, group, l, rate), running); err != nil {
		return c, err
	}
	if err := c.EarlierPeers().Add(c.PeerAddresses(group)...); err != nil {
		return c, err
	}
	return next, SaveGroups(next)
}

func forkOf(c config.Cluster, parent int, l config.Lineup, rate config.Size) config.Forked {
	return config.Forked{Since: l.Since, Parent: c.Lineup(parent).Number, Peers: c.PeerAddresses(parent), CopyRate: rate}
}

// makeForkedFolders makes those of a group of the next cluster, whose replicas copy the log of one of c's.
func makeForkedFolders(c config.Cluster, parent int, next config.Cluster, group int, forked config.Forked, running Running) error {
	authority, err := c.Authority()
	if err != nil {
		return err
	}
	var old config.Replica
	_ = old.Read(c.ReplicaDir(c.Place(parent, 0))) // it may have been taken to its host
	for place := next.Place(group, 0); place < next.Place(group+1, 0); place++ {
		folder := next.ReplicaFile(place)
		folder.FailureTimeout, folder.TableMemory = old.FailureTimeout, old.TableMemory
		folder.Forked = &forked
		if _, err := Renew(next, authority, next.ReplicaName(place)); err != nil {
			return err
		}
		if err := errors.Join(emptyData(next, place), folder.SetEdgesToTell(c.BinaryAddresses()), folder.Save(), noteMade(next, folder.Dir)); err != nil {
			return err
		}
		if _, err := FitReplacement(next, place, running.Budget(), running); err != nil {
			return err
		}
	}
	return nil
}

// ForgetPlan takes a lineup that will never serve out of the folder's files.
func ForgetPlan(c *config.Cluster, group int) error {
	next := *c
	next.Resized = c.Resized.WithoutOther(group)
	if err := errors.Join(spreadAddresses(next), next.Save()); err != nil {
		return err
	}
	*c = next
	return nil
}
