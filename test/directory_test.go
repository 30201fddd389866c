package test

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
	"corvale.example/harrowgate/internal/replica/past"
)

// anotherOperator returns the cluster as it is worked from the folder that add-operator makes.
func (c *cluster) anotherOperator(name string) *cluster {
	other := c.copyFolder()
	c.must(os.Remove(other.Dir))
	c.command([]string{"add-operator", name, "--out", other.Dir})
	return other
}

func (c *cluster) copyWithAuthority() *cluster { return c.copyFolder("*.*", "authority/*") }

// listedEdges returns the numbers of the edges that status shows.
func (c *cluster) listedEdges() (ids []int) {
	for _, e := range commandJSON[struct{ Edges []struct{ Index int } }](c, "status", "--group", "0").Edges {
		ids = append(ids, e.Index)
	}
	return ids
}

// takesLink reports whether a replica tells its state to an edge with a new certificate.
func (c *cluster) takesLink(place, edge int) bool {
	group, _ := c.Config.Seat(place)
	conn, err := tls.Dial("tcp", c.Config.Replicas[place].Link, c.issue(pki.EdgeName(edge), pki.RoleEdge).GroupTLS(group))
	c.must(err)
	defer conn.Close()
	c.must(conn.SetDeadline(time.Now().Add(localtest.Patience)))
	_, err = wire.ReadFrame(conn, nil, wire.MaxFrame)
	return err == nil
}

func TestARevocationReachesAGroupThatWasDownWhileTheFirstStillIs(t *testing.T) {
	c := start(t, threeGroups)
	thief := inGroup("thief", 2)
	c.must(local.Each(slices.Concat(c.Group(0), c.Group(2)), (*local.Replica).Kill))
	c.commandFails(argv("credential revoke "+thief+" --allow-unknown --timeout 2s"), "in force in the other groups")
	for _, back := range []int{2, 0} {
		c.must(local.Each(c.Group(back), (*local.Replica).Start))
		c.eventually("the group has the revocation", func() error {
			if c.primaryOf(back).Revocations != 1 {
				return fmt.Errorf("group %d lacks it", back)
			}
			return nil
		})
	}
}

func TestOperatorsWithCopiesOfTheAuthorityNeverGiveOutOneName(t *testing.T) {
	c := startCalm(t, smallCluster)
	folders := []*cluster{c.copyWithAuthority(), c.copyWithAuthority(), c.copyWithAuthority()}
	c.must(local.Each(folders, func(operator *cluster) error {
		_, err := operator.tryCommand("add-edge", "127.0.1.1")
		return err
	}))
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, operator := range folders {
		made, _ := filepath.Glob(filepath.Join(operator.Dir, "edge-*"))
		edge, err := config.LoadEdge(made[0])
		c.must(err)
		names[edge.Credential.Name], addresses[edge.Listen.Binary] = true, true
	}
	if listed := c.listedEdges(); len(names) != 3 || len(addresses) != 3 || !slices.Equal(listed, []int{0, 1, 2, 3}) {
		t.Errorf("they made %v at %v, and a fourth folder's status lists %v", names, addresses, listed)
	}
}

// Nothing but the running edge shows that its name is in use.
func TestAnEdgeThatAFileOfAnEarlierReleaseHasLostKeepsItsName(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 2})
	c.command(argv("status --wait --timeout 50s"))
	operator, file := c.copyWithAuthority(), c.Config
	file.Dir, file.NextEdgeID, file.Edges = operator.Dir, 0, file.Edges[:1]
	c.must(file.Save())
	operator.command(argv("add-edge 127.0.1.1"), "edge-2")
}

func TestARemovedEdgeIsShutOutForGoodAndTheFleetKeepsItsTickets(t *testing.T) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 2})
	night, stale := c.anotherOperator("night"), c.copyWithAuthority()
	s := c.sealer(c.issue("meter", pki.RoleGateway))
	s.awaitReply(0, seal.Answered, wire.TypePong)

	night.commandFails(argv("remove-edge 2"), "there is no edge 2")
	night.command(argv("remove-edge 1"), "keeps its tickets")
	night.commandFails(argv("remove-edge 0"), "only edge")
	for group := range c.Groups {
		if place := c.Config.Place(group, c.primaryOf(group).Index); c.takesLink(place, 1) || !c.takesLink(place, 0) {
			t.Errorf("group %d takes a new certificate of the edge that was removed, or none of the other", group)
		}
	}
	c.throughout(time.Second, func() error { // new keys reach an edge in a quarter of that
		if reply := s.exchange(0, new(wire.Ping)); reply.Kind != seal.Answered {
			return fmt.Errorf("the ticket is answered with kind %v", reply.Kind)
		}
		return nil
	})
	c.command(argv("status --wait --timeout 50s")) // its folder still lists that edge
	stale.command(argv("add-edge 127.0.1.1"), "edge-2")

	night.command(argv("remove-edge 1 --stolen"), "new datagram tickets")
	s.awaitReply(0, seal.Hint, 0)
}

