package test

import (
	"errors"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// crawl is a rate, in bytes a second, at which no data folder opens during a test.
const crawl = 1

func (c *cluster) awaitSlowDisk(r *local.Replica) {
	c.t.Helper()
	c.eventually(r.Name+" reports its slow disk", func() error {
		if s := c.status(r); !s.Opening || !strings.Contains(s.Waiting, "very slow") {
			return errors.New(s.Waiting)
		}
		return nil
	})
}

func TestAClusterStartsByItselfThoughOneDiskIsTooSlowToOpen(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	g := c.gateway("meter").register(1)
	original := g.write(1, "before", wire.Applied)
	slow, _ := c.roles()
	c.must(c.EachReplica((*local.Replica).Kill), slow.SlowReads(crawl), c.EachReplica((*local.Replica).Start))
	g.expectSameReply(g.retry(1, "before"), original)
	g.retry(2, "after")
	c.awaitSlowDisk(slow)
	c.must(slow.Kill(), slow.SlowReads(0), slow.Start())
	c.expectRecords("meter", "before", "after")
}

// Each of the replica's first reads takes seconds. It must then take its stand-in's place, with no restart.
func TestAReplicaRejoinsOnceItsSlowDiskHasOpened(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	slow := c.Replicas[0]
	c.must(c.EachReplica((*local.Replica).Kill), slow.SlowReads(1500), c.EachReplica((*local.Replica).Start))
	c.eventually("a stand-in runs", func() error { return mentions(slow.LogTail(), []string{"the disk is very slow"}) })
	c.must(slow.SlowReads(0))
	g.retry(2, "after")
	c.expectRecords("meter", "before", "after")
}

func TestOperatorStartsAClusterWithoutAReplicaThatIsStillOpeningItsDisk(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	dead, slow := c.Replicas[3], c.Replicas[4]
	c.must(c.EachReplica((*local.Replica).Kill), slow.SlowReads(crawl), slow.Start(), local.Each(c.Replicas[:3], (*local.Replica).Start))
	c.awaitSlowDisk(slow)
	c.eventually("status offers to start without both", func() error {
		out, _ := c.tryCommand("status")
		return mentions(out, []string{"start --without 3,4 "})
	})
	c.commandFails(without(dead), "name it with --without")
	c.command(without(dead, slow), "Started without")
	g.retry(2, "after")
	c.must(slow.Kill(), slow.SlowReads(0), slow.Start(), dead.Start())
	c.expectRecords("meter", "before", "after")
}
