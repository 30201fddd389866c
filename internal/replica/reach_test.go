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

func TestAPrimaryGivesWayOnlyIfEveryEdgeCallsItsPathUnfit(t *testing.T) {
	c := newCluster(t, nil)
	first, other := c.primary(), c.connectAll()
	c.complain(first, 20*time.Second)
	expect(t, "the primary stays while one edge reaches it", c.primary() == first, true)
	first.Disconnect(other.edge)
	c.complain(first, 2*time.Second)
	expect(t, "the primary stays once none does", c.primary() == first, false)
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
