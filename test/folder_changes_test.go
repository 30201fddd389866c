package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/wire"
)

func TestCommandsSideBySideUndoNothingOfEachOther(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	operator := c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key")
	lines := []string{"move 1 --host 127.0.0.2", "move 2 --host 127.0.0.3"}
	for i := range 6 {
		lines = append(lines, fmt.Sprint("add-edge 127.0.1.", i+1))
	}
	c.must(local.Each(lines, func(line string) error {
		_, err := operator.tryCommand(argv(line)...)
		return err
	}))
	after, err := config.LoadCluster(operator.Dir)
	c.must(err)
	if len(after.Edges) != 7 || config.Host(after.Replicas[1].Peer) != "127.0.0.2" || config.Host(after.Replicas[2].Peer) != "127.0.0.3" {
		t.Errorf("cluster.toml has %v and %v", after.Replicas, after.Edges)
	}
}

func TestAGroupIsSalvagedFromTheBackupAndAgainFromABetterDisk(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	operator, group := c.documentedBackup(), c.Group(1)
	meter := c.gateway(inGroup("meter", 1)).register(1)
	meter.write(1, "older", wire.Applied)
	lagging := group[(c.primaryOf(1).Index+1)%3]
	c.command(argv("status --wait --timeout 50s"))
	c.must(lagging.Kill())
	meter.retry(2, "newer")
	best := group[c.primaryOf(1).Index]
	c.must(local.Each(group, (*local.Replica).Kill), local.Each(c.Group(0), (*local.Replica).Kill))

	first := commandJSON[salvage.Report](operator, "salvage", lagging.Name, "--data", lagging.Data)
	second := commandJSON[salvage.Report](operator, "salvage", best.Name, "--data", best.Data)
	if second.Last <= first.Last {
		t.Errorf("after %+v came %+v", first, second)
	}
	operator.commandFails([]string{"salvage", best.Name, "--data", c.Group(0)[best.Index%3].Data}, "another cluster")

	after, err := config.LoadCluster(operator.Dir)
	c.must(err)
	toml, err := os.ReadFile(filepath.Join(after.EdgeDir(0), config.NodeFile))
	c.must(err, mentions(string(toml), []string{after.Groups[1].String()}))
}

func TestAnInterruptedSalvageOfAGroupIsNotTakenForTheSurvivor(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	c.command(argv("status --wait --timeout 50s"))
	survivor := c.Group(1)[c.primaryOf(1).Index]
	c.must(local.Each(c.Group(1), (*local.Replica).Kill), local.Each(c.Group(0), (*local.Replica).Kill))
	// This is all that the command does before it reports.
	folder, err := config.LoadCluster(c.Dir)
	c.must(err)
	first, err := salvage.RunGroup(&folder, salvage.Survivor{Place: folder.Place(1, survivor.Index%3), Data: survivor.Data}, nil, false)
	c.must(err)

	original := filepath.Join(c.Dir, folders.ReplacedFolder, survivor.Name+"-unfinished", "data")
	c.commandFails([]string{"salvage", survivor.Name}, original)
	if second := commandJSON[salvage.Report](c, "salvage", survivor.Name, "--data", original); second.Through != first.Through {
		t.Errorf("after %+v came %+v", first, second)
	}
	if left, _ := filepath.Glob(filepath.Join(c.Dir, folders.ReplacedFolder, "*-unfinished")); len(left) > 0 {
		t.Errorf("the salvage left %v", left)
	}
}

func TestARefusedSalvageMovesNoData(t *testing.T) {
	c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
	group := c.Group(1)
	c.must(local.Each(group[:2], (*local.Replica).Kill))
	c.commandFails([]string{"salvage", group[0].Name}, "stop that replica first")
	if _, err := os.Stat(filepath.Join(c.Dir, folders.ReplacedFolder)); err == nil {
		t.Error("data was set aside")
	}
}

func TestWaitingForTheClusterOvertakesNoChangeOfLimits(t *testing.T) {
	c := startCalm(t, smallCluster)
	since := c.agree().Commit
	c.command(argv("status --wait --timeout 50s"))
	_, err := c.Admin.Commit(c.ctx(), admin.Change{Configure: &admin.Configure{Sessions: new(77)}, Since: since})
	c.must(err)
}

func TestEachReplacementGetsTheBudgetInUse(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 * config.MiB})
	operator, folder := c.copyFolder("*.*", "*/*.pem", "*/*.toml", "*/*.key"), c.Config
	folder.Dir, folder.DiskBudget = operator.Dir, config.GiB // as an earlier replacement leaves it
	c.must(folder.Save(), c.EachReplica((*local.Replica).Kill))
	for _, r := range c.Replicas[:2] {
		host, err := config.LoadReplica(r.Dir)
		host.DiskBudget = config.GiB
		c.must(err, host.Save(), r.Start())
		c.status(r)
	}
	operator.command(argv("replace 2"), fmt.Sprint("budget is ", config.GiB))
}

func TestAReplacementBeforeTheSwitchCanBeRolledBack(t *testing.T) {
	old := buildRelease(t, releases.Format7)
	c := old.start(t)
	_, backups := c.roles()
	dead := backups[0]
	c.must(dead.Kill())
	c.command([]string{"replace", dead.Name, "--host", "localhost"})
	c.must(dead.Start())
	c.status(dead)
	old.run(c, "status")
}
