package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"
)

func newAuthority(t testing.TB) *Authority {
	t.Helper()
	a, err := NewAuthority(false)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func issue(t testing.TB, a *Authority, id Identity, hosts ...string) *Credential {
	t.Helper()
	c, err := a.Issue(id, hosts...)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// handshake connects the two configurations and returns the server's view.
func handshake(t *testing.T, client, server *tls.Config) (state tls.ConnectionState, clientErr, serverErr error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		var conn net.Conn
		if conn, serverErr = listener.Accept(); serverErr == nil {
			defer conn.Close()
			serverErr = conn.(*tls.Conn).Handshake()
			state = conn.(*tls.Conn).ConnectionState()
		}
	}()
	conn, clientErr := tls.Dial("tcp", listener.Addr().String(), client)
	if clientErr == nil {
		_, clientErr = io.ReadAll(conn) // takes the ticket, or the server's refusal
		conn.Close()
	}
	<-done
	return state, clientErr, serverErr
}

func TestIdentitySurvivesTheFileAndTheHandshake(t *testing.T) {
	a := newAuthority(t)
	want := Identity{Cluster: a.Cluster(), Name: "Zürich/gw 7&x=1", Role: RoleGateway, Topics: []string{"a&topic=", "b/%2F ü"}, Priority: true, Issued: uint64(time.Now().UnixNano())}
	saved := "\ufeff" + strings.ReplaceAll(string(issue(t, a, want).PEM()), "\n", "\r\n")
	gateway, err := Parse([]byte(saved))
	if err != nil {
		t.Fatal(err)
	}
	edge := issue(t, a, Identity{Name: "edge-0", Role: RoleEdge})
	state, clientErr, serverErr := handshake(t, gateway.ClientTLS(RoleEdge), edge.ServerTLS(RoleGateway))
	if err := errors.Join(clientErr, serverErr); err != nil {
		t.Fatal(err)
	}
	if got, err := PeerIdentity(state); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the edge sees %+v, %v; want %+v", got, err, want)
	}
}

func TestEachLinkTakesOnlyItsRole(t *testing.T) {
	a := newAuthority(t)
	holders := make(map[Role]*Credential)
	for _, role := range roles {
		holders[role] = issue(t, a, Identity{Name: "x", Role: role, Spare: map[Role]*Spare{RoleSpare: &someSpare}[role]})
	}
	for _, accepted := range roles {
		for role, holder := range holders {
			_, _, err := handshake(t, holder.ClientTLS(RoleReplica), holders[RoleReplica].ServerTLS(accepted))
			if role == accepted && err != nil || role != accepted && !errors.Is(err, ErrWrongRole) {
				t.Errorf("a %s on a link for %ss: %v", role, accepted, err)
			}
		}
	}
	for role, holder := range holders {
		_, err, _ := handshake(t, holders[RoleGateway].ClientTLS(RoleEdge), holder.ServerTLS(RoleGateway))
		if (err == nil) != (role == RoleEdge) {
			t.Errorf("a %s serving as an edge: %v", role, err)
		}
	}
}

func TestHostNameDoesNotConferARole(t *testing.T) {
	a := newAuthority(t)
	edge := issue(t, a, Identity{Name: "edge-0", Role: RoleEdge}, RoleReplica.ServerName())
	if _, err, _ := handshake(t, edge.ClientTLS(RoleReplica), edge.ServerTLS(RoleEdge)); !errors.Is(err, ErrWrongRole) {
		t.Fatalf("an edge passed for a replica: %v", err)
	}
}

