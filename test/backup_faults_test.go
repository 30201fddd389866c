package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestABackupOutlastsALateRequestAndAStoreThatIsDownAtItsStart(t *testing.T) {
	c, server := startCalm(t, local.Options{Replicas: 3, Edges: 1}), s3test.New(t)
	to, stored, held := server.URL("grid"), c.store("first", 3), make(chan *http.Request, 1)
	var holding atomic.Bool
	server.Intercept(func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/catalogs/") && r.ContentLength > 0 && !holding.Swap(true)
	}, func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		held <- late
		panic(http.ErrAbortHandler)
	})
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	server.ServeHTTP(httptest.NewRecorder(), <-held)
	c.expectConsumed("t --from "+to, stored...)

	server.Intercept(func(*http.Request) bool { return true }, s3test.ShortBody)
	end := c.background("backup", "--follow", "--to", to)
	c.awaitStatus("is failing")
	server.Mend()
	later := c.store("later", 3)
	c.awaitBackup(to)
	c.must(end(syscall.SIGTERM))
	c.restoreFrom(to).expectSorted("t", stored, later)
}

func TestABackupOutlastsItsFolderBeingAwayAndMendsItself(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1}), filepath.Join(t.TempDir(), "grid")
	c.background("backup", "--follow", "--to", to)
	first := c.store("first", 3)
	c.awaitBackup(to)
	c.must(os.Rename(to, to+".away"))
	meanwhile := c.store("meanwhile", 3)
	c.awaitStatus("is failing")
	c.must(os.RemoveAll(to), os.Rename(to+".away", to))
	c.awaitBackup(to)

	pieces, err := filepath.Glob(filepath.Join(to, "log/*/*/*"))
	c.must(err, os.Truncate(pieces[0], 30))
	c.eventually("the damaged backup has a time to restore again", func() error {
		if v, _ := c.verifyBackup(to); len(v.Faults) != 1 || len(v.Times) == 0 {
			return fmt.Errorf("verify says %+v", v)
		}
		return nil
	})
	c.restoreFrom(to).expectSorted("t", first, meanwhile)
}

func TestAFirstBackupOfSeveralTrimmedGroupsHasATimeToRestore(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2, DiskBudget: 32 * config.MiB}), t.TempDir()
	c.command(argv("retention --max-size 2MiB"))
	for group := range 2 {
		bulk := c.client(fmt.Sprint("bulk@group-", group), 1)
		c.eventually("the group has deleted its first entries", func() error {
			for range 25 {
				c.publish(bulk, "bulk", strings.Repeat("x", 200_000))
			}
			for index, r := range c.Group(group) {
				if s, err := c.Groups[group].ReplicaStatus(c.ctx(), index); s.Checkpoint == 0 || s.Log.Floor == 0 {
					return errors.Join(err, fmt.Errorf("%s has not", r.Name))
				}
			}
			return nil
		})
	}
	c.command([]string{"backup", "--to", to, "--timeout", "50s"}, "it can restore the times from")
	_, err := c.verifyBackup(to)
	c.must(err)
}

func TestTheClusterKeepsLogForAFollowingBackupWhileItHasRoom(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 128 * config.MiB}), t.TempDir()
	end := c.background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	c.must(end(syscall.SIGTERM))
	reader, bulk := c.consumer(client.ConsumerConfig{Name: "bulk", Prefix: "bulk"}), c.client("bulk", 1)
	for range 220 { // more than the quarter of the budget that is otherwise kept
		result, err := bulk.Publish(c.ctx(), "bulk", make([]byte, 256<<10))
		c.must(err, reader.Commit(c.ctx(), result.Commit))
	}
	if primary, _ := c.roles(); c.status(primary).Log.Floor != 0 {
		t.Error("the cluster has released log that the backup lacks")
	}
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	if v, err := c.verifyBackup(to); err != nil || len(v.Times) != 1 {
		t.Errorf("the backup has %v, %v", v.Times, err)
	}
}

func TestABackupFindsAResizedClusterAgainWithoutItsEdges(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	c.anotherOperator("backup-host").background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	old := c.Replicas
	c.resize("resize 5")
	c.awaitBackup(to)
	c.awaitRetired(old...)
	c.must(local.Each(old, (*local.Replica).Kill))
	c.must(c.Edges[0].Kill(), c.EachReplica((*local.Replica).Kill))
	time.Sleep(admin.DefaultTimeout + 2*time.Second) // the outage, which one of the backup's rounds must meet
	c.must(c.EachReplica((*local.Replica).Start))
	c.awaitBackup(to)
}

func TestAReplayGoesOnFromADamagedCopyToTheNewOne(t *testing.T) {
	c, to := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget}), t.TempDir()
	load, backUp := c.billedLoad(), argv("backup --timeout 50s --to "+to)
	for range 6 { // until the cluster has released the first entries
		load.write(2*config.MiB, "stray/1")
		c.command(backUp)
	}
	load.write(config.MiB/4, "stray/1")
	c.command(backUp)
	pieces, err := filepath.Glob(filepath.Join(to, "log/*/*/*"))
	c.must(err, os.Remove(pieces[len(pieces)-1]))
	c.command(backUp)
	if got := strings.Fields(c.command(argv("consume stray/ --from " + to))); !slices.Equal(got, load.unread["stray/1"]) {
		t.Errorf("it replays %q, want %q", got, load.unread["stray/1"])
	}
}

