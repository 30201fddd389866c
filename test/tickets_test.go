package test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// storedKeys returns each replica's file of locked ticket keys, once all differ from old.
func (c *cluster) storedKeys(old [][]byte) (files [][]byte) {
	c.eventually("every replica has stored the ticket keys", func() error {
		files = nil
		for i := range c.Replicas {
			file, err := os.ReadFile(filepath.Join(c.Config.ReplicaDir(i), "tickets.locked"))
			if err != nil || old != nil && bytes.Equal(file, old[i]) {
				return errors.Join(err, errors.New("one has not"))
			}
			files = append(files, file)
		}
		return nil
	})
	return files
}

func (c *cluster) cutPower(meanwhile func()) {
	c.must(local.Each(c.Edges, (*local.Node).Kill), c.EachReplica((*local.Replica).Kill))
	meanwhile()
	c.must(local.Each(c.Edges, (*local.Node).Start), c.EachReplica((*local.Replica).Start))
}

func TestTicketsOutlastAPowerCutToEveryNode(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	s := c.sealer(c.issue("meter", pki.RoleGateway))
	c.storedKeys(nil)
	for range 2 {
		c.cutPower(func() {})
		for edge := range c.Edges {
			c.eventually("the edge answers the old ticket", func() error {
				switch s.exchange(edge, new(wire.Ping)).Kind {
				case seal.Hint:
					t.Fatal("the gateway was told to get a new ticket")
				case seal.Answered:
					return nil
				default:
				}
				return errors.New("it does not")
			})
		}
	}
}

func TestStoredKeysDoNotUndoTheRevocationOfAnEdge(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	s, old := c.sealer(c.issue("meter", pki.RoleGateway)), c.storedKeys(nil)
	c.command(argv("credential revoke edge-1"))
	c.storedKeys(old)
	c.cutPower(func() {
		for i, file := range old {
			c.must(os.WriteFile(filepath.Join(c.Config.ReplicaDir(i), "tickets.locked"), file, 0o600))
		}
	})
	s.awaitReply(0, seal.Hint, 0)
	c.throughout(time.Second, func() error {
		if s.exchange(0, new(wire.Ping)).Kind == seal.Answered {
			return errors.New("the old ticket works again")
		}
		return nil
	})
}

// withoutFirstGroup starts two groups, and returns a gateway of the second with a ticket, once the first has stopped.
func withoutFirstGroup(t *testing.T) (*cluster, *sealer) {
	c := startCalm(t, local.Options{Groups: 2, Replicas: 3, Edges: 2})
	s := c.sealer(c.issue(inGroup("meter", 1), pki.RoleGateway))
	c.storedKeys(nil)
	c.must(local.Each(c.Group(0), (*local.Replica).Kill))
	return c, s
}

func TestTicketsOutlastARestartOfEveryEdgeWhileTheFirstGroupIsDown(t *testing.T) {
	c, s := withoutFirstGroup(t)
	c.must(local.Each(c.Edges, (*local.Node).Kill), local.Each(c.Edges, (*local.Node).Start))
	s.awaitReply(0, seal.Answered, wire.TypePong)

	c.must(local.Each(c.Edges, (*local.Node).Kill), local.Each(c.Group(1), (*local.Replica).Kill))
	c.must(local.Each(c.Edges, (*local.Node).Start), local.Each(c.Group(1), (*local.Replica).Start))
	s.awaitReply(1, seal.Answered, wire.TypePong)
}

func TestRevokingAnEdgeEndsTicketsWhileTheFirstGroupIsDown(t *testing.T) {
	c, s := withoutFirstGroup(t)
	ended := func() error {
		if reply, _ := s.tryExchange(0, new(wire.Ping)); reply.Kind == seal.Answered || reply.Kind == seal.Again { // an edge without keys is silent
			return errors.New("the old ticket works")
		}
		return nil
	}
	c.eventually("group 1 has the revocation", func() error {
		_, err := c.tryCommand(argv("credential revoke edge-1 --timeout 2s")...)
		return mentions(fmt.Sprint(err), listOf("in force in the other groups"))
	})
	c.eventually("the ticket has ended", ended)
	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
	c.publish(c.client(inGroup("other", 1), 1), "t", "reading")
	c.throughout(time.Second, ended)
}

