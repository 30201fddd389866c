package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
)

func without(absent ...*local.Replica) []string {
	args := []string{"start"}
	for _, r := range absent {
		args = append(args, "--without", strconv.Itoa(r.Index))
	}
	return args
}

// awaitColdStart waits until each of the replicas waits only for the rest.
func (c *cluster) awaitColdStart(replicas []*local.Replica) {
	c.t.Helper()
	for _, r := range replicas {
		c.eventually(r.Name+" waits for the absent", func() error {
			if s := c.status(r); len(s.WaitingFor) != len(c.Replicas)-len(replicas) {
				return fmt.Errorf("it waits for %v", s.WaitingFor)
			}
			return nil
		})
	}
}

func TestOperatorStartsAClusterWithoutTwoReplicas(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(1)
	original := g.write(1, "before", wire.Applied)
	primary, backups := c.roles()
	absent, present := []*local.Replica{primary, backups[0]}, backups[1:]
	c.commandFails(without(primary), "the cluster is running")
	c.must(c.EachReplica((*local.Replica).Kill), local.Each(present, (*local.Replica).Start))
	c.awaitColdStart(present)
	out, _ := c.tryCommand("status")
	c.must(mentions(out, []string{"harrowgate start --without"}))
	c.commandFails(without(primary), "does not answer either")
	c.commandFails(without(primary, backups[0], backups[1]), "is running")

	c.command(without(absent...), "Started without", "none of the running replicas was put back")
	g.expectSameReply(g.retry(1, "before"), original)
	g.retry(2, "after")
	c.must(local.Each(absent, (*local.Replica).Start))
	c.expectRecords("meter", "before", "after")
}

func TestStartWaitsForReplicasThatHaveYetToHearEachOther(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	c.must(c.EachReplica((*local.Replica).Kill))
	heal, err := c.Sever(0, 1)
	c.must(err, local.Each(c.Replicas[:4], (*local.Replica).Start))
	c.eventually("status offers to start without the fifth, and one of the two that cannot vote together", func() error {
		out, _ := c.tryCommand("status")
		return mentions(out, []string{"start --without ", ",4 --help"})
	})
	end := c.background(argv("start --without 4 --timeout 60s")...)
	c.eventually("the severed replicas have been asked, and the next one too", func() error {
		return mentions(c.Replicas[2].LogTail(), []string{"operator gave leave"})
	})
	c.must(heal(), end(0))
}

func TestStartWithoutAReplicaIsRefusedIfAnEdgeHasSeenMore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	g := c.gateway("meter").register(1)
	c.agree()
	holder, backups := c.roles()
	old := []local.DiskCopy{c.copyDisk(backups[0]), c.copyDisk(backups[1])}
	g.write(1, "precious", wire.Applied)
	c.agree()
	time.Sleep(100 * time.Millisecond) // several of the replicas' announcements to the edges
	c.must(c.EachReplica((*local.Replica).Kill), backups[0].RestoreDisk(old[0]), backups[1].RestoreDisk(old[1]))
	c.must(local.Each(backups, (*local.Replica).Start))
	c.awaitColdStart(backups)
	c.commandFails(without(holder), "has seen commit", "would be lost")
	c.expectNoPrimary()
	c.must(holder.Start())
	c.command(argv("start --disks-are-current --timeout 50s")) // the newest of them is
	c.expectRecords("meter", "precious")
}

func TestSecondCopyOfAReplicaIsShutOutAndNamed(t *testing.T) {
	c := start(t, local.Options{})
	g := c.gateway("meter").register(1)
	c.agree()
	primary, _ := c.roles()
	view := c.status(primary).View

	dir := filepath.Join(t.TempDir(), "copy")
	c.must(os.CopyFS(dir, os.DirFS(primary.Dir)))
	folder, err := config.LoadReplica(dir)
	c.must(err)
	folder.Listen.Metrics = ""
	for _, address := range []*string{&folder.Listen.Peer, &folder.Listen.Link, &folder.Listen.Admin} {
		*address = strings.Replace(*address, "127.0.0.1", "127.0.0.9", 1)
	}
	c.must(folder.Save())
	logPath := filepath.Join(dir, "log.txt")
	log, err := os.Create(logPath)
	c.must(err)
	second := exec.CommandContext(t.Context(), localtest.Binary(t), "replica", "--dir", dir)
	second.Stderr = log
	c.must(second.Start(), log.Close())
	t.Cleanup(func() { _ = second.Wait() })

	c.awaitStatus("a second copy of " + primary.Name)
	c.eventually("the copy says what it is", func() error {
		text, err := os.ReadFile(logPath)
		return errors.Join(err, mentions(string(text), []string{"another process answers at this replica's address"}))
	})
	request := uint64(0)
	c.throughout(time.Second, func() error {
		request++
		g.retry(request, "reading")
		return nil
	})
	// A stall of the machine may bring an election. The copy used to bring one after another.
	if now := c.agree(); now.View > view+uint64(len(c.Replicas)) {
		t.Errorf("the view went from %d to %d", view, now.View)
	}
}

func TestReplicaAnswersAndLogsWhileItChecksItsLog(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Faults: true})
	_, backups := c.roles()
	r := backups[0]
	c.must(r.Kill(), r.StallDisk(true), r.Start())
	probe := func(path string, want int) error {
		response, err := http.Get("http://" + c.Config.Replicas[r.Index].Metrics + path) //nolint:noctx // the server bounds it
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); response.StatusCode != want {
			return fmt.Errorf("%s answered %s: %s", path, response.Status, text)
		}
		return nil
	}
	c.eventually("the replica is healthy and not ready", func() error {
		return errors.Join(probe("/healthz", http.StatusOK), probe("/readyz", http.StatusServiceUnavailable), probe("/metrics", http.StatusOK))
	})
	if s := c.status(r); s.Status != admin.Recovering {
		t.Errorf("its status is %s", s.Status)
	}
	c.awaitStatus("checking its log")
	c.eventually("it logs its progress", func() error { return mentions(r.LogTail(), []string{"still checking the log"}) })
	c.must(r.StallDisk(false))
	c.ready()
}
