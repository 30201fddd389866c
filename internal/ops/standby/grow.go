package standby

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
)

// A standby's replicas follow their groups through a split of the old cluster. The group that the split
// has made needs replicas here too, and only an operator can say on which hosts. Grow adds them.

// newest returns the answer of the replica that has seen most of the old cluster's splits.
func (c *Cluster) newest() (s Standing) {
	for _, n := range c.Nodes {
		if n.Map.Count() > s.Map.Count() {
			s = n.Standing
		}
	}
	return s
}

// Lacking returns an error if the last answers told of a group for which the standby has no replicas.
func (c *Cluster) Lacking() error {
	if old, own := c.newest().Map.Count(), c.folder.GroupCount(); old > own {
		return fmt.Errorf(`the old cluster has been split into %d groups, and this standby has %d; run "harrowgate standby grow"`, old, own)
	}
	return nil
}

// Grow makes the folders of the first group that the standby lacks, and returns its cluster.toml with them. The key is as
// for Make, and may be nil while the standby's folder still holds that of its first replica.
func (c *Cluster) Grow(ctx context.Context, replicas []config.ReplicaAddresses, key []byte) (_ config.Cluster, err error) {
	switch c.Survey(ctx); {
	case c.mark.Decided != nil:
		return c.folder, errors.New(`this standby has been promoted; use "harrowgate split"`)
	case c.Lacking() == nil:
		return c.folder, fmt.Errorf(`no replica of this standby has seen a group %d in the backup; see "harrowgate standby status"`, c.folder.GroupCount())
	case key == nil && c.mark.Encrypted:
		if key, err = os.ReadFile(filepath.Join(c.folder.ReplicaDir(0), keyFile)); err != nil {
			return c.folder, errors.New("the backup is encrypted; give its key with --key")
		}
	}
	old := c.newest()
	m := mark{From: c.mark.From, Parent: c.mark.Parent, Encrypted: key != nil, Groups: c.folder.GroupCount() + 1}
	lineup := config.Lineup{Number: old.Lineup + salvage.StandbyRoom + 1, Replicas: replicas}
	grown, err := folders.AddSuccessorGroup(c.folder, old.Map, lineup, func(dir string) error { return m.saveInReplica(dir, key) })
	if err != nil {
		return c.folder, fmt.Errorf("%w; it is safe to run this again", err)
	}
	c.folder = grown
	c.Survey(ctx) // which tells the replicas
	return grown, nil
}
