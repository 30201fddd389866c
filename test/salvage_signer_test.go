package test

import (
	"crypto/x509"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestASecondSalvageKeepsWhatTheFirstSuccessorsSignerRecorded(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}).workbench()
	w.command(append(argv("credential issue m1 --role gateway --all-topics --out"), w.path("m1.pem")))
	w.agree()
	w.must(w.Close())
	salvaged := func() (config.Cluster, registry.Grant) {
		dir, _ := w.salvageTo("--replace-parent")
		c, err := config.LoadCluster(dir)
		w.must(err)
		grants, _, err := registry.Of(c).Grants(registry.Page{})
		w.must(err)
		for _, g := range grants {
			if g.Name == "m1" {
				return c, g
			}
		}
		t.Fatal("the register lacks m1")
		return c, registry.Grant{}
	}
	first, grant := salvaged()
	renewed := w.credentialIn("m1.pem")
	renewed.Expires = renewed.Expires.AddDate(1, 0, 0)
	grant.Seen = &registry.Sighting{Renewed: 7, Expires: renewed.Expires.Unix(), Authority: renewed.Issuer()}
	_, err := registry.Of(first).BindDevices([]registry.Binding{{Grant: grant, Device: []byte("own")}})
	w.must(err, registry.Of(first).RecordSigned([]*pki.Credential{renewed}), registry.Of(first).RecordSightings([]registry.Grant{grant}))

	second, kept := salvaged()
	if kept.Signed[renewed.Issuer()] != renewed.Expires.Unix() || kept.Seen == nil || kept.Seen.Renewed != 7 {
		t.Errorf("the renewal is forgotten: %+v", kept)
	}
	bound, err := registry.Of(second).BindDevices([]registry.Binding{{Grant: kept, Device: []byte("twin")}, {Grant: kept, Device: []byte("own")}})
	if w.must(err); bound[0] || !bound[1] {
		t.Errorf("another device gets the name: %t; its own does: %t", bound[0], bound[1])
	}
}

func newFactoryCertificate(c *cluster) []*x509.Certificate {
	authority, err := pki.NewAuthority(false)
	c.must(err)
	return authority.Certificates()
}

func (c *cluster) expectFactories(folder config.Cluster, want ...[]*x509.Certificate) {
	c.t.Helper()
	if got, err := registry.Of(folder).Factories(); err != nil || !slices.EqualFunc(got, slices.Concat(want...), (*x509.Certificate).Equal) {
		c.t.Errorf("it trusts %d factories, and not the expected %d: %v", len(got), len(want), err)
	}
}

func TestASecondSalvageTrustsTheFactoriesOfTheParentAndTheFirstSuccessor(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	old, added := newFactoryCertificate(c), newFactoryCertificate(c)
	c.agree()
	c.must(c.Close(), registry.Of(c.Config).AddFactories(old))
	dir, _ := c.salvageTo("--replace-parent")
	first, err := config.LoadCluster(dir)
	c.must(err, registry.Of(first).AddFactories(added))
	dir, _ = c.salvageTo("--replace-parent")
	second, err := config.LoadCluster(dir)
	c.must(err)
	c.expectFactories(second, old, added)
}
