package test

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// revocationsSent opens a link to a replica, sends a frame, and counts the
// revocations that come before the first frame of the wanted type.
func (c *cluster) revocationsSent(r *local.Replica, frame []byte, want wire.Type) (count int) {
	c.t.Helper()
	conn, err := tls.Dial("tcp", c.Config.Replicas[r.Index].Link, c.issue(pki.EdgeName(9), pki.RoleEdge).ClientTLS(pki.RoleReplica))
	c.must(err)
	defer conn.Close()
	_, err = conn.Write(frame)
	for c.must(err, conn.SetDeadline(time.Now().Add(localtest.Patience))); ; {
		f, err := wire.ReadFrame(conn, nil, wire.MaxFrame)
		if c.must(err); f.Type() == want {
			return count
		}
		if m := new(wire.Revoked); f.Type() == wire.TypeRevoked && m.Decode(f.Body()) == nil {
			count += len(m.List)
		}
	}
}

func TestALinkIsSentOnlyTheRevocationsThatItLacks(t *testing.T) {
	const fleet = 10 * admin.MaxRevoke
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	stolen := c.issue(fmt.Sprint("gw-", fleet-1), pki.RoleGateway)
	var commits []uint64
	for first := 0; first < fleet; first += admin.MaxRevoke {
		var change admin.Change
		for g := range admin.MaxRevoke {
			change.Revoke = append(change.Revoke, admin.Revocation{Name: fmt.Sprint("gw-", first+g), IssuedBefore: stolen.Issued + 1})
		}
		changed, err := c.Admin.Commit(c.ctx(), change)
		c.must(err)
		commits = append(commits, changed.Commit)
	}
	primary, _ := c.roles()
	if got := c.revocationsSent(primary, (&wire.Fetch{}).Append(nil), wire.TypeDelivery); got != 0 {
		t.Errorf("a link for reads was sent %d", got)
	}
	for heard, want := range map[uint64]int{0: fleet, commits[len(commits)-2]: admin.MaxRevoke} {
		if got := c.revocationsSent(primary, (&wire.Ping{Token: heard}).Append(nil), wire.TypeState); got != want {
			t.Errorf("an edge that had heard of commit %d was sent %d, want %d", heard, got, want)
		}
	}

	c.must(c.Edges[0].Kill(), c.Edges[0].Start())
	c.ready()
	c.expectCode(stolen, "DELETE", "/v1/sessions/1", 403)
}
