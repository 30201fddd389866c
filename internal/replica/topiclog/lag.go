package topiclog

import (
	"iter"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/offsets"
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
// A Kafka consumer group reads it in the parent and holds it in the child, so both count it even if every gateway has moved.
func unreadLog(o wire.Ownership, groups *offsets.Table, c *consumer, through wire.Commit, measure func(from, to wire.Commit) uint64) (sum uint64) {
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
		case !stays && (!s.All || c.isKafkas(groups)):
			sum = (sum + 1) / 2
		case stays != (side == s.Parent):
			sum = 0
		}
	}
	return sum + measure(from, max(from, through))
}

// isKafkas reports whether a Kafka consumer group holds a position, or stands at it.
func (c *consumer) isKafkas(groups *offsets.Table) bool {
	g, found := groups.Find(c.kafkaSource(), c.name)
	return found && (g.Holder == c.holder || g.Shares[c.index].Position == c.position)
}

// unreadBytes is unreadLog in bytes, through the end of a log of so many.
func (r *retention) unreadBytes(o wire.Ownership, groups *offsets.Table, c *consumer, total uint64) int64 {
	return int64(unreadLog(o, groups, c, none, func(from, to wire.Commit) uint64 {
		if to == none {
			return total - r.before(from).bytes
		}
		return r.before(to).bytes - r.before(from).bytes
	}))
}
