package test

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAFolderOfTheLastReleaseBringsItsFactsToTheDirectory(t *testing.T) {
	today, release := localtest.Binary(t), buildRelease(t, releases.Format4)
	c := release.startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 2})
	night := c.anotherOperator("night")

	// Before the switch the commands work as they did, and leave a folder that the release can read.
	c.command(argv("limits --sessions 77"))
	c.command(argv("add-edge 127.0.1.1"), "edge-2")
	c.commandFails(argv("remove-edge 2"), "format 5")
	release.run(c, "status")

	c.must(c.EachReplica((*local.Replica).Stop), local.Each(c.Edges, (*local.Node).Stop))
	expectRefusal(t, []string{release.binary, "credential", "revoke", "thief", "--timeout", "200ms", "--dir", c.Dir}, "pending")
	nodes := slices.Clone(c.Edges)
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	c.must(local.Each(nodes, func(n *local.Node) error {
		n.Command[0] = today
		return n.Start()
	}))
	c.eventually("every group has switched", func() error {
		if format := min(c.primaryOf(0).Format, c.primaryOf(1).Format); format < int(wire.Format5) {
			return fmt.Errorf("one is in format %d", format)
		}
		return nil
	})

	c.command(argv("status"), "NOT in force", "thief")
	c.command(argv("credential revoke --again"), "had lacked 1")
	c.command(argv("limits"), "77")
	c.command(argv("remove-edge 1"))
	c.eventually("another operator sees the same edges", func() error {
		if listed := night.listedEdges(); !slices.Equal(listed, []int{0, 2}) {
			return fmt.Errorf("they are %v", listed)
		}
		return nil
	})
}