func TestExpiredAndForeignCertificatesAreRefused(t *testing.T) {
	a := newAuthority(t)
	edge := issue(t, a, Identity{Name: "edge-0", Role: RoleEdge})
	expired, err := a.IssueFor(time.Hour, Identity{Name: "gw", Role: RoleGateway, Issued: uint64(time.Now().Add(-2 * time.Hour).UnixNano())})
	if err != nil {
		t.Fatal(err)
	}
	foreign := issue(t, newAuthority(t), Identity{Name: "gw", Role: RoleGateway})
	for want, holder := range map[string]*Credential{"expired": expired, "unknown authority": foreign} {
		config := holder.ClientTLS(RoleEdge)
		config.RootCAs = Pool(a.Certificates()...)
		if _, _, err := handshake(t, config, edge.ServerTLS(RoleGateway)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestResumptionAcrossEdgesKeepsIdentityAndRoleCheck(t *testing.T) {
	a := newAuthority(t)
	server := func(name string, accept Role) *tls.Config {
		config := issue(t, a, Identity{Name: name, Role: RoleEdge}, name+".example.net").ServerTLS(accept)
		config.SetSessionTicketKeys([][32]byte{{1}})
		return config
	}
	client := issue(t, a, Identity{Name: "gw", Role: RoleGateway}).ClientTLS(RoleEdge)
	client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	if _, _, err := handshake(t, client, server("edge-0", RoleGateway)); err != nil {
		t.Fatal(err)
	}
	state, _, err := handshake(t, client, server("edge-1", RoleGateway))
	if id, _ := PeerIdentity(state); err != nil || !state.DidResume || id.Name != "gw" {
		t.Fatalf("resumed %v as %q: %v", state.DidResume, id.Name, err)
	}
	if _, _, err := handshake(t, client, server("edge-2", RoleAdmin)); !errors.Is(err, ErrWrongRole) {
		t.Fatalf("a ticket got past the role check: %v", err)
	}
}

func TestOnlyTheFleetOutlivesASalvage(t *testing.T) {
	old := newAuthority(t)
	edge := issue(t, old.For([16]byte{1}), Identity{Name: "edge-0", Role: RoleEdge})
	for role, admitted := range map[Role]bool{RoleGateway: true, RoleConsumer: true, RoleAdmin: false, RoleEdge: false, RoleReplica: false} {
		client := issue(t, old, Identity{Name: "x", Role: role}).ClientTLS(RoleEdge)
		if !admitted {
			client.VerifyConnection = nil // the server must refuse by itself
		}
		if _, clientErr, err := handshake(t, client, edge.ServerTLS(role)); (err == nil && clientErr == nil) != admitted {
			t.Errorf("an old %s: %v, %v", role, clientErr, err)
		}
	}
}

func TestInvalidIdentitiesAreNotIssued(t *testing.T) {
	a := newAuthority(t)
	for want, id := range map[string]Identity{
		"is empty":        {Role: RoleGateway},
		"the most is 128": {Name: strings.Repeat("x", 129), Role: RoleGateway},
		"control":         {Name: "gw\x1b[2J", Role: RoleGateway},
		"invisible":       {Name: "gw\u200b1", Role: RoleGateway},
		"not UTF-8":       {Name: "gw\xff", Role: RoleGateway},
		"with a space":    {Name: "gw ", Role: RoleGateway},
		"unknown role":    {Name: "gw", Role: authorityRole},
		"reserved":        {Name: "replica-2", Role: RoleGateway},
		"1 to 255 bytes":  {Name: "gw", Role: RoleGateway, Topics: []string{"a", ""}},
	} {
		if _, err := a.Issue(id); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error with %q", id, err, want)
		}
	}
}

func TestDrillMarkComesFromTheAuthority(t *testing.T) {
	for _, mark := range []bool{false, true} {
		made, err := NewAuthority(mark)
		if err != nil {
			t.Fatal(err)
		}
		a, err := ParseAuthority(made.PEM())
		if err != nil {
			t.Fatal(err)
		}
		c, err := Parse(issue(t, a, Identity{Name: "replica-0", Role: RoleReplica}).PEM())
		if err != nil || c.DrillOnly() != mark || a.DrillOnly() != mark {
			t.Errorf("the mark %v was lost: %v", mark, err)
		}
	}
}

func TestUnusableFilesAreExplained(t *testing.T) {
	a := newAuthority(t)
	good := issue(t, a, Identity{Name: "gw", Role: RoleGateway}).PEM()
	for want, data := range map[string][]byte{
		"not a PEM":            []byte("hello"),
		"holds 1 certificates": a.PEM(),
		"not issued by":        bytes.Replace(good, a.CertificatePEM(), newAuthority(t).CertificatePEM(), 1),
	} {
		if _, err := Parse(data); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	if _, err := ParseAuthority(good); err == nil {
		t.Error("a gateway's credential passed for an authority")
	}
}

func TestFormatVersion1(t *testing.T) {
	const golden = "harrowgate://000102030405060708090a0b0c0d0e0f/v1/gateway?issued=1700000000000000000&priority=1&topic=meters%2F&topic=alarms"
	want := Identity{
		Cluster: [16]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15},
		Name:    "gw", Role: RoleGateway, Topics: []string{"meters/", "alarms"}, Priority: true, Issued: 1700000000000000000,
	}
	if got := want.uri(want.Cluster).String(); got != golden {
		t.Errorf("encoded as %s", got)
	}
	if got, err := identityIn(golden); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded as %+v, %v", got, err)
	}
	if _, err := identityIn(strings.Replace(golden, "/v1/", "/v2/", 1)); err == nil || !strings.Contains(err.Error(), `format "v2" is unknown`) {
		t.Errorf("version 2 gave %v", err)
	}
}

func identityIn(uri string) (Identity, error) {
	parsed, err := url.Parse(uri)
	if err != nil {
		return Identity{}, err
	}
	cert := &x509.Certificate{URIs: []*url.URL{parsed}}
	cert.Subject.CommonName = "gw"
	return IdentityOf(cert)
}

func FuzzIdentity(f *testing.F) {
	f.Add(Identity{Role: RoleGateway, Topics: []string{"a/"}}.uri([16]byte{}).String())
	f.Fuzz(func(t *testing.T, uri string) {
		if id, err := identityIn(uri); err == nil {
			if again, err := identityIn(id.uri([16]byte{}).String()); err != nil || !reflect.DeepEqual(again, id) {
				t.Fatalf("%+v came back as %+v, %v", id, again, err)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(issue(f, newAuthority(f), Identity{Name: "gw", Role: RoleGateway}).PEM())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Parse(data); err == nil {
			if again, err := Parse(c.PEM()); err != nil || !reflect.DeepEqual(again.Identity, c.Identity) {
				t.Fatalf("%+v did not come back: %v", c.Identity, err)
			}
		}
	})
}

func BenchmarkIssue(b *testing.B) {
	a := newAuthority(b)
	for b.Loop() {
		issue(b, a, Identity{Name: "gw-123456", Role: RoleGateway})
	}
}
