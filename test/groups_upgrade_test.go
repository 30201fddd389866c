package test

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAnOldReplicaHoldsTheFormatOfEveryGroup(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	t.Run("made as two", func(t *testing.T) {
		release.startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1}).expectOneReplicaToHoldTheFormat()
	})
	t.Run("split in two", func(t *testing.T) {
		c := release.startAs(t, smallCluster)
		release.reshape(c, "split 0")
		c.expectOneReplicaToHoldTheFormat()
	})
}

func (c *cluster) expectOneReplicaToHoldTheFormat() {
	today, old := localtest.Binary(c.t), c.Group(1)[2]
	restart := func(n *local.Node) {
		c.must(n.Stop())
		n.Command[0] = today
		c.must(n.Start())
		c.ready()
	}
	for _, r := range c.Replicas {
		if r != old {
			restart(r.Node)
		}
	}
	restart(c.Edges[0])
	inFormat := func(want wire.Format) func() error {
		return func() error {
			for group := range 2 {
				if format := c.primaryOf(group).Format; format != int(want) {
					return fmt.Errorf("group %d is in format %d", group, format)
				}
			}
			return nil
		}
	}
	c.throughout(7*time.Second, inFormat(wire.Format7))
	c.must(old.Stop())
	c.throughout(7*time.Second, inFormat(wire.Format7))
	c.awaitStatus("group 0: 7; format 8 begins once an edge finds the other groups ready",
		"group 1: 7; format 8 begins once this version runs on replica-1-2", "You can roll back")

	restart(old.Node)
	c.eventually("every group has switched", inFormat(wire.LatestFormat))
	c.awaitStatus("Format 8.")
}
