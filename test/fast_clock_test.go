package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/issuing"
	"corvale.example/harrowgate/internal/proto/pki"
)

// issueAhead writes NAME.pem as a machine does whose clock is an hour ahead, and which reaches no cluster.
func (w workbench) issueAhead(name string) []config.Grant {
	w.t.Helper()
	ahead, err := w.Authority.Issue(pki.Identity{Name: name, Role: pki.RoleGateway, Issued: uint64(time.Now().Add(time.Hour).UnixNano())})
	w.must(err, os.WriteFile(w.path(name+".pem"), ahead.PEM(), 0o600))
	return []config.Grant{config.GrantOf(ahead)}
}

func (w workbench) awaitRevoked(file string) {
	w.t.Helper()
	w.eventually(file+" is refused", func() error {
		out, _ := w.try("since " + file)
		return mentions(out, listOf("revoked"))
	})
}

func TestARevocationCoversACertificateFromAFastClock(t *testing.T) {
	w := start(t, oneSmallGroup).workbench()
	night := w.anotherOperator("night")
	w.must(w.Config.Record(w.issueAhead("listed")))
	w.command(argv("credential revoke listed"))
	w.issueAhead("met")
	w.handshake("met.pem")
	night.command(argv("credential revoke met --allow-unknown"))

	w.must(w.Config.Record(w.issueAhead("pending")), w.EachReplica((*local.Replica).Kill))
	w.commandFails(argv("credential revoke pending --timeout 100ms"), "pending")
	w.must(w.EachReplica((*local.Replica).Start))
	w.ready()
	w.command(argv("credential revoke --again"))

	for _, name := range listOf("listed", "met", "pending") {
		w.awaitRevoked(name + ".pem")
		w.issueFile(name, "next.pem")
		w.run("since next.pem", "commit")
		w.command(argv("credential revoke " + name))
		w.awaitRevoked("next.pem")
	}
}

func TestNothingIsIssuedOnAClockThatIsAheadOfTheClusters(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	c.eventually("the clock is refused", func() error {
		_, err := issuing.ClockLead(c.ctx(), c.Config, func() time.Time { return time.Now().Add(time.Hour) })
		return mentions(fmt.Sprint(err), listOf("ahead of the cluster's date"))
	})
}

// A certificate that has yet to begin stands for any, as an edge sees it whose clock is behind.
func TestAnEdgeWithoutTheClustersDateRejectsNobodyForGood(t *testing.T) {
	c := start(t, oneSmallGroup)
	early, err := c.Authority.Issue(pki.Identity{Name: "gw", Role: pki.RoleGateway, Issued: uint64(time.Now().Add(72 * time.Hour).UnixNano())})
	c.must(err, c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill), c.Edges[0].Start())
	var answer error
	connect := func() error {
		conn, err := (&tls.Dialer{Config: early.ClientTLS(pki.RoleEdge)}).DialContext(c.ctx(), "tcp", c.Gateways()[0])
		if err == nil {
			_, answer = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
		return err
	}
	if c.eventually("the edge listens", connect); strings.Contains(fmt.Sprint(answer), "certificate") {
		t.Errorf("by its own clock the edge says: %v", answer)
	}
	c.must(c.EachReplica((*local.Replica).Start))
	c.eventually("the edge rejects the certificate", func() error {
		err := connect()
		return errors.Join(err, mentions(fmt.Sprint(answer), listOf("expired certificate")))
	})
}
