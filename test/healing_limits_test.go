package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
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
	var shown error
	if _, err := c.tryCommand(argv("status --wait --timeout 5s")...); err != nil {
		_, shown = c.tryCommand(argv("start --without 2 --timeout 5s")...)
	}
	knownbug.Allow(t, shown)
}
