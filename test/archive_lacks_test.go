package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/s3test"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// hidePiece takes the object with an archived record out of the store. It returns its name, and what puts it back.
func (a *archiving) hidePiece(commit wire.Commit) (name string, putBack func()) {
	return hidePiecesOf(a.cluster, a.to, a.blockOf(commit).First)
}

// oldReading is in the archive after outgrowDisks. The first few dozen may be kept in later entries.
const oldReading = 100

// blockOf returns that of the archive which has a commit number.
func (a *archiving) blockOf(commit wire.Commit) volume.Row {
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	v := list.Proved()[slices.IndexFunc(list.Proved(), func(v archived.Volume) bool { return v.Commit >= commit })]
	store, err := bucket.Open(a.to)
	a.must(err)
	r, err := volume.Open(volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return store.GetRange(a.ctx(), name, offset, length)
	}), &v.Label)
	a.must(err)
	rows, err := r.RowsAt(commit)
	a.must(err)
	return rows[0]
}

// hidePiecesOf is hidePiece for the objects of any store that have one entry.
func hidePiecesOf(c *cluster, store string, lost vsr.Op) (name string, putBack func()) {
	return hidePiecesBetween(c, store, lost, lost)
}

// hidePiecesBetween is for those that have any of some entries.
func hidePiecesBetween(c *cluster, store string, first, last vsr.Op) (name string, putBack func()) {
	files, err := filepath.Glob(filepath.Join(store, "*/*/*/*"))
	c.must(err)
	hidden, names := c.t.TempDir(), []string{}
	for _, file := range files {
		name, _ := filepath.Rel(store, file)
		if p, _ := catalog.ParsePiece(name); (p.Prefix == catalog.LogPrefix || p.Prefix == catalog.CopyPrefix) && p.First <= last && first <= p.Last {
			c.must(os.Rename(file, filepath.Join(hidden, filepath.Base(name))))
			names = append(names, name)
		}
	}
	return names[0], func() {
		for _, name := range names {
			c.must(os.Rename(filepath.Join(hidden, filepath.Base(name)), filepath.Join(store, name)))
		}
	}
}

// awaitPruning writes on until the backup's chain no longer has the first half of the archive.
func (a *archiving) awaitPruning() {
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	a.eventually("the chain has passed the older volumes", func() error {
		a.write(archiveMeters / 4)
		if all := a.catalogOf(a.to); all.Chains[0].First <= list.Proved()[len(list.Proved())/2].Last {
			return fmt.Errorf("it begins at entry %d", all.Chains[0].First)
		}
		return nil
	})
}

func (c *cluster) catalogOf(url string) *catalog.Catalog {
	store, err := bucket.Open(url)
	c.must(err)
	all, err := (&backup.Archive{Store: store}).Catalog(c.ctx())
	c.must(err)
	return all
}

func (c *cluster) holdsIn(url string) []string {
	holds, err := filepath.Glob(filepath.Join(url, catalog.HoldPrefix, "*"))
	c.must(err)
	return holds
}

