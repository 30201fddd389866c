package sim

import (
	"testing"
	"time"
)

// inThreeGroups runs a story on a calm cluster whose groups share the directory.
func inThreeGroups(t *testing.T, story func(c *cluster)) {
	t.Helper()
	planOf := func(index int) plan {
		p := calmPlan()
		p.Replicas = 3
		p.joinCluster(index, 3)
		return p
	}
	script(t, planOf(0), func(w *World, _ []*machine) {
		w.addGroup(planOf(1)).put()
		w.addGroup(planOf(2)).put()
		w.cluster.link()
		story(w.cluster)
	})
}

func TestARevocationReachesTheOtherGroupsWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	inThreeGroups(t, func(c *cluster) {
		first, told, own := c.groups[0], c.groups[1], c.groups[2]
		name := own.devices[1].cred.name
		first.stopFor(25 * time.Second)
		own.stopFor(2 * time.Second)
		c.revokeIn(told, name)
		first.until("the gateway's own group had the revocation", func() bool { return own.oracle.revokedBefore(name) != 0 })
		first.expect(first.primary() == nil, "the first group was still down")
		told.put()
		own.put()
	})
}

func TestAGroupThatWasDownGetsWhatWasDecidedMeanwhile(t *testing.T) {
	t.Parallel()
	inThreeGroups(t, func(c *cluster) {
		first, away := c.groups[0], c.groups[1]
		away.stopFor(5 * time.Second)
		for range 3 {
			c.changeLimit()
			c.addEdges()
			first.until("the limit was confirmed", func() bool { return c.orders.confirmed == c.orders.receipts })
		}
		c.removeEdge()
		first.until("the third group had it all", func() bool {
			return len(c.orders.retired) > 0 && c.groups[2].oracle.reference.Shared().Directory.Sum() == first.oracle.reference.Shared().Directory.Sum()
		})
		first.stopFor(30 * time.Second)
		first.until("the second had it from the third", func() bool { return c.unshared() == "" })
	})
}

// Two operators who ask at once are parted by another rule, since neither has heard of the other.
func TestAnEdgesIDIsNotGivenToALaterOperator(t *testing.T) {
	t.Parallel()
	inThreeGroups(t, func(c *cluster) {
		for range 5 { // there are four ids
			c.addEdges()
			c.first().runFor(200 * ms)
		}
	})
}
