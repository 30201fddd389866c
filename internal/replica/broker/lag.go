package broker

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
