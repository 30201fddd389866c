package standby

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// This file keeps a standby from being promoted with a node whose release could not serve its log.

// checkReleases refuses a standby with a node that this release does not work beside.
func (c *Cluster) checkReleases() error {
	for _, n := range those(c.Nodes, waiting) {
		if n.Newest < wire.OldestFormat {
			return fmt.Errorf("nothing was promoted: %s runs %s; upgrade the standby's nodes, and run this again", n.Name, wire.TooOld)
		}
	}
	return nil
}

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
		if n.Newest < format {
			return fmt.Errorf("the log is in format %d, which the release on %s cannot read; upgrade it or stop it, and run this again", format, n.Name)
		}
	}
	return nil
}

// checkBackupIsRead fails if a later release might find more writes in the backup than a replica has.
func (c *Cluster) checkBackupIsRead() error {
	for _, n := range those(c.Nodes, waiting) {
		if n.Outpaced {
			return fmt.Errorf("the backup may have later writes, which the release on %s cannot read (%q); upgrade it or stop it, and run this again", n.Name, n.Trouble)
		}
	}
	return nil
}
