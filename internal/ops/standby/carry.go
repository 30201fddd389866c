package standby

import (
	"context"
	"fmt"

	"corvale.example/harrowgate/internal/backup"
)

// This file is the operator's side of extracts.go.

// followed returns the groups of which the last answers show an extract, though most of their own replicas follow the backup.
func (c *Cluster) followed() (groups []int) {
	for group := range c.folder.GroupCount() {
		following := those(c.replicasOf(group), func(n *Node) bool { return c.Problem(n) == "" })
		if len(following) >= c.majority(group) && c.keeperOf(group) != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// keeperOf returns the replica with the longest extract of a group, or nil.
func (c *Cluster) keeperOf(group int) (best *Node) {
	for _, n := range those(c.Nodes, waiting) {
		if through, has := n.Extracts[group]; has && (best == nil || through > best.Extracts[group]) {
			best = n
		}
	}
	return best
}

// carryExtracts gives one to the best replica of each group that cannot read the backup, if the extract has more than that replica. It reports whether it has.
// A later call goes on where an interrupted one has stopped.
func (c *Cluster) carryExtracts(ctx context.Context) (carried bool, _ error) {
	for group := range c.folder.GroupCount() {
		from, replicas := c.keeperOf(group), those(c.replicasOf(group), waiting)
		if from == nil || len(replicas) == 0 {
			continue
		}
		to := replicas[0]
		for _, n := range replicas {
			if n.copied() > to.copied() {
				to = n
			}
		}
		if to.Grafted != nil || to.copied() >= from.Extracts[group] {
			continue
		}
		var p, has parcel
		for {
			err := to.ask(ctx, pathTake, p, &has)
			if p = (parcel{}); err == nil && has.After != backup.ExtractName {
				err = from.ask(ctx, pathGive, parcel{Group: group, After: has.After}, &p)
			}
			if err != nil {
				return false, fmt.Errorf("nothing was promoted, since the copy of group %d has not all gone from %s to %s (%w); run this again", group, from.Name, to.Name, err)
			} else if len(p.Names) == 0 {
				break
			}
		}
		carried = true
	}
	return carried, nil
}
