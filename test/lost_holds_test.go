package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

// issueValve issues a gateway that follows commands/valve/.
func (c *cluster) issueValve() {
	c.command(append(argv("credential issue valve --role gateway --topics reports/ --follow commands/valve/ --out"), filepath.Join(c.t.TempDir(), "valve.pem")))
}

// valveLosesCommand sends that gateway a command, which an auditor reads, and reports whether it is then released.
func (c *cluster) valveLosesCommand() error {
	f := c.billedLoad()
	c.publish(f.gateway, "commands/valve/1", "open")
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	f.releaseMuch()
	c.publish(f.gateway, "commands/valve/1", "close")
	if got, _ := c.readUntil(c.consumer(client.ConsumerConfig{Prefix: "commands/valve/"}), "close"); !slices.Contains(got, "open") {
		return fmt.Errorf("of the commands open and close, the gateway gets %q", got)
	}
	return nil
}

func TestASalvageMakesTheHoldsThatItsDiskLacks(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far, dir := c.documentedBackup(), filepath.Join(t.TempDir(), "successor")
	c.store("first", 1)
	c.expectConsumed("--name n t", "first0")
	c.agree()
	c.must(c.Replicas[2].Kill())
	c.command(argv("status --wait --except 2 --timeout 50s"))
	far.issueValve()
	c.must(c.EachReplica((*local.Replica).Kill))
	args := far.folderArgs("salvage", "2", "--data", c.Replicas[2].Data, "--out", dir)
	if out, err := exec.CommandContext(c.ctx(), args[0], args[1:]...).CombinedOutput(); err != nil || strings.Contains(string(out), "could not be told") {
		t.Fatalf("salvage fails, or warns of the holds that it has made: %v\n%s", err, out)
	}
	c.must(c.Close(), os.Remove(filepath.Join(dir, "authority", "issued.txt"))) // which replicas on their own machines cannot read
	next := c.launchSuccessor(dir)
	next.finishRestore()
	next.must(next.valveLosesCommand())
}

// The folder that salvages knows nothing of the gateway, and the replicas cannot read the one that finishes.
func TestARestoredClusterHoldsCommandsForGatewaysIssuedSince(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	putBack := c.backUpMachines()
	far := c.documentedBackup()
	far.issueValve()
	putBack()
	c.goBack(0)
	c.ready()
	f := c.billedLoad()
	c.publish(f.gateway, "commands/valve/1", "open")
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))

	successor := c.documentedBackup()
	register, err := os.ReadFile(filepath.Join(far.Dir, "authority", "issued.txt"))
	c.must(err, os.WriteFile(filepath.Join(successor.Dir, "authority", "issued.txt"), register, 0o600))
	successor.command(argv("status --wait --timeout 50s"), "restore finish")
	c.must(c.checkUnfinished(0, true))
	successor.command(argv("restore finish --without-names"), "holds it lacked: 1", `"valve"`, "is finished")
	f.releaseMuch()
	c.expectConsumed("commands/valve/", "open")
}

func TestAFinishedRestoreStaysFinished(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.backUp()()
	c.command(argv("status --wait --timeout 50s"))
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	c.must(c.checkUnfinished(0, false))
	c.command(argv("restore finish"), "No restore is unfinished")
	c.billedLoad().releaseMuch()
}

func TestFinishFreesARestoredClusterThatHasFilledItsLog(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.agree()
	c.goBack(0)
	c.ready()
	f, filler := c.billedLoad(), c.client("filler", 16)
	c.eventually("the log is full", func() error {
		ctx, cancel := context.WithTimeout(c.ctx(), time.Second)
		defer cancel()
		for range 64 {
			payload := make([]byte, 16<<10)
			_, _ = f.random.Read(payload)
			_ = filler.PublishAsync(ctx, client.Write{Topic: "busy/0", Payload: payload}, nil) // it may have to wait
		}
		_, through, _, err := payloadsToEnd(c.ctx(), f.billing)
		c.must(err, f.billing.Commit(c.ctx(), through))
		if primary, err := c.Admin.Primary(c.ctx()); err != nil || !primary.Log.Full {
			return errors.Join(err, errors.New("it has room"))
		}
		return nil
	})
	filler.Kill()
	c.finishRestore()
	f.releaseMuch()
}

// The replicas commit the revocation again by themselves, and nothing tells them of the newer certificate.
func TestARevocationThatOutlastsARestoreLeavesARotatedGatewayItsHold(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far := c.documentedBackup()
	far.issueValve()
	restore := c.backUpAndConfirm()
	far.rotateValve(far)
	restore()
	c.ready()
	c.awaitValveRevoked()
	c.must(c.valveLosesCommand())
}
