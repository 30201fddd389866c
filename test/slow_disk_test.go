package test

import (
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/past"
)

// crawl is a rate, in bytes a second, at which no data folder opens during a test.
const crawl = 1

func (c *cluster) awaitOpening(r *local.Replica) {
	c.t.Helper()
	c.eventually(r.Name+" is opening its disk", func() error {
		if s := c.status(r); !s.Opening {
			return errors.New(s.Waiting)
		}
		return nil
	})
}

// The last write is on the slow disk and on one that comes back old. The other two disks look as they do when nothing is wrong.
func TestAColdStartWaitsForASlowDiskThatAloneHasAWrite(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Faults: true})
	slow, old, behind := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	stored := c.store("before", 1)
	c.agree()
	copied := c.copyDisk(old)
	c.ready()
	c.must(behind.Kill())
	stored = append(stored, c.store("last", 1)...)
	c.must(c.Edges[0].Kill(), slow.Kill(), old.Kill(), old.RestoreDisk(copied), past.MarkOriginal(old.Data))
	c.must(slow.SlowReads(crawl), c.EachReplica((*local.Replica).Start))
	c.awaitOpening(slow)
	time.Sleep(5 * time.Second) // the length of the fault
	c.must(slow.Kill(), slow.SlowReads(0), slow.Start(), c.Edges[0].Start())
	c.ready()
	c.expectConsumed("t", stored...)
}

func TestOperatorStartsAClusterWithoutAReplicaThatIsStillOpeningItsDisk(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	g := c.gateway("meter").register(1)
	g.write(1, "before", wire.Applied)
	dead, slow := c.Replicas[3], c.Replicas[4]
	c.must(c.EachReplica((*local.Replica).Kill), slow.SlowReads(crawl), slow.Start(), local.Each(c.Replicas[:3], (*local.Replica).Start))
	c.awaitOpening(slow)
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
