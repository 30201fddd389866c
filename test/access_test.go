package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// issueByCommand issues a credential as an operator would, and returns it and its file.
func (c *cluster) issueByCommand(flags string) (*pki.Credential, string) {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), "credential.pem")
	c.command(append(argv("credential issue "+flags), "--out", file))
	credential, err := pki.Load(file)
	c.must(err)
	return credential, file
}

func (c *cluster) gatewayWith(credential *pki.Credential, edge int) *gateway {
	c.t.Helper()
	g := &gateway{cluster: c, credential: credential}
	g.connect(edge)
	c.t.Cleanup(func() { _ = g.conn.Close() })
	return g
}

// expectCode makes an HTTPS call to the first edge.
func (c *cluster) expectCode(credential *pki.Credential, method, path string, want int) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.ctx(), method, c.HTTP()[0]+path, strings.NewReader(""))
	c.must(err)
	response, err := (&http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
	c.must(err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != want {
		c.t.Errorf("%s: %s %s gave %s, want %d: %s", credential.Name, method, path, response.Status, want, body)
	}
}

// expectHangUp requires the edge to end the connection, with this reason.
func (g *gateway) expectHangUp(want wire.ErrorCode) {
	g.t.Helper()
	var why wire.Error
	g.must(g.receive(localtest.Patience, wire.TypeError, why.Decode))
	if _, err := g.conn.Read(make([]byte, 1)); why.Code != want || err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		g.t.Fatalf("%s was told %+v, and then its connection gave %v", g.credential.Name, why, err)
	}
}

func TestGatewayKeepsToItsOwnSessionAndTopics(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	owner := c.gateway("owner").register(1)
	original := owner.write(1, "mine", wire.Applied)
	credential, _ := c.issueByCommand("other --role gateway --topics {name}")
	other := c.gatewayWith(credential, 0)

	other.session = owner.session
	for _, request := range []wire.RequestNum{1, 2} {
		a := other.insist(other.writes(request, "mine"))
		other.expectResult(a, wire.SessionEnded)
		if a.Receipt.Through != 0 {
			t.Errorf("it learned of another's session: %+v", a)
		}
	}
	c.expectCode(credential, http.MethodDelete, fmt.Sprint("/v1/sessions/", owner.session), http.StatusOK)
	owner.expectSameReply(owner.write(1, "mine", wire.Replayed), original)

	other.register(1).write(1, "inside", wire.Applied)
	outside := owner.writes(2, "outside")
	outside.Session = other.session
	other.expectReplies(other.insist(outside), wire.Refused)
	c.expectRecords("o", "mine", "inside")
}

func TestEachRoleDoesOnlyItsOwnJob(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	meter, _ := c.issueByCommand("meter --role gateway --all-topics")
	billing, _ := c.issueByCommand("billing --role consumer --topics meters/")
	operator, _ := c.issueByCommand("second-operator --role admin")

	c.expectCode(billing, http.MethodGet, "/v1/records?prefix=meters/7", http.StatusOK)
	c.expectCode(operator, http.MethodGet, "/v1/admin/status", http.StatusOK)
	for _, denied := range []struct {
		who          *pki.Credential
		method, path string
	}{
		{meter, http.MethodGet, "/v1/records?prefix=meters/"},
		{meter, http.MethodPost, "/v1/positions/pin"},
		{meter, http.MethodGet, "/v1/admin/status"},
		{meter, http.MethodGet, "/v1/admin/throttled"},
		{billing, http.MethodGet, "/v1/records"},
		{billing, http.MethodGet, "/v1/records?prefix=valves/"},
		{billing, http.MethodPut, "/v1/sessions/1/requests/1?topic=meters/7"},
		{billing, http.MethodGet, "/v1/admin/status"},
	} {
		c.expectCode(denied.who, denied.method, denied.path, http.StatusForbidden)
	}
	g := c.gatewayWith(meter, 0)
	g.send(&wire.Fetch{ID: 1})
	g.expectHangUp(wire.CodeForbidden)

	addresses := c.Config.Replicas[0]
	edge, replica := c.issue("edge-9", pki.RoleEdge), c.issue("replica-1", pki.RoleReplica)
	for address, strangers := range map[string][]*pki.Credential{
		addresses.Peer:  {meter, billing, operator, edge},
		addresses.Link:  {meter, billing, operator, replica},
		addresses.Admin: {meter, billing, edge, replica},
	} {
		for _, stranger := range strangers {
			// In TLS 1.3 a client learns that it was refused at its first read.
			conn, err := tls.Dial("tcp", address, stranger.ClientTLS(pki.RoleReplica))
			c.must(err)
			c.must(conn.SetDeadline(time.Now().Add(localtest.Patience)))
			if _, err := conn.Read(make([]byte, 1)); err == nil || !strings.Contains(err.Error(), "bad certificate") {
				t.Errorf("%s at %s of %+v: %v", stranger.Name, address, addresses, err)
			}
			conn.Close()
		}
	}
}

func TestRotationKeepsTheSessionAndRevocationCutsConnections(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	first, firstFile := c.issueByCommand("meter --role gateway --all-topics")
	old := c.gatewayWith(first, 0).register(1)
	original := old.write(1, "one", wire.Applied)
	bystander := c.gateway("bystander").register(1)

	second, secondFile := c.issueByCommand("meter --role gateway --all-topics")
	rotated := c.gatewayWith(second, 1)
	rotated.session = old.session
	rotated.expectSameReply(rotated.write(1, "one", wire.Replayed), original)

	c.command([]string{"credential", "revoke", "meter", "--keep", secondFile})
	old.expectHangUp(wire.CodeRevoked)
	rotated.write(2, "two", wire.Applied)
	c.command([]string{"credential", "inspect", "meter", "--file", firstFile}, "that certificate is revoked")

	list := filepath.Join(t.TempDir(), "stolen.csv")
	var sheet strings.Builder
	sheet.WriteString("\ufeffSite;Name\r\n")
	for i := range 2500 {
		fmt.Fprintf(&sheet, "North;gw-%d\r\n", i)
	}
	c.must(os.WriteFile(list, []byte(sheet.String()+"South;meter\r\n"), 0o600))
	c.command([]string{"credential", "revoke", "--list", list, "--allow-unknown"}, "2501 names")
	rotated.expectHangUp(wire.CodeRevoked)
	bystander.write(1, "still here", wire.Applied)

	// Revocations are replicated state: an edge that starts afresh learns them.
	c.must(c.EachReplica((*local.Replica).Kill), c.Edges[0].Kill(), c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()
	c.expectCode(second, http.MethodPut, fmt.Sprintf("/v1/sessions/%d/requests/3?topic=meter", old.session), http.StatusForbidden)
	third, _ := c.issueByCommand("meter --role gateway --all-topics")
	successor := c.gatewayWith(third, 0)
	successor.session = old.session
	successor.write(3, "three", wire.Applied)
	c.expectRecords("meter", "one", "two", "three")
}
