package test

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
)

// After the power cut the machine that replica 0 has left returns, and its new one does not.
func TestCommandsDoNotTakeAShutOutMachineForTheReplica(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1})
	old := m.Replicas[0]
	m.operator.command([]string{"move", old.Name, "--host", "127.0.0.2"})
	m.arrive(old)
	m.operator.command(argv("status --wait --timeout 50s"))
	m.must(m.arrivals[old].Process.Kill(), m.EachReplica((*local.Replica).Kill), m.EachReplica((*local.Replica).Start))
	m.eventually("the old machine answers", func() error {
		unaware, err := admin.Open(m.Config)
		m.must(err)
		defer unaware.Close()
		_, err = unaware.ReplicaStatus(m.ctx(), 0)
		return err
	})
	m.operator.eventually("the group starts", func() error { _, err := m.operator.tryCommand("start", "--without", "0"); return err })
	if said := m.operator.output(argv("status")); strings.Contains(said, "has yet to move") {
		t.Errorf("status printed:\n%s", said)
	}
}

// The cluster's own folder lists only replicas that are gone, and the edge has restarted in the power cut.
func TestAnOlderFolderFindsAResizedGroupThatWaitsForAStart(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	older, retired := c.copyFolder("*.*"), c.Replicas
	made, client, err := c.Resize(c.ctx(), 0, 5, func(made []*local.Replica) error { return local.Each(made, (*local.Replica).Start) })
	c.must(err)
	client.Close()
	c.command(argv("status --wait --timeout 50s"))
	c.must(local.Each(retired, (*local.Replica).Kill), local.Each(made, (*local.Replica).Kill), c.Edges[0].Stop())
	c.must(local.Each(made[1:], (*local.Replica).Start), c.Edges[0].Start())
	c.eventually("the group starts", func() error { _, err := older.tryCommand("start", "--without", "0"); return err })
}

// resizedElsewhere returns a cluster whose first replicas have retired and gone, its new replicas, and a copy of its folder from before.
func resizedElsewhere(t *testing.T, edges int) (c *cluster, made []*local.Replica, older *cluster) {
	c = start(t, local.Options{Replicas: 3, Edges: edges})
	older, retired := c.copyWithAuthority(), c.Replicas
	made, client, err := c.Resize(c.ctx(), 0, 5, func(made []*local.Replica) error { return local.Each(made, (*local.Replica).Start) })
	c.must(err)
	client.Close()
	c.command(argv("status --wait --timeout 50s"))
	c.must(local.Each(retired, (*local.Replica).Kill))
	return c, made, older
}

func TestAnOlderFolderRenewsAndReplacesTheReplicasOfThePresentLineup(t *testing.T) {
	c, made, older := resizedElsewhere(t, 2)
	renewed, err := older.tryCommand("renew", "replica-4")
	c.must(err, mentions(renewed, listOf("replica-4.1")))
	c.must(local.Each(made, (*local.Replica).Kill), c.Edges[1].Kill())
	if out, err := older.tryCommand(argv("replace 1 --host 127.0.0.2 --timeout 50s")...); err == nil || !strings.Contains(err.Error(), "edge-0") {
		t.Fatalf("with one of two edges to tell of the resize, replace gave %s, %v", out, err)
	}
	c.must(c.Edges[1].Start())
	c.eventually("both edges are believed", func() error {
		out, err := older.tryCommand(argv("replace 1 --host 127.0.0.2 --timeout 50s")...)
		if err == nil {
			c.must(mentions(out, listOf("replica-1.1")))
		}
		return err
	})
}
