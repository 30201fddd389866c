package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
)

func TestASalvageGoesOnPastADamagedLineOfTheRegister(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far, dir := c.documentedBackup(), filepath.Join(t.TempDir(), "successor")
	c.store("first", 1)
	c.agree()
	c.must(c.Replicas[2].Kill())
	c.command(argv("status --wait --except 2 --timeout 50s"))
	far.issueValve()
	c.must(c.EachReplica((*local.Replica).Kill))
	register := filepath.Join(far.Dir, "authority", "issued.txt")
	sound, err := os.ReadFile(register)
	c.must(err, os.WriteFile(register, append([]byte("gw\t{\"role\":\"gateway\",\"follow\":[\n"), sound...), 0o600))

	if report := commandJSON[salvage.Report](far, "salvage", "2", "--data", c.Replicas[2].Data, "--out", dir); !slices.Equal(report.Unheld, []string{"gw"}) {
		t.Errorf("the damaged lines are reported as %q", report.Unheld)
	}
	c.must(c.Close(), os.Remove(filepath.Join(dir, "authority", "issued.txt"))) // which replicas on their own machines cannot read
	next := c.launchSuccessor(dir)
	next.finishRestore()
	next.must(next.valveLosesCommand())
}

func TestASalvageOfTheFirstGroupDoesNotWarnOfHoldsThatItHasMade(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	far, survivor := c.documentedBackup(), c.Group(0)[c.primaryOf(0).Index]
	far.issueValve()
	c.must(local.Each(c.Group(0), (*local.Replica).Kill))
	args := far.folderArgs("salvage", survivor.Name, "--data", survivor.Data)
	if out, err := exec.CommandContext(c.ctx(), args[0], args[1:]...).CombinedOutput(); err != nil || strings.Contains(string(out), "could not be told") {
		t.Fatalf("salvage fails, or warns of the holds that it has made: %v\n%s", err, out)
	}
}

func TestASecondSalvageHoldsCommandsForGatewaysIssuedFromTheFirst(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	c.store("first", 1)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.command([]string{"salvage", "1", "--out", first})
	earlier, err := config.LoadCluster(first)
	c.must(err)
	c.must(registry.Of(earlier).Record([]registry.Grant{{Name: "valve", Role: pki.RoleGateway, Issued: 1, Follow: []string{"commands/valve/"}}}))
	c.command([]string{"salvage", "2", "--out", second})
	c.must(os.RemoveAll(first))
	c.command([]string{"salvage", "2", "--out", filepath.Join(t.TempDir(), "third")}, "may NOT be held", first)
	c.must(c.Close())

	next := c.launchSuccessor(second)
	next.finishRestore()
	next.must(next.valveLosesCommand())
}

func TestASecondSalvageKnowsWhatWasIssuedAndRevokedInTheFirst(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	_, thief := c.issueByCommand("thief --role gateway --all-topics")
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	c.command([]string{"salvage", "1", "--out", first})
	c.must(c.Edges[0].Kill())
	earlier, err := config.LoadCluster(first)
	c.must(err)
	revocation := []registry.Revocation{{Name: "thief", IssuedBefore: uint64(time.Now().UnixNano())}}
	c.must(registry.Of(earlier).RecordRevocations(registry.RevocationAsked, revocation), registry.Of(earlier).RecordRevocations(registry.RevocationApplied, revocation))
	c.must(registry.Of(earlier).Record([]registry.Grant{{Name: "newcomer", Role: pki.RoleGateway, Issued: 1}}))
	c.command([]string{"salvage", "2", "--out", second})
	c.must(c.Close())

	next := c.launchSuccessor(second)
	next.ready()
	next.expectRevoked("thief", thief, true)
	next.command(argv("credential list"), "newcomer")
}

func TestARestoreOfAnEarlierTimeHoldsCommandsForAGatewayThatOnlyTheBackupKnows(t *testing.T) {
	next := restoreFromBeforeTheValve(t, false)
	next.finishRestore()
	next.must(next.valveLosesCommand())
}

func TestARestoreOfAnEarlierTimeHoldsNothingForAGatewayThatWasRevokedLater(t *testing.T) {
	next := restoreFromBeforeTheValve(t, true)
	next.ready()
	next.command(argv("restore finish --timeout 50s"), "Gateways whose holds it lacked: 0.")
}

func restoreFromBeforeTheValve(t *testing.T, revoked bool) *cluster {
	c, store := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget, Dir: t.TempDir()}), t.TempDir()
	stale, dir := c.copyWithAuthority(), filepath.Join(t.TempDir(), "successor")
	end := c.background("backup", "--follow", "--to", store)
	c.awaitBackup(store)
	until := c.awaitBackup(store)
	c.issueValve()
	c.eventually("the primary has saved the register's end", func() error {
		saved, err := past.ReadNames(c.Replicas[c.primaryOf(0).Index].Dir)
		return errors.Join(err, mentions(fmt.Sprint(saved.Facts), []string{"valve"}))
	})
	if revoked {
		c.command(argv("credential revoke valve --timeout 50s"))
	}
	for range 2 { // the second takes a round that began after that
		c.awaitBackup(store)
	}
	c.must(end(syscall.SIGTERM), c.Close())
	stale.command([]string{"restore", "--from", store, "--until", until, "--out", dir})
	return c.launchSuccessor(dir)
}