func TestASalvagedClusterRefusesAnEdgeThatWasRemovedAfterItsBackup(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	putBack := c.copyGroup(0)
	c.command(argv("remove-edge 1"))
	putBack()
	c.dropBlocklists(c.Replicas...)
	dir, _ := c.salvaged("0")
	next := c.launchSuccessor(dir)
	next.ready()
	next.command(argv("add-edge 127.0.1.1"), "edge-2")
	if listed := next.listedEdges(); next.takesLink(next.primaryOf(0).Index, 1) || !slices.Equal(listed, []int{0, 2}) {
		t.Errorf("the successor lists the edges %v, or takes the one that was removed", listed)
	}
}

func TestTwoOperatorsWorkAtOnceAndOneCanBeRevoked(t *testing.T) {
	c := startCalm(t, threeGroups)
	night := c.anotherOperator("night")
	lines := map[*cluster]string{c: "limits --sessions 77", night: "retention --max-age 9d"}
	c.must(local.Each([]*cluster{c, night}, func(operator *cluster) error {
		_, err := operator.tryCommand(argv(lines[operator])...)
		return err
	}))
	for group := range c.Groups {
		if s := c.primaryOf(group); s.Limits.Sessions != 77 || s.Retention.MaxAgeMS == 0 {
			t.Errorf("group %d has %+v and %+v", group, s.Limits, s.Retention)
		}
	}
	c.commandFails([]string{"add-operator", "admin", "--out", filepath.Join(t.TempDir(), "x")}, "in use")
	c.command(argv("credential revoke night"))
	night.commandFails(argv("limits --sessions 78"), "revoked")
}

func TestNoLimitChangesWhileTheFirstGroupIsDown(t *testing.T) {
	c := start(t, threeGroups)
	c.must(local.Each(c.Group(0), (*local.Replica).Kill))
	c.commandFails(argv("limits --sessions 77 --timeout 1s"), "nothing was changed")
	c.gateway(inGroup("meter", 1)).register(1).write(1, "x", wire.Applied)
	if s := c.primaryOf(1); s.Limits.Sessions == 77 {
		t.Error("group 1 has the new limit")
	}
}

func TestAChangeThatIsOnItsWayIsNoDifferenceBetweenGroups(t *testing.T) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	for sessions := 70; sessions < 75; sessions++ { // as by another operator's command, which has yet to reach group 1
		_, err := c.Admin.Commit(c.ctx(), admin.Change{Configure: &admin.Configure{Sessions: &sessions}})
		c.must(err)
		c.command(argv("limits"), fmt.Sprint(sessions))
	}
	_, err := c.Groups[1].Commit(c.ctx(), admin.Change{Configure: &admin.Configure{Sessions: new(9)}}) // as by release 0.4.0
	c.must(err)
	c.commandFails(argv("limits --timeout 1h"), "differ")
}

// The backup has a short retention, which would delete records, and the folder knows of neither later change.
func TestASalvagedClusterKeepsTheLimitsAndEdgesThatItsReplicasRemember(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	c.command(argv("retention --max-age 1h"))
	putBack := c.copyGroup(0)
	night := c.anotherOperator("night")
	night.command(argv("retention --max-age 9d"))
	night.command(argv("remove-edge 1"))
	c.eventually("a replica has saved the removal", func() error {
		saved, err := past.ReadNames(c.Config.ReplicaDir(0))
		if err == nil && !slices.ContainsFunc(saved.Facts, directory.Fact.Retired) {
			return fmt.Errorf("it has the facts %v", saved.Facts)
		}
		return err
	})
	putBack()
	dir, _ := c.salvaged("0")
	next := c.launchSuccessor(dir)
	next.ready()
	next.command(argv("retention"), "9d")
	if listed := next.listedEdges(); !slices.Equal(listed, []int{0}) || len(next.Config.Edges) != 1 {
		t.Errorf("the successor lists the edges %v, and its file has %d", listed, len(next.Config.Edges))
	}
}
