package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestAPowerCutHasARemedyThoughAnOldFolderKnowsNoneOfTheRebuiltPeers(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	third, snapshot := c.Replicas[2], filepath.Join(t.TempDir(), "snapshot")
	folder := filepath.Dir(third.Data)
	c.must(third.Stop(), os.CopyFS(snapshot, os.DirFS(folder)), third.Start())
	c.ready()
	c.must(c.EnrolSpares(c.ctx(), 2, 3*time.Second))
	for _, lost := range slices.Clone(c.Replicas[:2]) {
		c.must(lost.Kill())
		c.awaitSeats(1)
	}
	c.must(c.EachReplica((*local.Replica).Kill), os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(snapshot)), c.EachReplica((*local.Replica).Start))
	c.awaitStart("2")
}

func TestAReplicaIsRebuiltWhileABackupIsFullerThanThePrimary(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.fillDisk()
	roomy := c.Replicas[0]
	file, err := config.LoadReplica(roomy.Dir)
	file.DiskBudget *= 2
	c.must(err, file.Save(), roomy.Stop(), roomy.Start())
	c.eventually("the roomy replica leads", func() error { _, err := c.tryCommand("handover", "--to", "0"); return err })
	c.must(c.EnrolSpares(c.ctx(), 1, time.Second), c.Replicas[2].Kill())
	c.awaitSeats(1)
}

func TestAReplicaIsRebuiltWhileAnotherHasFallenBehindForLackOfRoom(t *testing.T) {
	slow.Skip(t)
	c := start(t, local.Options{Replicas: 5, Edges: 1, DiskBudget: config.MinDiskBudget * 3 / 2})
	small := c.Replicas[4]
	file, err := config.LoadReplica(small.Dir)
	file.DiskBudget = config.MinDiskBudget
	c.must(err, file.Save(), small.Stop(), small.Start())
	c.ready()
	c.eventually("a roomy replica leads", func() error { _, err := c.tryCommand("handover", "--to", "0"); return err })
	c.fillDisk()
	c.must(c.EnrolSpares(c.ctx(), 1, time.Second), c.Replicas[2].Kill())
	c.awaitSeats(1)
}