func TestNoCommandCallsABackupGoodThatLacksAnArchivedObject(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	west := a.warmStandby(a.to)
	a.outgrowDisks()
	a.awaitPruning()
	standbySays := func(words string) {
		west.eventually("standby status says "+words, func() error {
			said, err := west.tryCommand("standby", "status")
			if (err == nil) != (words == "ready") || strings.Count(said, words) < len(west.Replicas) {
				return errors.Join(err, errors.New(said))
			}
			return nil
		})
	}
	standbySays("ready")
	old := a.commitsOfReadings()[oldReading]
	_, putBack := a.hidePiece(old)
	standbySays("LACKS archived records")
	putBack()
	standbySays("ready")

	west.awaitStandby(a.awaitBackup(a.to))
	a.must(a.endBackup(syscall.SIGTERM))
	lost, _ := a.hidePiece(old)
	a.commandFails([]string{"backup", "--to", a.to, "--timeout", "50s"}, "the archive lacks")
	if v, err := a.verifyBackup(a.to); err == nil || len(v.Times) > 0 {
		t.Errorf("verify lists %v: %v", v.Times, err)
	}
	far, out := a.elsewhere(), filepath.Join(t.TempDir(), "restored")
	restore := []string{"restore", "--from", a.to, "--out", out}
	far.commandFails(restore, "--without-missing-records")
	if _, err := os.Stat(out); err == nil || len(a.holdsIn(a.to)) > 0 {
		t.Errorf("a restore that was refused has left its folder, or the holds %q", a.holdsIn(a.to))
	}
	if said := far.command(append(restore, "--without-missing-records")); !strings.Contains(said, "LACKS") || len(a.holdsIn(a.to)) != 1 {
		t.Errorf("without %s it leaves the holds %q, and says: %s", lost, a.holdsIn(a.to), said)
	}
	standbySays("LACKS archived records")
	line := west.folderArgs("promote", "--rehearsal")
	said, err := exec.CommandContext(a.ctx(), line[0], line[1:]...).CombinedOutput()
	if before, _, _ := strings.Cut(string(said), "Promoted cluster"); err != nil || !strings.Contains(before, "LACKS archived records") {
		t.Errorf("promote ends with %v: %s", err, said)
	}
}

func TestARestoreThatIsKilledOnceItsFolderIsCompleteHasLeftItsHold(t *testing.T) {
	needStrace(t)
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.awaitBackup(a.to)
	a.must(a.endBackup(syscall.SIGTERM))
	far, out := a.elsewhere(), filepath.Join(t.TempDir(), "restored")
	far.runUntil(func(string) bool { _, err := config.LoadCluster(out); return err == nil }, "restore", "--from", a.to, "--out", out)
	next, err := config.LoadCluster(out)
	a.must(err)
	if !slices.ContainsFunc(a.holdsIn(a.to), func(name string) bool { return strings.Contains(name, next.ID.String()) }) {
		t.Errorf("cluster %v is complete, and the store has the holds %q", next.ID, a.holdsIn(a.to))
	}
}

func TestARestoreHoldsTheArchiveBeforeItReadsAState(t *testing.T) {
	var server *s3test.Server
	a := startArchiving(t, func() string { server = s3test.New(t); return server.URL("grid") })
	a.outgrowDisks()
	a.awaitBackup(a.to)
	a.must(a.endBackup(syscall.SIGTERM))
	var held, readHeld atomic.Bool
	server.Intercept(func(r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/"+catalog.HoldPrefix) {
			held.Store(true)
		} else if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/"+catalog.StatePrefix) {
			readHeld.Store(held.Load())
		}
		return false
	}, nil)
	if a.command([]string{"restore", "--from", a.to, "--out", filepath.Join(t.TempDir(), "restored")}); !readHeld.Load() {
		t.Error("it read the state without a hold")
	}
}

func TestAHoldThatASalvageCouldNotStoreIsInsistedOn(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	away := filepath.Join(t.TempDir(), "away")
	a.must(a.endBackup(syscall.SIGTERM), os.Rename(a.to, away))
	next := a.standby() // by a salvage
	next.finishRestore()
	next.awaitStatus("NO HOLD")
	a.must(os.Rename(away, a.to))
	next.finishRestore()
	if status := next.command(argv("status")); strings.Contains(status, "NO HOLD") || len(a.holdsIn(a.to)) != 1 {
		t.Errorf("the store has the holds %q, and status says: %s", a.holdsIn(a.to), status)
	}
}

