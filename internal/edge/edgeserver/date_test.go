package edgeserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

const day = 24 * time.Hour

func TestAnEdgeWithASlowClockJudgesCertificatesByTheClustersDate(t *testing.T) {
	c := newCluster(t, 100)
	c.locked(func() { c.lead = -3 * day })
	e := c.start(Options{})
	e.connect(c.issue(pki.Identity{Name: "new", Role: pki.RoleGateway, Issued: uint64(time.Now().Add(3 * day).UnixNano())}))

	expired := must(c.authority.IssueFor(day, pki.Identity{Name: "old", Role: pki.RoleGateway}))
	for _, address := range []string{e.binary, e.https} {
		conn := must(tls.Dial("tcp", address, expired.ClientTLS(pki.RoleEdge)))
		_ = conn.SetDeadline(time.Now().Add(patience))
		if _, err := io.ReadFull(conn, make([]byte, 1)); fmt.Sprint(err) != "remote error: tls: expired certificate" {
			t.Errorf("an expired certificate got %v", err)
		}
		_ = conn.Close()
	}
}

func TestACallGivesItsDeadlineAsADate(t *testing.T) {
	c := newCluster(t, 100)
	c.locked(func() { c.lead = time.Hour })
	e := c.start(Options{})
	g, date := e.web(c.credential("g", pki.RoleGateway)), time.Now().Add(-c.lead)
	since := g.expect("GET", "/v1/since", "", 200, "ok")["commit"]
	first := g.expect("PUT", writePath(1, since, fmt.Sprint("&deadline=", date.Add(time.Minute).UnixMilli())), "in time", 200, "applied")
	late := g.expect("PUT", writePath(2, first["commit"], finished(1)+fmt.Sprint("&deadline=", date.Add(-time.Minute).UnixMilli())), "late", 403, "refused")
	g.expect("PUT", writePath(3, late["commit"], finished(2)+"&timeout=1m"), "in time", 200, "applied")
}
