package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/past"
)

func TestASuccessorTakesNoConsumerFromARehearsalOnItsHosts(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	use := func(dir string, do func(*cluster)) {
		next := c.launchSuccessor(dir)
		next.ready()
		next.command(argv("restore finish --without-names --timeout 50s"))
		do(next)
		next.must(next.Close())
	}
	trial, _ := c.salvageTo()
	use(trial, func(next *cluster) {
		next.expectConsumed("--name trial m/")
		next.awaitRecordOfName("trial")
	})
	dir, _ := c.salvageTo("--replace-parent")
	for _, r := range c.Replicas {
		c.must(os.WriteFile(filepath.Join(dir, r.Name, past.NamesFile), []byte(fileText(filepath.Join(trial, r.Name, past.NamesFile))), 0o600))
	}
	use(dir, func(next *cluster) {
		if strings.Contains(next.command(argv("consumers --timeout 50s")), "trial") {
			t.Error("it has the rehearsal's consumer")
		}
	})
}

func TestAReplicaThatWasDatedByClocksThatWereAheadCanBeRenewedAndMoved(t *testing.T) {
	m := startRemoval(t, smallCluster)
	r, ahead := m.Replicas[1], uint64(time.Now().Add(30*24*time.Hour).UnixNano())
	folder := m.folder()
	folder.MovedAt = map[string]uint64{r.Name: ahead}
	m.must(folder.Save(), r.Kill())
	m.operator.command(argv("renew " + r.Name))
	m.must(os.WriteFile(filepath.Join(r.Dir, config.CredentialFile), m.certificate(r.Name).PEM(), 0o600))
	m.awaitSuccessor(r)
	_, err := m.Admin.Commit(m.ctx(), admin.Change{Revoke: []admin.Revocation{{Name: r.Name, IssuedBefore: ahead}}, Postdated: true}) // as a rebuild does
	m.must(err, r.Start())
	m.command(argv("status --wait --timeout 50s"))
	m.moveTo(r, "--host 127.0.0.2")
	if before := m.primaryOf(0).ShutOut[r.Name]; before <= ahead {
		t.Errorf("the old machine's certificate is dated %d, and revoked only before %d", ahead, before)
	}
}
