package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logindex"
)

// Each tick brings two steps' worth of log, and in all many times what memory holds.
func TestTheIndexFollowsAFastLogWithoutReadingItBack(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.DiskBudget = 16 << 20 })
	n := c.primary()
	l, step := c.connect(n), int(n.config.CheckpointBytes/logindex.FileUnits)
	for request := range wire.RequestNum(250) {
		expect(t, "a write", l.write("a", request+1, 2*step), wire.Applied)
		// Once the log's first, empty entries have left memory, the builder goes back for them.
		c.pass(TickInterval)
		if next := n.reads.Stats().IndexNext; request > 50 && !n.disk.Cached(next) {
			t.Fatalf("at entry %d the builder needs entry %d, which has left memory", n.applied.op, next)
		}
	}
	expect(t, "the first entry is in memory", n.disk.Cached(1), false)
}