func TestANewPrimaryOfASplitsChildKnowsThatTheBackupRuns(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	end := c.anotherOperator("backup-host").background("backup", "--follow", "--to", to)
	c.awaitBackup(to)
	c.resize("split 0")
	c.agree()
	for range 3 { // each takes a further round
		c.awaitBackup(to)
	}
	c.must(end(syscall.SIGTERM)) // as between two rounds
	old, err := c.Groups[1].Primary(c.ctx())
	c.must(err, c.Group(1)[old.Index].Kill())
	if primary, err := c.Groups[1].Primary(c.ctx()); err != nil || len(primary.Backups) != 1 || primary.Backups[0].CaughtUp.IsZero() {
		t.Errorf("it has heard %+v: %v", primary.Backups, err)
	}
}

// The others could have replaced it, and committed more than it would report.
func TestAPrimaryThatNoQuorumHearsGivesABackupNoAnswer(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	credential, err := c.Config.Admin()
	c.must(err)
	asker := &http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleReplica)}}
	defer asker.CloseIdleConnections()
	pulse := func(r *local.Replica) error {
		response, err := asker.Post("https://"+c.Config.Replicas[r.Index].Admin+"/v1/backup", "application/json", strings.NewReader("{}"))
		c.must(err)
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return errors.New(string(body))
		}
		return nil
	}
	var primary *local.Replica
	var others []*local.Replica
	c.eventually("the primary answers", func() error { primary, others = c.roles(); return pulse(primary) })
	c.must(local.Each(others, (*local.Replica).Pause))
	if pulse(primary) == nil {
		t.Error("it has said how far the log is committed")
	}
}

func TestABackupFromAnotherFolderFollowsASalvagedGroup(t *testing.T) {
	for name, way := range map[string]struct{ groups, salvaged int }{"root": {2, 1}, "parent of a split": {1, 0}, "child of a split": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			c, to := start(t, local.Options{Replicas: 3, Edges: 1, Groups: way.groups}), t.TempDir()
			host := c.anotherOperator("backup-host")
			end := host.background("backup", "--follow", "--to", to)
			if c.awaitBackup(to); way.groups == 1 {
				c.splitFirstGroup()
			}
			for range 2 {
				c.command(argv("status --wait --timeout 50s"))
				c.goBack(way.salvaged)
				c.command(argv("status --wait --timeout 50s"))
				host.finishRestore()
			}
			c.awaitBackup(to)
			c.must(end(syscall.SIGTERM))
			host.command([]string{"backup", "--to", to, "--timeout", "50s"})
		})
	}
}

func TestAFollowingBackupGivesARolledBackClusterItsRevocations(t *testing.T) {
	if err := rollBackARevocation(t, false, false, false); err != nil {
		t.Fatal(err)
	}
}

func TestARestartedBackupGivesARolledBackClusterItsRevocations(t *testing.T) {
	for name, encrypted := range map[string]bool{"plain": false, "encrypted": true} {
		t.Run(name, func(t *testing.T) {
			if err := rollBackARevocation(t, true, encrypted, false); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestAnEncryptedBackupThatRestartsAsAnotherOperatorGivesRevocationsBack(t *testing.T) {
	if err := rollBackARevocation(t, true, true, true); err != nil {
		t.Fatal(err)
	}
}

// rollBackARevocation returns an error if the revoked gateway can write afterwards.
func rollBackARevocation(t *testing.T, backupRestarts, encrypted, asAnother bool) error {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	thief := c.issue("thief", pki.RoleGateway)
	follow, from := []string{"backup", "--follow", "--to", to}, []string{to}
	if encrypted {
		key := filepath.Join(t.TempDir(), "key")
		public, err := c.withoutFolder("backup", "keygen", key)
		c.must(err)
		follow, from = append(follow, "--encrypt-to", strings.TrimSpace(public)), []string{to, "--key", key}
	}
	restarter := c
	if asAnother {
		restarter = c.anotherOperator("day")
	}
	end := c.background(follow...)
	c.awaitBackup(from...)
	putBack := c.backUpMachines()
	c.anotherOperator("night").command(argv("credential revoke --allow-unknown thief --timeout 50s"))
	for range 2 { // the second takes a round that began after the revocation
		c.awaitBackup(from...)
	}
	c.must(c.Edges[0].Kill())
	if backupRestarts {
		c.must(end(syscall.SIGTERM))
	}
	putBack()
	lists, err := filepath.Glob(filepath.Join(c.Dir, "*", "revoked.bin"))
	for _, file := range lists {
		c.must(os.Remove(file))
	}
	c.must(err, c.EachReplica((*local.Replica).Start))
	if backupRestarts {
		restarter.background(follow...)
	}
	c.expectStopped("a backup or an edge has seen commit")
	c.command(argv("start --disks-are-current --timeout 50s"))
	c.awaitBackup(from...)
	c.agree()
	c.must(c.Edges[0].Start())
	c.ready()
	return c.writesThoughRevoked(thief)
}

// splitFirstGroup also tells c of the new group, so that either can be salvaged.
func (c *cluster) splitFirstGroup() {
	child := c.planResize("split 0")
	c.must(local.Each(child, (*local.Replica).Start))
	c.finishResize()
	c.Replicas = append(c.Replicas, child...)
	planned, err := config.LoadCluster(c.Dir)
	c.must(err)
	c.Config = planned.AfterSplitting()
}
