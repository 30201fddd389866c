package signing

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

func TestAnEdgeThatCrashesRemembersTheHandshakesThatItHasSaved(t *testing.T) {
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
	if _, err := d.save(dir); err != nil {
		t.Fatal(err)
	}
	if restarted.Load(dir, rotation); len(restarted.Uses(query, nil).Uses) == 0 {
		t.Error("the handshake is forgotten")
	}
}
