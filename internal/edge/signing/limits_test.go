package signing

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestAnEdgeThatCrashesRemembersItsLastHandshake(t *testing.T) {
	authority, err := pki.NewAuthority(false)
	if err != nil {
		t.Fatal(err)
	}
	gateway, err := authority.Issue(pki.Identity{Name: "gw", Role: pki.RoleGateway})
	if err != nil {
		t.Fatal(err)
	}
	chain := append([]*x509.Certificate{gateway.Certificate()}, authority.Certificates()...)
	dir, rotation := t.TempDir(), []pki.Pin{authority.Newest(), "new"}
	d, restarted, query := NewDesk(time.Now, nil, nil), NewDesk(time.Now, nil, nil), renewal.UsesQuery{Authority: rotation[0]}
	d.Load(dir, rotation)
	d.Saw(tls.ConnectionState{PeerCertificates: chain[:1], VerifiedChains: [][]*x509.Certificate{chain}}, nil, rotation)
	if len(d.Uses(query, nil).Uses) == 0 {
		t.Fatal("the handshake does not count")
	}
	var shown error
	if restarted.Load(dir, rotation); len(restarted.Uses(query, nil).Uses) == 0 {
		shown = errors.New("the client is served before its handshake is on disk")
	}
	knownbug.Expect(t, shown)
}
