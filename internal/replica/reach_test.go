package replica

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// complain has an edge call its path to a node unfit for a time, on a new link every two seconds.
func (c *cluster) complain(n *Node, d time.Duration) {
	for end := c.now + d; c.now < end; {
		l := c.connect(n)
		for range 4 {
			l.edge.Unfit()
			n.Ping(l.edge, 0)
			c.pass(time.Second / 2)
		}
		n.Disconnect(l.edge)
	}
}

// connectAll links an edge to every node, and returns its link to the primary.
func (c *cluster) connectAll() (toPrimary *link) {
	for _, n := range c.nodes {
		if l := c.connect(n); n == c.primary() {
			toPrimary = l
		}
	}
	return toPrimary
}

func TestOnlyALargeBatchOutweighsAnEdgesComplaint(t *testing.T) {
	for name, size := range map[string]int{"the other edge is idle": 0, "it brings a small write": 10, "it brings a large write": 3000} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, nil)
			first, other := c.primary(), c.connectAll()
			c.complain(first, 2*time.Second)
			if size > 0 {
				expect(t, "the write", other.write("gateway", 1, size), wire.Applied)
			}
			c.complain(first, 4*time.Second)
			expect(t, "the primary waits for the gateways to move", c.primary() == first, true)
			c.complain(first, 20*time.Second)
			expect(t, "the primary stays", c.primary() == first, size > largeBatch)
		})
	}
}

func TestAPrimaryThatNoEdgeReachesGivesWayToOneInDoubt(t *testing.T) {
	c := newCluster(t, nil)
	first, heir := c.primary(), c.nodes[c.backup(1)]
	l := c.connect(first)
	c.connect(heir)
	c.complain(heir, 10*time.Second)
	first.Disconnect(l.edge)
	c.complain(heir, 2*time.Second)
	expect(t, "the backup leads", c.primary() == heir, true)
}

func TestNoLeaseRunsOutWhileEachPrimaryInTurnIsFoundUnfit(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions, c.Limits.Lease = 1, 2*shortLease })
	links := map[*Node]*link{}
	for _, n := range c.nodes {
		links[n] = c.connect(n)
	}
	expect(t, "the holder's write", links[c.primary()].write("holder", 1, 10), wire.Applied)
	for range c.nodes {
		c.pass(4 * time.Second) // in which the edge finds out
		l := links[c.primary()]
		l.edge.Unfit()
		l.node.Ping(l.edge, 0)
		c.pass(time.Second)
	}
	c.pass(5 * shortLease)
	l := c.connect(c.primary())
	expect(t, "a newcomer", l.write("newcomer", 1, 10), wire.RetryLater)
	c.pass(2 * shortLease)
	expect(t, "the newcomer, once the holder has had its time", l.write("newcomer", 1, 10), wire.Applied)
}

func TestLeasesRunOutOnAPathThatWorksThoughItIsCalledUnfit(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions, c.Limits.Lease = 1, shortLease })
	l := c.connect(c.primary())
	l.edge.Unfit()
	l.node.Ping(l.edge, 0)
	expect(t, "the holder's write", l.write("holder", 1, 10), wire.Applied)
	for end := c.now + 10*shortLease; l.write("newcomer", 1, 10) != wire.Applied; c.pass(time.Second) {
		expect(t, "the newcomer is still in time", c.now < end, true)
	}
}
