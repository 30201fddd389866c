package test

import (
	"crypto/x509"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestASecondSalvageKeepsWhatTheFirstSuccessorsSignerRecorded(t *testing.T) {
	w := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}).workbench()
	w.command(append(argv("credential issue m1 --role gateway --all-topics --out"), w.path("m1.pem")))
	w.agree()
	w.must(w.Close())
	salvaged := func() (config.Cluster, config.Grant) {
		dir, _ := w.salvageTo("--replace-parent")
		c, err := config.LoadCluster(dir)
		w.must(err)
		grants, _, err := c.Grants(config.Page{})
		w.must(err)
		for _, g := range grants {
			if g.Name == "m1" {
				return c, g
			}
		}
		t.Fatal("the register lacks m1")
		return c, config.Grant{}
	}
	first, grant := salvaged()
	renewed := w.credentialIn("m1.pem")
	renewed.Expires = renewed.Expires.AddDate(1, 0, 0)
	grant.Seen = &config.Sighting{Renewed: 7, Expires: renewed.Expires.Unix(), Authority: renewed.Issuer()}
	_, err := first.BindDevices([]config.Binding{{Grant: grant, Device: []byte("own")}})
	w.must(err, first.RecordSigned([]*pki.Credential{renewed}), first.RecordSightings([]config.Grant{grant}))

	second, kept := salvaged()
	if kept.Signed[renewed.Issuer()] != renewed.Expires.Unix() || kept.Seen == nil || kept.Seen.Renewed != 7 {
		t.Errorf("the renewal is forgotten: %+v", kept)
	}
	bound, err := second.BindDevices([]config.Binding{{Grant: kept, Device: []byte("twin")}, {Grant: kept, Device: []byte("own")}})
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
	if got, err := folder.Factories(); err != nil || !slices.EqualFunc(got, slices.Concat(want...), (*x509.Certificate).Equal) {
		c.t.Errorf("it trusts %d factories, and not the expected %d: %v", len(got), len(want), err)
	}
}

func TestASecondSalvageTrustsTheFactoriesOfTheParentAndTheFirstSuccessor(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	old, added := newFactoryCertificate(c), newFactoryCertificate(c)
	c.agree()
	c.must(c.Close(), c.Config.AddFactories(old))
	dir, _ := c.salvageTo("--replace-parent")
	first, err := config.LoadCluster(dir)
	c.must(err, first.AddFactories(added))
	dir, _ = c.salvageTo("--replace-parent")
	second, err := config.LoadCluster(dir)
	c.must(err)
	c.expectFactories(second, old, added)
}
