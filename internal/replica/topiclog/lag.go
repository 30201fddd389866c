package topiclog

import (
	"iter"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

// newestRecords returns the commit number of the latest record of each position's prefix, in one pass over the topics.
func newestRecords(positions []*consumer, topics iter.Seq[Topic]) (newest prefixes.Map[*wire.Commit]) {
	for _, c := range positions {
		newest.Put(c.prefix, new(wire.Commit))
	}
	for t := range topics {
		newest.Each([]byte(t.Name), func(last *wire.Commit) { *last = max(*last, t.Last) })
	}
	return newest
}

// unreadLog measures the log from a position through a commit number, given the measure of any part of it.
//
// Both sides of a split have the log from before it, and each serves about half of those records. So each
// counts half of that part, and the groups' figures add up. Only the parent serves commands and the audit trail.
func unreadLog(o wire.Ownership, c *consumer, through wire.Commit, measure func(from, to wire.Commit) uint64) (sum uint64) {
	from, m := c.position, o.Map
	for i := range m.Version() {
		s := &m.Splits[i]
		side := o.Group
		for side > m.Roots+i {
			side = m.SplitOf(side).Parent
		}
		if side != s.Parent && side != m.Roots+i {
			continue // another group's split
		}
		if to := min(s.At, through); to > from {
			sum, from = sum+measure(from, to), to
		}
		switch stays := wire.IsAudit(c.prefix) || m.IsCommand([]byte(c.prefix)); {
		case !stays && !s.All:
			sum = (sum + 1) / 2
		case stays != (side == s.Parent):
			sum = 0
		}
	}
	return sum + measure(from, max(from, through))
}

// unreadBytes is unreadLog in bytes, through the end of a log of so many.
func (r *retention) unreadBytes(o wire.Ownership, c *consumer, total uint64) int64 {
	return int64(unreadLog(o, c, none, func(from, to wire.Commit) uint64 {
		if to == none {
			return total - r.before(from).bytes
		}
		return r.before(to).bytes - r.before(from).bytes
	}))
}
