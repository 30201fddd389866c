package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// To the replica that returns, this looks like a start of the group with one replica still down.
func TestAReplicaThatMissedARevocationDoesNotBelieveTheRevokedMachine(t *testing.T) {
	c := start(t, local.Options{Replicas: 5, Edges: 1})
	away, replaced := c.Replicas[0], c.Replicas[4]
	old, err := pki.Load(c.Config.CredentialPath(replaced.Name))
	c.must(err, away.Stop(), replaced.Stop())
	c.store("served", 1)
	c.command(argv("replace 4 --timeout 50s"), "is revoked")
	c.must(local.Each(c.Replicas[1:4], (*local.Replica).Kill), away.Start())
	var shown error
	c.eventually("it has opened its folder", func() error {
		if s := c.status(away); s.Opening {
			return errors.New("it has not")
		} else if s.ShutOut[replaced.Name] <= old.Issued {
			shown = errors.New("it would take the old machine's vote")
		}
		return nil
	})
	knownbug.Expect(t, shown)
}

// Each command has checked the rules before either move is logged.
func TestTheSecondOfTwoMovesToOneHostIsRefusedAsItIsLogged(t *testing.T) {
	c := start(t, smallCluster)
	var refusal error
	for index := 0; index < 2 && refusal == nil; index++ {
		at := func(port int) string { return fmt.Sprint("127.0.0.2:", 1+3*index+port) }
		to := config.Residence{Since: uint64(time.Now().UnixNano()), Peer: at(0), Link: at(1), Admin: at(2)}
		if refusal = c.Admin.PlanMove(c.ctx(), c.Config.History(0), index, "127.0.0.1", to); index == 0 {
			c.must(refusal)
		}
	}
	var shown error
	if refusal == nil {
		shown = errors.New("both are logged, and the second will wait at its take-over")
	}
	knownbug.Expect(t, shown)
}
