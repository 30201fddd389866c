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
	"corvale.example/harrowgate/internal/lab/knownbug"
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
	next.ready()
	next.must(next.valveLosesCommand())
}

func TestARestoredClusterHoldsCommandsForGatewaysIssuedSince(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	restore := c.backUp()
	far := c.documentedBackup()
	far.issueValve()
	restore()
	c.ready()
	f := c.billedLoad()
	c.publish(f.gateway, "commands/valve/1", "open")
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	c.expectUnsure(true)
	far.command(argv("status"))
	c.expectUnsure(false)
	f.releaseMuch()
	c.expectConsumed("commands/valve/", "open")
}

func (c *cluster) expectUnsure(want bool) {
	c.t.Helper()
	overview := c.Admin.Status(c.ctx())
	if overview.Primary == nil || overview.Replicas[*overview.Primary].UnsureOfHolds() != want {
		c.t.Fatalf("that the primary is unsure of its holds should be %t: %+v", want, overview)
	}
}

func TestStatusLetsARestoredClusterWithoutFollowersReleaseForGood(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.backUp()()
	c.ready()
	c.store("r", 1)
	c.expectUnsure(true)
	c.command(argv("status"))
	c.agree()
	primary, _ := c.roles()
	c.must(primary.Stop(), primary.Start())
	c.ready()
	f := c.billedLoad()
	c.expectUnsure(false)
	f.releaseMuch()
}

func TestStatusFreesARestoredClusterThatHasFilledItsLog(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.backUp()()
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
	c.expectUnsure(true)
	c.command(argv("status"))
	f.releaseMuch()
}

// The files beside the data are put back too, so only the edge knows that this was no power cut.
func TestAnEdgeThatSawTheLostHistoryHasARolledBackClusterHoldCommands(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	restore, far := c.backUpMachines(), c.documentedBackup()
	far.issueValve()
	c.store("lost", 3)
	restore()
	c.ready()
	f := c.billedLoad()
	c.publish(f.gateway, "commands/valve/1", "open")
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	c.expectUnsure(true)
	far.command(argv("status"))

	// Neither a new primary nor a real power cut brings the doubt back.
	primary, _ := c.roles()
	c.must(primary.Stop(), primary.Start())
	c.ready()
	c.store("kept", 3)
	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	f.releaseMuch()
	c.expectUnsure(false)
	c.expectConsumed("commands/valve/", "open")
}

// backUpEverything is backUpMachines for a restore that no edge outlasts.
func (c *cluster) backUpEverything() (restore func()) {
	restoreReplicas := c.backUpMachines()
	return func() {
		c.must(local.Each(c.Edges, (*local.Node).Kill))
		restoreReplicas()
		c.must(local.Each(c.Edges, (*local.Node).Start))
	}
}

// This bug is open: see journal/bugs/lost-holds-return-late.md.
func TestARolledBackClusterHoldsCommandsForGatewaysIssuedSince(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	restore := c.backUpEverything()
	c.documentedBackup().issueValve()
	restore()
	c.ready()
	knownbug.Expect(t, c.valveLosesCommand())
}

// The replicas commit the revocation again by themselves, and nothing tells them of the newer certificate.
func TestARevocationThatOutlastsARestoreLeavesARotatedGatewayItsHold(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far := c.documentedBackup()
	far.issueValve()
	restore := c.backUpEverything()
	far.rotateValve(far)
	restore()
	c.ready()
	c.awaitValveRevoked()
	c.must(c.valveLosesCommand())
}
