package replica

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
	"corvale.example/harrowgate/internal/replica/store"
)

// restartAll replaces every node by a new run on the same disk.
func (c *cluster) restartAll(known past.Known) {
	for i, d := range c.disks {
		config, id := c.nodes[i].config, store.Identity{Replica: i}
		config.Past, d.fs = known, d.fs.Clone(1)
		s, found, err := store.Open(d.fs, id, store.Options{SegmentSize: store.SegmentSizeFor(config.DiskBudget)})
		if err != nil {
			c.t.Fatal(err)
		}
		d.Store = s
		c.nodes[i] = New(config, testHost{c, i}, d, found)
	}
}

func TestTheFirstReaderAfterASecondRestoreIsToldWhatItShares(t *testing.T) {
	c := newCluster(t, nil)
	l := c.connect(c.primary())
	expect(t, "Monday's write", l.write("a", 1, 10), wire.Applied)
	monday := l.node.Status().Number
	expect(t, "Tuesday's write", l.write("a", 2, 10), wire.Applied)
	expect(t, "a write whose entry shows that one committed", l.write("a", 3, 10), wire.Applied)
	lost := l.node.Status().Number + 1000 // where the history began that went on from Monday's copy
	c.now += time.Minute
	c.restartAll(past.Known{Copied: true, Starts: past.Starts{{First: lost, Shared: monday}}})

	// As soon as a replica serves, no later entry is stored.
	serving := func(n *Node) bool { return n.vsr.Serving() }
	for end := c.now + time.Minute; !c.stalled && c.now < end; c.now += TickInterval {
		for _, n := range c.nodes {
			n.Tick()
		}
		for ; len(c.queue) > 0; c.queue = c.queue[1:] {
			c.queue[0]()
			c.stalled = slices.ContainsFunc(c.nodes, serving)
		}
	}
	n := c.primary()
	expect(t, "the branches that the log lacks", len(n.Starts().UntoldBy(n.applied.skips)), 1)
	reader := c.connect(n)
	reader.frame((&wire.Fetch{ID: 1, After: lost + 1}).Append(nil))
	c.drain()
	expect(t, "the answers", len(reader.records), 1)
	expect(t, "the position is foreign", reader.records[0].Foreign, true)
	expect(t, "what it shares", reader.records[0].Floor, monday)
}
