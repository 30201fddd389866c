package reads

import "slices"

// After a split, a reader that merges groups must read the new group too. Until the edge hears of the split, such
// a reader is served as before it, and misses nothing: its place is good in both groups. But it must never be told
// that it has caught up by a barrier from after the split. So it is told to retry, and then learns of the split from its door.

func (c *Core) missedSplit(r *reader) bool { return r.Merged && r.Generation < c.generation }

func (c *Core) learnGeneration(generation uint8) {
	if generation > c.generation {
		c.generation = generation
		c.stepAll(slices.Clone(c.timers))
	}
}
