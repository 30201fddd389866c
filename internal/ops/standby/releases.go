package standby

import (
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file keeps a standby from being promoted with a node whose release could not serve its log.

// checkReleases refuses a standby with a replica that is too old to be promoted safely. Such a one has no pathRead,
// while a later one objects at once to the wrong kind of order.
func (c *Cluster) checkReleases(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	for group := range c.folder.GroupCount() {
		for _, n := range those(c.replicasOf(group), waiting) {
			if errors.Is(n.ask(ctx, pathRead, inquiry{}, new(excerpt)), errWaiting) {
				return fmt.Errorf("nothing was promoted: %s runs %s; upgrade the standby's nodes, and run this again", n.Name, wire.TooOld)
			}
		}
	}
	return nil
}

func (n *Node) newest() wire.Format { return max(n.Newest, wire.OldestFormat) }

// format returns the highest that any group's log has, by the replicas' last answers and the seams that were decided on.
func (c *Cluster) format() (format wire.Format) {
	for _, n := range c.Nodes {
		if format = max(format, wire.Format(n.Head.Format)); n.Grafted != nil {
			format = max(format, wire.Format(n.Grafted.SeamHead.Format))
		}
	}
	if d := c.mark.Decided; d != nil {
		for _, g := range d.Groups {
			format = max(format, wire.Format(g.SeamHead.Format))
		}
	}
	return format
}

// checkFormats fails if a node that waits would be started in a format that it does not know.
func (c *Cluster) checkFormats() error {
	format := c.format()
	for _, n := range those(c.Nodes, waiting) {
		if n.newest() < format {
			return fmt.Errorf("the log is in format %d, which the release on %s cannot read; upgrade it or stop it, and run this again", format, n.Name)
		}
	}
	return nil
}

// checkBackupIsRead fails if a later release might find more writes in the backup than a replica has.
// One of 0.6.0 does not say whether that is why it has stopped.
func (c *Cluster) checkBackupIsRead() error {
	for _, n := range those(c.Nodes, waiting) {
		if n.Outpaced || n.Newest == 0 && n.Trouble != "" {
			return fmt.Errorf("the backup may have later writes, which the release on %s cannot read (%q); upgrade it or stop it, and run this again", n.Name, n.Trouble)
		}
	}
	return nil
}
