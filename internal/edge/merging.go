package edge

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A consumer reads every group, and a split adds one. So each of its requests is made for the groups that it
// knows of. A change to a position that is answered after a split of which it did not know may be missing in the
// new group. The consumer is told to retry, learns of the split, and makes the change in both. Package cursor has its side.

// merging is what a connection's reader knows of the groups. It is zero for one that reads a single log.
type merging struct {
	known    *wire.Map // nil if it knows of no split
	groups   uint8
	obstacle Obstacle
	chosen   bool // by a wire.Choose
}

// MergeGroup is ReadGroup for a consumer that reads all the groups of a map, which must not be nil.
// Its door must itself notice a later map, once a request has been told to retry.
func (conn *Conn) MergeGroup(index int, known *wire.Map, obstacle Obstacle) {
	if index != conn.readsGroup {
		conn.ReadGroup(index)
	}
	conn.merges = merging{known: known, groups: uint8(known.Count()), obstacle: obstacle}
}

func (m *merging) describe(read *reads.Request, group int) {
	generation, at := m.known.LastSplit(group)
	read.Merged, read.Generation, read.SplitAt = m.groups != 0, uint8(generation), at
}

// generation is the latest wire.Fetch.Generation of the Core's own group.
func (c *Core) generation() uint8 {
	generation, _ := c.config.Map.LastSplit(c.config.Group.Index)
	return uint8(generation)
}

func (c *Core) missedSplit(conn *Conn) bool {
	return conn.terms == StreamTerms && conn.merges.groups != 0 && int(conn.merges.groups) < c.groupCount()
}

// choose takes a consumer's choice of a group, and reports whether the door must act on it.
func (c *Core) choose(now time.Duration, conn *Conn, m wire.Choose, asker Asker) bool {
	bound := conn.merges.chosen || conn.merges.groups == 0 && conn.readsGroup != Unchosen
	switch {
	case conn.identity.Role == Gateway && m == wire.Choose{Count: 1}: // to a gateway, the first group is the only one
	case int(m.Count) != c.groupCount():
		c.tellGroups(now, conn, asker, fmt.Sprintf("this reader's cursor is of %d", m.Count))
	case m.Index >= m.Count || bound && conn.readsGroup != int(m.Index):
		c.Fail(now, conn, fmt.Errorf("%w: this connection cannot choose group %d", wire.ErrMalformed, m.Index))
	case !bound:
		conn.readsGroup, conn.merges = int(m.Index), merging{known: c.config.Map, groups: m.Count, chosen: true}
		if groups := c.groupsFor(conn); len(groups.Origins) > 0 {
			asker.Answer(&groups)
		}
		return m.Count > 1
	}
	return false
}

// groupsFor returns as much as a connection's client understands.
func (c *Core) groupsFor(conn *Conn) wire.Groups {
	if c.config.Map == nil || conn.identity.Speaks < wire.Format5 {
		return wire.Groups{Count: uint8(c.groupCount())}
	}
	return c.config.Map.ForReaders()
}

// tellGroups ends a connection that has not chosen among the cluster's present groups. A client
// that takes cursors learns of them, and connects again. It is not charged for that.
func (c *Core) tellGroups(now time.Duration, conn *Conn, asker Asker, problem string) {
	asker.Answer(new(c.groupsFor(conn)))
	c.disconnect(now, conn, forbidden("this cluster has %d groups, and %s", c.groupCount(), problem))
}
