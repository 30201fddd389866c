package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

// salvaged makes a successor from replica index, and ends the old cluster.
func (c *cluster) salvaged(index string) (dir string, report salvage.Report) {
	dir = filepath.Join(c.t.TempDir(), "successor")
	report = commandJSON[salvage.Report](c, "salvage", index, "--out", dir)
	c.must(c.Close())
	return dir, report
}

// launchSuccessor waits for the old cluster's ports, which a process that
// another test is starting can hold for a moment.
func (c *cluster) launchSuccessor(dir string) *cluster {
	next := &cluster{t: c.t}
	options := local.Options{Binary: localtest.Binary(c.t), Dir: dir, OnCrash: func(crash local.Crash) { c.t.Error(crash) }}
	c.eventually("the successor is launched", func() (err error) {
		next.Cluster, err = local.Launch(options)
		return err
	})
	c.t.Cleanup(func() { next.must(next.Close()) })
	return next
}

func TestSalvageKeepsWhatSurvivedAndDisownsTheRest(t *testing.T) {
	c := start(t, local.Options{DiskBudget: 64 * config.MiB, Dir: t.TempDir()})
	survivor := c.Replicas[2]
	reader := c.consumer(client.ConsumerConfig{Name: "billing"})
	bulk := c.client("bulk", 1)
	for c.status(survivor).Log.Floor == 0 || c.status(survivor).Checkpoint == 0 {
		result, err := bulk.Publish(c.ctx(), "bulk", make([]byte, 256<<10))
		c.must(err, reader.Commit(c.ctx(), result.Commit))
	}
	g := c.gateway("meter").register(1)
	kept := g.write(1, "kept", wire.Applied)
	c.command(argv("credential revoke thief --allow-unknown"))
	before := c.agree()
	position, err := c.consumer(client.ConsumerConfig{Prefix: "meter"}).Next(c.ctx())
	c.must(err)

	c.commandFails([]string{"salvage", "2", "--out", t.TempDir()}, "the cluster is running")
	c.must(survivor.Kill())
	lost := g.write(2, "lost", wire.Applied)
	latecomer := c.gateway("latecomer").register(1)
	latecomer.write(1, "lost", wire.Applied)
	c.must(c.EachReplica((*local.Replica).Kill))
	oldOperator := c.issue("operator", pki.RoleAdmin)
	dir, report := c.salvaged("2")
	if report.Floor == 0 || wire.Commit(report.Through) < kept.Commit || wire.Commit(report.Through) >= lost.Commit {
		t.Fatalf("salvaged %+v, of a write kept at %d and one lost at %d", report, kept.Commit, lost.Commit)
	}

	next := c.launchSuccessor(dir)
	next.ready()
	if after := next.agree(); after.Sessions != 0 || after.Consumers != 1 || after.Revocations != 1 || wire.Commit(after.Log.Floor) > kept.Commit || after.Limits != before.Limits {
		t.Errorf("the successor is %+v", after)
	}
	// Neither a session that the survivor knew, nor one that it did not, is said not to have run.
	for _, old := range []*gateway{g, latecomer} {
		again := next.gatewayWith(old.credential, 0)
		again.session = old.session
		a := again.insist(again.writes(2, "lost"))
		if again.expectResult(a, wire.SessionEnded); a.Known {
			t.Errorf("%s was given the receipt %+v", old.credential.Name, a.Receipt)
		}
	}
	if reply := next.gatewayWith(g.credential, 1).register(1).write(1, "new", wire.Applied); reply.Commit <= wire.Commit(report.Resumes) {
		t.Errorf("commit number %d may have been used before", reply.Commit)
	}
	next.expectRecords("meter", "kept", "new")
	var retained int
	next.scan(client.ConsumerConfig{Prefix: "bulk"}, kept.Commit, func(b client.Batch) { retained += len(b.Records) })
	if retained < 32 {
		t.Errorf("only %d records from below the checkpoint are left", retained)
	}

	_, err = next.consumer(client.ConsumerConfig{After: position.Through, Cluster: position.Cluster}).Next(next.ctx())
	if !errors.Is(err, client.ErrOtherCluster) {
		t.Errorf("an old position gave %v", err)
	}
	if _, err := admin.NewClient(next.Config, oldOperator).ReplicaStatus(t.Context(), 0); err == nil {
		t.Error("the old cluster's operator was served")
	}
	next.must(next.EachReplica((*local.Replica).Kill), next.EachReplica((*local.Replica).Start))
	next.expectRecords("meter", "kept", "new")
}

func TestSalvageRefusesUselessFoldersAndNeverStartsBlank(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Dir: t.TempDir()})
	c.gateway("meter").register(1).write(1, "kept", wire.Applied)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill), c.Replicas[1].EmptyDisk())
	out := t.TempDir()
	for flags, why := range map[string]string{
		"1":                              "no usable checkpoint or log",
		"1 --data " + c.Replicas[0].Data: "replica 0",
		"0 --data " + out + "/absent":    "no such file",
	} {
		c.commandFails(argv(fmt.Sprint("salvage ", flags, " --out ", out)), why)
	}
	if left, err := os.ReadDir(out); err != nil || len(left) > 0 {
		t.Fatalf("the failed attempts left %v, %v", left, err)
	}

	dir, _ := c.salvaged("0")
	data := filepath.Join(dir, "replica-0", "data")
	c.must(os.Rename(data, data+"-astray"))
	next := c.launchSuccessor(dir)
	next.eventually("the successor refuses to start", func() error {
		if out, _ := next.tryCommand("status"); !strings.Contains(out, "will not start by itself") {
			return errors.New(out)
		}
		return nil
	})
	next.must(next.Replicas[0].Kill(), os.RemoveAll(data), os.Rename(data+"-astray", data), next.Replicas[0].Start())
	next.expectRecords("meter", "kept")
}
