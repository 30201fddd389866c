package test

import (
	"errors"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

// rotateValve gives that gateway a new certificate, and has a folder revoke the old one.
func (c *cluster) rotateValve(revoker *cluster) {
	kept := filepath.Join(c.t.TempDir(), "kept.pem")
	c.command(append(argv("credential issue valve --role gateway --out"), kept))
	revoker.command(append(argv("credential revoke valve --keep"), kept))
}

func (c *cluster) awaitValveRevoked() {
	c.eventually("the log has the revocation again", func() error {
		if seen, err := c.Admin.InspectPrimary(c.ctx(), "valve"); err != nil || seen.RevokedBefore == 0 {
			return errors.Join(err, errors.New("it has none"))
		}
		return nil
	})
}

func TestAFolderFromBeforeARotationLeavesTheGatewayItsHold(t *testing.T) {
	for _, variant := range []string{"the copy has the hold", "the copy is older than the gateway", "the folder has revoked the old certificate"} {
		t.Run(variant, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
			far, restore := c.documentedBackup(), c.backUpAndConfirm()
			far.issueValve()
			old, revoker := far.documentedBackup(), far
			switch variant {
			case "the copy has the hold":
				restore = c.backUpAndConfirm()
			case "the folder has revoked the old certificate":
				revoker = old
			}
			far.rotateValve(revoker)
			restore()
			c.ready()
			c.awaitValveRevoked()
			old.finishRestore()
			c.must(c.valveLosesCommand())
		})
	}
}

func TestARevokedGatewaysHoldEndsAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far := c.documentedBackup()
	far.issueValve()
	restore := c.backUpAndConfirm()
	far.command(argv("credential revoke valve"))
	restore()
	c.ready()
	c.awaitValveRevoked()
	far.finishRestore()
	if c.valveLosesCommand() == nil {
		t.Error("its commands are still held")
	}
}

// The survivor's log is that of a restored cluster, so it has the revocation and lacks the newer certificate.
func TestASalvageFromAFolderBeforeARotationLeavesTheGatewayItsHold(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far, dir := c.documentedBackup(), filepath.Join(t.TempDir(), "successor")
	far.issueValve()
	old, restore := far.documentedBackup(), c.backUpAndConfirm()
	far.rotateValve(far)
	restore()
	c.ready()
	c.awaitValveRevoked()
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	old.command([]string{"salvage", "2", "--data", c.Replicas[2].Data, "--out", dir})
	c.must(c.Close())
	next := c.launchSuccessor(dir)
	next.finishRestore()
	next.must(next.valveLosesCommand())
}
