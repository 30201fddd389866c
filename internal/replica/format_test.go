package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A command that an older edge has held back, such as a delete of a position, must never reach the log.
func TestAnEdgeFromBeforeTheLastReleaseIsRefused(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Format = wire.OldestFormat })
	for speaks := wire.Format1; speaks <= wire.LatestFormat; speaks++ {
		if _, err := c.primary().Connect(speaks, func([]byte) {}); errors.Is(err, ErrOldFormat) != (speaks < wire.Format7) {
			t.Errorf("an edge that speaks format %d got %v", speaks, err)
		}
	}
}

func TestAnOlderLogServesNobodyUntilItIsInTheNewest(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Format = wire.Format5 })
	primary := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return n.term != nil })]
	l := c.connect(primary)
	expect(t, "the old log's format", primary.Format(), wire.Format5)
	expect(t, "whether it is served", l.state.Serving || l.state.Primary, false)

	for _, n := range c.nodes {
		n.formats.newest = wire.LatestFormat
	}
	primary.term = nil // as after a restart
	for end := c.now + time.Second; !l.state.Primary && c.now < end; c.pass(TickInterval) {
		expect(t, "whether it is served", l.state.Serving, false)
	}
	expect(t, "the format in which it is first served", l.state.Format, wire.LatestFormat)
}

func TestAnOlderLogLeavesNoConnectedReplicaBehind(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Format = wire.Format5 })
	primary := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return n.term != nil })]
	l := c.connect(primary)
	for i, n := range c.nodes {
		n.formats.newest = wire.OldestFormat
		primary.Formats().PeerUp(i, wire.OldestFormat)
	}
	primary.formats.newest, primary.term = wire.LatestFormat, nil
	for end := c.now + time.Second; !l.state.Primary && c.now < end; {
		c.pass(TickInterval)
	}
	expect(t, "the format in which it is first served", l.state.Format, wire.OldestFormat)
}

func TestAnOlderLogLeavesNoConnectedEdgeBehind(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Format = wire.Format5 })
	primary := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return n.term != nil })]
	l := c.connect(primary)
	if _, err := primary.Connect(wire.OldestFormat, func([]byte) {}); err != nil {
		t.Fatal(err)
	}
	for i, n := range c.nodes {
		n.formats.newest = wire.LatestFormat
		primary.Formats().PeerUp(i, wire.LatestFormat)
	}
	primary.term = nil
	for end := c.now + time.Second; !l.state.Primary && c.now < end; {
		c.pass(TickInterval)
	}
	expect(t, "the format in which it is first served", l.state.Format, wire.OldestFormat)
}
