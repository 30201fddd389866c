package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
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
	next.ready()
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
	c.must(earlier.Record([]config.Grant{{Name: "valve", Role: pki.RoleGateway, Issued: 1, Follow: []string{"commands/valve/"}}}))
	c.command([]string{"salvage", "2", "--out", second})
	c.must(os.RemoveAll(first))
	c.command([]string{"salvage", "2", "--out", filepath.Join(t.TempDir(), "third")}, "may NOT be held", first)
	c.must(c.Close())

	next := c.launchSuccessor(second)
	next.ready()
	next.must(next.valveLosesCommand())
}

func TestASalvagedGroupGetsTheNamesThatTheOthersHave(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.command(argv("status --wait --timeout 50s"))
	survivor := c.Group(1)[c.primaryOf(1).Index]
	backup := filepath.Join(t.TempDir(), "backup")
	c.must(survivor.Stop(), os.CopyFS(backup, os.DirFS(survivor.Data)), survivor.Start())
	c.ready()
	c.expectConsumed("--name billing m/")
	c.expectConsumed("--name shared --share 1/2 m/")
	c.must(local.Each(c.Group(1), (*local.Replica).Kill))
	c.command([]string{"salvage", survivor.Name, "--data", backup})

	var err error
	c.Config, err = config.LoadCluster(c.Dir)
	c.must(err, local.Each(c.Group(1), (*local.Replica).Start))
	c.Groups.Close()
	c.Groups, err = admin.OpenGroups(c.Config)
	c.must(err)
	c.must(c.Edges[0].Stop(), c.Edges[0].Start())
	c.ready()
	var names [2][]string
	for group := range names {
		positions, err := c.Groups[group].Consumers(c.ctx())
		c.must(err)
		for _, p := range positions {
			names[group] = append(names[group], strings.Join([]string{p.Name, p.Share, p.Prefix, p.Owner}, ","))
		}
	}
	if len(names[0]) != 3 || !slices.Equal(names[1], names[0]) {
		t.Errorf("the salvaged group has the positions %q, and the other %q", names[1], names[0])
	}
	c.expectConsumed("--name shared --share 0/2 m/")
}
