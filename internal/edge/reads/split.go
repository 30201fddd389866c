package reads

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

// After a split, a reader that merges groups must read the new group too. Until the edge hears of the split, such
// a reader is served as before it, and misses nothing: its place is good in both groups. But it must never be told
// that it has caught up by a barrier from after the split. So it is told to retry, and then learns of the split from its door.
//
// A gateway reads only the first group, which from then on has all records of no topics but commands.
// So its read of any other prefix is told to retry too, and its door then refuses it.

func (c *Core) missedSplit(r *reader) bool {
	return r.Merged && r.Generation < c.generation || r.OneGroup && c.groups != nil && !c.groups.IsCommand(r.Prefix)
}

func (c *Core) learnGeneration(generation uint8, groups *wire.Map) {
	if generation > c.generation {
		c.generation, c.groups = generation, groups
		c.stepAll(slices.Clone(c.timers))
	}
}
