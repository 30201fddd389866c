package test

import (
	"errors"
	"fmt"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/blocklist"
)

func TestTwoFoldersGiveTheirNewEdgesDifferentNamesInAnOutage(t *testing.T) {
	c := start(t, oneSmallGroup)
	c.must(c.EachReplica((*local.Replica).Kill))
	add := func(host string) string {
		return commandJSON[struct{ Name string }](c.copyFolder("*.*", "authority/*", "edge-0/*"), "add-edge", host).Name
	}
	if name := add("127.0.1.1"); name == add("127.0.1.2") {
		t.Errorf("both edges are %q", name)
	}
}

// revokeWithoutItsGroup stops the second of two groups, and revokes one of its gateways in the first.
func (c *cluster) revokeWithoutItsGroup() *pki.Credential {
	credential := c.issue(inGroup("meter", 1), pki.RoleGateway)
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	c.eventually("group 0 has the revocation", func() error {
		_, err := c.tryCommand(argv("credential revoke " + credential.Name + " --allow-unknown --timeout 2s")...)
		return mentions(fmt.Sprint(err), listOf("in force in the other groups"))
	})
	return credential
}

func TestAGroupThatComesBackAloneRefusesANameThatWasRevokedMeanwhile(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	credential := c.revokeWithoutItsGroup()
	c.eventually("the edge has stored the revocation", func() error {
		list, _, err := blocklist.Open(config.Folder{Dir: c.Config.EdgeDir(0), Cluster: c.Config.ID})
		if err == nil && !list.Refuses(credential.Name, credential.Issued) {
			err = errors.New("it has not")
		}
		return err
	})
	c.must(c.Edges[0].Kill(), local.Each(c.Group(0), (*local.Replica).Kill))
	c.must(local.Each(c.Group(1), (*local.Replica).Start), c.Edges[0].Start())
	c.publish(c.client(inGroup("other", 1), 1), "t", "reading")
	c.must(c.writesThoughRevoked(credential))
}

func TestAGroupAndAnEdgeThatWereBothDownRefuseARevokedNameOnceTheyReachAnotherGroup(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.must(c.Edges[0].Kill())
	credential := c.revokeWithoutItsGroup()
	c.must(local.Each(c.Group(0), (*local.Replica).Kill), local.Each(c.Group(1), (*local.Replica).Start), c.Edges[0].Start())
	c.publish(c.client(inGroup("other", 1), 1), "t", "reading")
	c.must(local.Each(c.Group(0), (*local.Replica).Start))
	c.eventually("the name is refused", func() error { return c.writesThoughRevoked(credential) })
}

// writesThoughRevoked returns an error if the cluster stores a write of this credential.
func (c *cluster) writesThoughRevoked(revoked *pki.Credential) error {
	credential, err := client.ParseCredential(revoked.PEM())
	c.must(err)
	gateway, err := client.New(client.Config{Edges: c.Gateways(), Credential: credential})
	c.must(err)
	defer gateway.Kill()
	if _, err := gateway.Publish(c.ctx(), "t", []byte("reading")); err == nil {
		return errors.New("a certificate that was issued before its name was revoked can still write")
	}
	return nil
}
