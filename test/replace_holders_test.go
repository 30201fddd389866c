package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestAReplacementsRevocationDoesNotShutOutTheReplicasOfAResize(t *testing.T) {
	c := startCalm(t, smallCluster)
	old := c.Config
	made := c.planResize("resize 5")
	for _, name := range []string{"replica-0", "replica-1"} { // as a replace does that finds no primary, and so no resize
		_, err := folders.Renew(old, c.Authority, name)
		c.must(err)
	}
	revoke := func(name string) []string {
		return argv("credential revoke " + name + " --keep " + old.CredentialPath(name))
	}
	c.commandFails(revoke("replica-0"), "would also revoke the new replica-0")
	c.must(local.Each(made, (*local.Replica).Start))
	c.finishResize()
	c.commandFails(revoke("replica-1"), "from before a resize")
	c.ready()
	c.publish(c.client("meter", 1), "t", "reading")
}

func TestAReplacementDoesNotRevokeASpareThatTookOverAfterItsSurvey(t *testing.T) {
	c := startCalm(t, smallCluster)
	c.enrol("127.0.0.1")
	c.command(argv("heal --after 1s"))
	surveyed := c.primaryOf(0).Commit
	c.must(c.Replicas[0].Kill())
	c.awaitSeats(1)
	late := &pki.Credential{Identity: pki.Identity{Name: "replica-0", Issued: uint64(time.Now().UnixNano())}}
	if err := c.Admin.SupersedeSince(c.ctx(), late, surveyed); !errors.Is(err, admin.ErrInvalid) {
		t.Fatalf("the spare was revoked: %v", err)
	}
	c.must(c.Admin.SupersedeSince(c.ctx(), late, c.primaryOf(0).Commit))
}

func TestAMachineThatWasReplacedInAnOutageIsRevokedOnceItsSuccessorServes(t *testing.T) {
	m := startRemoval(t, smallCluster)
	m.must(m.Replicas[1].Kill(), m.Replicas[2].Kill())
	m.operator.command(argv("replace 2 --host 127.0.0.2"), "NOT yet revoked")
	m.arrive(m.Replicas[2])
	m.must(m.Replicas[1].Start())
	m.eventually("the log has the revocation", func() error {
		if m.status(m.Replicas[0]).ShutOut["replica-2"] != m.certificate("replica-2").Issued {
			return errors.New("it has not")
		}
		return nil
	})
	m.settle()
}

func TestAnEdgeIsToldOfAResizeWhileARebuiltReplicaLeads(t *testing.T) {
	c := startCalm(t, smallCluster)
	edge, old := c.Edges[0], c.Replicas
	file := filepath.Join(edge.Dir, config.NodeFile)
	settings := fileText(file)
	c.must(edge.Kill())
	c.resize("resize 5", "--except", edge.Name)
	c.must(local.Each(old, (*local.Replica).Kill))
	c.enrol("127.0.0.1")
	c.command(argv("heal --after 1s"))
	c.must(c.Replicas[0].Kill())
	c.awaitSeats(1)
	c.command(argv("handover --to 0"))
	c.must(os.WriteFile(file, []byte(settings), 0o600), edge.Start())
	c.ready()
}
