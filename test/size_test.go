package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

// listPeers rewrites a replica's node.toml with other peers.
func (c *cluster) listPeers(r *local.Replica, peers []string) {
	c.t.Helper()
	node, err := config.LoadReplica(r.Dir)
	c.must(err)
	node.Peers = peers
	c.must(node.Save())
}

// With three peers listed, two replicas of five would make a quorum.
func TestPeersInAFileChangeNoQuorum(t *testing.T) {
	c := start(t, local.Options{})
	c.gateway("meter").register(1).retry(1, "reading")
	node, err := config.LoadReplica(c.Replicas[0].Dir)
	c.must(err)
	for i, meanwhile := range []func(*local.Replica) error{(*local.Replica).Stop, (*local.Replica).EmptyDisk} {
		r := c.Replicas[i]
		c.must(r.Stop(), meanwhile(r))
		c.listPeers(r, node.Peers[:3])
		expectRefusal(t, r.Command, "configured for 3 replicas", "its cluster has 5", "peers")
		c.listPeers(r, node.Peers)
		c.must(r.Start())
		c.ready()
	}
	c.expectRecords("meter", "reading")
}

// An edge that lists three replicas of five would be lost whenever one of the others led.
func TestEdgeAndOperatorWithAShortListAreRefused(t *testing.T) {
	c := start(t, local.Options{})
	edge, err := config.LoadEdge(c.Edges[0].Dir)
	c.must(err, c.Edges[0].Stop())
	edge.Replicas = edge.Replicas[:3]
	c.must(edge.Save())
	expectRefusal(t, c.Edges[0].Command, "node.toml", "lists 3", "its cluster has 5")

	folder := c.Config
	folder.Replicas = folder.Replicas[:3]
	c.must(folder.Save())
	expectRefusal(t, []string{c.Edges[0].Command[0], "status", "--dir", folder.Dir}, "cluster.toml lists 3 replicas, and the cluster has 5")
}
