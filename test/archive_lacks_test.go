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

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// hideOldPiece takes an object with archived readings out of the store, one that no chain needs. It returns its name, and what puts it back.
func (a *archiving) hideOldPiece() (name string, putBack func()) {
	return hidePiecesOf(a.cluster, a.to, a.oldBlock(0).First)
}

// oldBlock returns the largest of a volume in the first half of the archive, or of the first after a commit number. So it has readings.
func (a *archiving) oldBlock(after wire.Commit) volume.Row {
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	v := list.Proved()[max(len(list.Proved())/4, slices.IndexFunc(list.Proved(), func(v archived.Volume) bool { return v.After > after }))]
	store, err := bucket.Open(a.to)
	a.must(err)
	r, err := volume.Open(volume.Direct(func(name string, offset, length int) ([]byte, error) {
		return store.GetRange(a.ctx(), name, offset, length)
	}), &v.Label)
	a.must(err)
	rows, err := r.Rows()
	a.must(err)
	return slices.MaxFunc(rows, func(x, y volume.Row) int { return x.Length - y.Length })
}

// hidePiecesOf is hideOldPiece for the objects of any store that have one entry.
func hidePiecesOf(c *cluster, store string, lost vsr.Op) (name string, putBack func()) {
	files, err := filepath.Glob(filepath.Join(store, "*/*/*/*"))
	c.must(err)
	hidden, names := c.t.TempDir(), []string{}
	for _, file := range files {
		name, _ := filepath.Rel(store, file)
		if p, _ := catalog.ParsePiece(name); (p.Prefix == catalog.LogPrefix || p.Prefix == catalog.CopyPrefix) && p.First <= lost && lost <= p.Last {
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
	_, putBack := a.hideOldPiece()
	standbySays("LACKS archived records")
	putBack()
	standbySays("ready")

	west.awaitStandby(a.awaitBackup(a.to))
	a.must(a.endBackup(syscall.SIGTERM))
	lost, _ := a.hideOldPiece()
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
