//go:build linux

package main

import (
	"flag"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

var (
	syncs   = flag.Duration("syncs", 0, "added to each sync of a replica, in place of the way to other sites")
	stalls  = flag.Duration("stalls", 0, "for so long every node stands still, two or three times a second, as on shared machines")
	starved = flag.Float64("starved", 1, "the share of the time in which the first edge runs")
)

// makeUneven imposes what those flags ask for, until the cluster is closed.
func makeUneven(c *local.Cluster) error {
	nodes := append([]*local.Node(nil), c.Edges...)
	if *starved < 1 {
		nodes[0].Slow(*starved)
		nodes = nodes[1:]
	}
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	for i, n := range nodes {
		if period := 300*time.Millisecond + 200*time.Millisecond*time.Duration(i)/time.Duration(len(nodes)); *stalls > 0 {
			n.SlowEvery(period, 1-float64(*stalls)/float64(period))
		}
	}
	if *syncs == 0 {
		return nil
	}
	return c.EachReplica(func(r *local.Replica) error { return r.SlowSyncs(*syncs) })
}