// forger makes a ticket from all that a replica knows of the ticket keys.
func (c *cluster) forger() *sealer {
	c.t.Helper()
	s := c.sealer(c.issue("victim", pki.RoleGateway))
	config := c.issue("edge-9", pki.RoleEdge).ClientTLS(pki.RoleReplica)
	config.NextProtos = wire.Protocols()
	primary, _ := c.roles()
	conn, err := tls.Dial("tcp", c.Config.Replicas[primary.Index].Link, config)
	c.must(err)
	defer conn.Close()
	var seeds *seal.Ring
	_, err = conn.Write(new(seal.Ring).Append(nil))
	for seeds == nil && err == nil {
		var frame wire.Frame
		if frame, err = wire.ReadFrame(conn, nil, wire.MaxFrame); err == nil && frame.Type() == wire.TypeTicketKeys {
			seeds, err = seal.DecodeRing(frame.Body())
		}
	}
	c.must(err)
	now, keys := wallClock().Unix, new(seal.Keys)
	ring := (&seal.Ring{Cluster: c.Config.ID, Epoch: seeds.Epoch}).Merge(now, seeds)
	ring.Use = seal.SealBare
	ticket := wire.Ticket{Time: now}
	ticket.Sealed, ticket.End = ring.Issue(now, &seal.Holder{Name: "victim", Issued: 1, Expires: now + seal.Period}, keys, fillRandom)
	pass, err := seal.NewPass(now, &wire.Greeting{Cluster: c.Config.ID}, &ticket, keys, fillRandom)
	c.must(err)
	s.sender = seal.NewSender(pass, len(c.Edges), fillRandom)
	return s
}

// replaceABackup waits until every edge knows of the replacement.
func (c *cluster) replaceABackup() {
	later := c.sealer(c.issue("later", pki.RoleGateway))
	_, backups := c.roles()
	c.must(backups[0].Kill())
	c.command(argv("replace " + backups[0].Name))
	c.command(argv("credential revoke later --allow-unknown"))
	for edge := range c.Edges {
		later.awaitReply(edge, seal.Answered, wire.TypeError)
	}
}

func TestAReplicaKnowsNoTicketKeyAndItsReplacementEndsNoTicket(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	meter := c.sealer(c.issue("meter", pki.RoleGateway))
	c.forger().awaitReply(0, seal.Hint, 0)
	c.replaceABackup()
	c.throughout(time.Second, func() error { // edges and replicas trade seeds four times a second
		for edge := range c.Edges {
			if meter.exchange(edge, new(wire.Ping)).Kind != seal.Answered {
				return errors.New("the gateway's ticket has ended")
			}
		}
		return nil
	})
}

func TestTicketsOutlastTheUpgradeButAReplacementEndsThoseThatAReplicaCouldMake(t *testing.T) {
	c := buildRelease(t, releases.Format4).startAs(t, local.Options{Replicas: 3, Edges: 2})
	c.store("reading", 1)
	old, forged := c.sealer(c.issue("old", pki.RoleGateway)), c.forger()
	c.storedKeys(nil)
	c.cutPower(func() {
		for _, edge := range c.Edges {
			edge.Command[0] = localtest.Binary(t)
		}
		for _, replica := range c.Replicas {
			replica.Command[0] = localtest.Binary(t)
		}
	})
	c.eventually("the cluster has switched", func() error {
		return mentions(c.command(argv("status --wait --timeout 50s --json")), []string{fmt.Sprintf(`"format":%d`, wire.LatestFormat)})
	})
	c.throughout(time.Second, func() error {
		old.awaitReply(1, seal.Answered, wire.TypePong)
		forged.awaitReply(1, seal.Answered, wire.TypePong)
		return nil
	})
	fresh := c.sealer(c.issue("fresh", pki.RoleGateway))
	c.replaceABackup()
	for edge := range c.Edges {
		forged.awaitReply(edge, seal.Hint, 0)
		fresh.awaitReply(edge, seal.Answered, wire.TypePong)
	}
}
