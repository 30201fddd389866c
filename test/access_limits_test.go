package test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// These tests show the holes that remain in revocation.

func TestAClientRefusesARevokedEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	stolen := c.issue(pki.EdgeName(1), pki.RoleEdge)
	c.must(c.Edges[1].Kill())
	c.command(argv("remove-edge 1 --stolen"))
	listener, err := tls.Listen("tcp", "127.0.0.1:0", stolen.ServerTLS(pki.RoleGateway))
	c.must(err)
	context.AfterFunc(c.ctx(), func() { _ = listener.Close() })

	gateway, err := client.New(client.Config{Edges: listOf(listener.Addr().String()), Credential: c.clientCredential("meter", pki.RoleGateway)})
	c.must(err)
	defer gateway.Kill()
	go func() { _, _ = gateway.Publish(t.Context(), "t", []byte("reading")) }()

	// On a busy machine a handshake can time out, and the client then makes another.
	var shown error
	for try := 0; try < 5 && shown == nil; try++ {
		conn, err := listener.Accept()
		c.must(err)
		if conn.(*tls.Conn).HandshakeContext(c.ctx()) == nil {
			shown = errors.New("a client whose credential is newer than the revocation took the revoked certificate for an edge's")
		}
		_ = conn.Close()
	}
	knownbug.Expect(t, shown)
}

func TestARevocationCoversAFastCertificateThatNobodyKnowsOf(t *testing.T) {
	c := start(t, oneSmallGroup)
	ahead, err := c.Authority.Issue(pki.Identity{Name: "meter", Role: pki.RoleGateway, Issued: uint64(time.Now().Add(time.Hour).UnixNano())})
	c.must(err)
	c.command(argv("credential revoke meter --allow-unknown"))
	c.must(c.Edges[0].Kill(), c.Edges[0].Start()) // so that the edge surely has the revocation
	c.ready()
	knownbug.Expect(t, c.writesThoughRevoked(ahead))
}

func TestTwoFoldersGiveTheirNewEdgesDifferentNamesInAnOutage(t *testing.T) {
	c := start(t, oneSmallGroup)
	c.must(c.EachReplica((*local.Replica).Kill))
	add := func(host string) string {
		return commandJSON[struct{ Name string }](c.copyFolder("*.*", "authority/*", "edge-0/*"), "add-edge", host).Name
	}
	var shown error
	if name := add("127.0.1.1"); name != "" && name == add("127.0.1.2") {
		shown = fmt.Errorf("both edges are %s", name)
	}
	knownbug.Expect(t, shown)
}

func TestAGroupThatComesBackAloneRefusesANameThatWasRevokedMeanwhile(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	name := inGroup("meter", 1)
	credential := c.issue(name, pki.RoleGateway)
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	c.eventually("group 0 has the revocation", func() error {
		_, err := c.tryCommand(argv("credential revoke " + name + " --allow-unknown --timeout 2s")...)
		return mentions(fmt.Sprint(err), listOf("in force in the other groups"))
	})
	c.must(c.Edges[0].Kill(), local.Each(c.Group(0), (*local.Replica).Kill))
	c.must(local.Each(c.Group(1), (*local.Replica).Start), c.Edges[0].Start())
	knownbug.Expect(t, c.writesThoughRevoked(credential))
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
