package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestAFolderOfTheLastReleaseBringsItsFactsToTheDirectory(t *testing.T) {
	today, release := localtest.Binary(t), buildRelease(t, releases.Format4)
	c := release.startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 2})
	night := c.anotherOperator("night")

	release.run(c, argv("limits --sessions 77")...)
	release.run(c, argv("add-edge 127.0.1.1")...)
	c.commandFails(argv("remove-edge 2"), wire.TooOld)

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

func TestALimitThatWasLiftedBeforeTheUpgradeStaysLiftedAfterASalvage(t *testing.T) {
	release := buildRelease(t, releases.Format4)
	old := release.startAs(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	release.run(old, argv("retention --max-age 1h --max-size 100MiB")...)
	survivor, data := old.primaryOf(1).Index, filepath.Join(t.TempDir(), "data")
	r := old.Group(1)[survivor]
	release.run(old, argv("status --wait --timeout 50s")...)
	old.must(r.Kill(), os.CopyFS(data, os.DirFS(r.Data)), r.Start())
	release.run(old, argv("status --wait --timeout 50s")...)
	release.run(old, argv("retention --max-age 0")...)
	primary := old.primaryOf(1)
	node := admin.NewNode(old.issue(pki.AdminName, pki.RoleAdmin), pki.RoleReplica, primary.Listen.Admin) // today's client refuses this release
	defer node.Close()
	change := admin.Change{Since: primary.Commit, Configure: &admin.Configure{MaxBytes: new(int64(200 << 20))}}
	_, err := admin.Post[admin.Changed](old.ctx(), node, time.Minute, "/v1/commit", change)
	old.must(err, old.Close())

	c := old.launchSuccessor(old.Dir)
	c.ready()
	generous := func() error {
		for group := range 2 {
			if r := c.primaryOf(group).Retention; r.MaxAgeMS != 0 || r.MaxBytes != 200<<20 {
				return fmt.Errorf("group %d has %+v", group, r)
			}
		}
		return nil
	}
	c.eventually("both groups have the more generous limits", generous)

	_, err = c.Salvage(c.ctx(), c.Group(1)[survivor], "--data", data)
	c.must(err)
	c.finishRestore()
	c.must(generous())
}
