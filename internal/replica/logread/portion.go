package logread

import (
	"math"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A portion is the records that were a group's own when the cluster had a certain number of groups. Both sides of
// a split hold the log from before it. A reader that knows of the split gets each of those records from one side,
// and a reader that does not still gets them all from the parent. The zero portion is the whole log.
type portion struct {
	ownership  wire.Ownership
	generation int         // see wire.Fetch.Generation
	shared     wire.Commit // every record above here is the group's own
}

func portionOf(now wire.Ownership, groups int) portion {
	if groups == 0 {
		return portion{}
	}
	p := portion{ownership: wire.Ownership{Map: now.Map.Until(groups), Group: now.Group}}
	p.generation, p.shared = p.ownership.Map.LastSplit(now.Group)
	return p
}

// inheritance returns the portion with which a group began. No reader can ask it for more, so it need keep no more.
func inheritance(now wire.Ownership) portion {
	if now.Map.SplitOf(now.Group) == nil {
		return portion{}
	}
	return portionOf(now, now.Group+1)
}

func (p *portion) has(r *wire.Record) bool {
	return r.Commit > p.shared || p.ownership.Serves(r.Commit, r.Credential, r.Topic)
}

// writerEnds returns the last commit number of this log that comes from the same group as a given one.
func (p *portion) writerEnds(commit wire.Commit) wire.Commit {
	m, end := p.ownership.Map, wire.Commit(math.MaxUint64)
	for s := m.SplitOf(p.ownership.Group); s != nil && commit <= s.At; s = m.SplitOf(s.Parent) {
		end = s.At
	}
	return end
}
