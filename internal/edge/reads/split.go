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
// So its read of any other prefix is told to retry too, and its door then refuses it. A gateway that waits
// without reading is woken, and is refused in the same way.

func (c *Core) missedSplit(r *reader) bool {
	return r.Merged && r.Generation < c.generation || r.OneGroup && isDivided(c.groups, r.Prefix)
}

// isDivided reports whether a split has let other groups store records of a prefix. The map is nil before any split.
func isDivided(groups *wire.Map, prefix []byte) bool {
	return groups != nil && !groups.IsCommand(prefix)
}

func (c *Core) learnGeneration(generation uint8, groups *wire.Map) {
	if generation > c.generation {
		c.generation, c.groups = generation, groups
		c.stepAll(slices.Clone(c.timers))
		c.wakeDivided()
	}
}

func (c *Core) wakeDivided() {
	c.board.mu.Lock()
	c.board.groups = c.groups
	c.board.mu.Unlock()
	for i, firsts := 0, c.listeners.byPrefix.firsts; i < len(firsts); i++ {
		for firsts[i] != nil && isDivided(c.groups, []byte(firsts[i].prefix)) {
			c.wakeListener(firsts[i], wire.News{Result: wire.OK})
		}
	}
}