// Amazon's S3 denies a missing object to keys that may not list the bucket.
func TestReadersGetNoCursorPastADeniedOne(t *testing.T) {
	var server *s3test.Server
	a := startArchiving(t, func() string { server = s3test.New(t); return server.URL("grid") })
	a.outgrowDisks()
	commits := a.commitsOfReadings()
	block := a.blockOf(commits[oldReading])
	store, err := bucket.Open(a.to)
	a.must(err, store.Delete(a.ctx(), block.Name))
	var denies atomic.Bool
	denies.Store(true)
	server.Intercept(func(r *http.Request) bool {
		return denies.Load() && r.Header.Get("Range") != "" && strings.HasSuffix(r.URL.Path, block.Name)
	}, s3test.Refusal(http.StatusForbidden, "AccessDenied"))
	a.emptyCaches()
	if printed, err := a.tryCommand(argv("consume meters/ --timeout 50s")...); err == nil || !strings.Contains(err.Error(), "denied or missing") || strings.Contains(err.Error(), "cursor") {
		t.Fatalf("the reader gets %d readings of %d, and is not stopped as it should be: %.500s", strings.Count(printed, "\n"), len(commits), fmt.Sprint(err)[max(0, len(fmt.Sprint(err))-500):])
	}
	a.commandFails([]string{"archive", "give-up", "--force", "--from", a.to}, "denied or missing") // the operator is denied too
	denies.Store(false)
	a.expectReadingsOf("meters/", a.outside(a.giveUp(a.to), commits))
}

func TestStatusWarnsOfABackupThatCannotPrune(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	c.must(os.Mkdir(filepath.Join(to, "holds"), 0o700), os.WriteFile(filepath.Join(to, "holds", "other-000"), []byte("?"), 0o600))
	c.background("backup", "--follow", "--keep", "1s", "--to", to)
	c.awaitStatus("is failing", "deleting old objects")
}

func TestTheNewestRecordOfATopicIsReportedAsDamagedIfItsObjectIsLost(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	commit := a.publish(a.gateways[0], "silent/1", "reading").Commit
	a.outgrowDisks()
	a.must(a.endBackup(syscall.SIGTERM))
	a.hidePiece(wire.Commit(commit))
	a.emptyCaches()
	a.commandFails(argv("consume silent/ --last --timeout 50s"), "is missing")
}

func TestABackupThatStandsByTakesOverOnlyWhileTheClusterHasAPrimary(t *testing.T) {
	c, to := start(t, local.Options{Replicas: 3, Edges: 1}), t.TempDir()
	c.command([]string{"backup", "--to", to, "--timeout", "50s"})
	store, err := bucket.Open(to)
	c.must(err, local.Each(c.Replicas, (*local.Replica).Kill))
	ctx, end := context.WithCancel(c.ctx())
	var down atomic.Bool
	down.Store(true)
	job := backup.Job{Cluster: c.Config, Store: store, Follow: true, Tell: func(notice string) {
		if strings.Contains(notice, "takes over") {
			if end(); down.Load() {
				t.Error("it takes over while the cluster is down")
			}
		}
	}}
	ended := make(chan error)
	go func() { ended <- job.StandBy(ctx, 100*time.Millisecond) }()
	time.Sleep(time.Second) // ten times its patience
	down.Store(false)
	c.must(local.Each(c.Replicas, (*local.Replica).Start))
	if <-ended; !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("it has not taken over once the cluster was back")
	}
}

func TestASecondPromotionLeavesTheArchiveWhereItHasMoved(t *testing.T) {
	a, followed, own := startArchiving(t, t.TempDir), t.TempDir(), t.TempDir()
	a.background("backup", "--follow", "--to", followed)
	a.outgrowDisks()
	a.awaitBackup(followed)
	west := a.warmStandby(followed)
	west.awaitStandby(a.awaitBackup(followed))
	west.command(argv("promote --rehearsal"))
	west.command([]string{"backup", "--to", own, "--timeout", "50s"})
	west.command([]string{"archive", "switch", "--from", own})
	if said := west.command(argv("promote --rehearsal")); strings.Contains(said, "LACKS") || strings.Contains(west.command(argv("status")), followed) {
		t.Errorf("the cluster reads the old backup again: %s", said)
	}
}
