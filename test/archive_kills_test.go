package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
)

// releaseArchive has the old cluster read all of its records, until its backup keeps none of the archive for that cluster's sake.
func (a *archiving) releaseArchive() {
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err)
	last, end := list.Proved()[len(list.Proved())-1], a.background("backup", "--follow", "--keep", "1s", "--to", a.to)
	a.eventually("only holds keep the archive", func() error {
		a.write(archiveMeters)
		a.command(argv("consume meters/ --name billing --timeout 50s"))
		for _, claim := range list.Claims(last.Store) {
			if claim.Last = claim.First; a.catalogOf(a.to).Keeper().Covers(claim) {
				return errors.New("the backup keeps it too")
			}
		}
		return nil
	})
	a.must(end(syscall.SIGTERM))
}

// pruneWithHoldsOf runs the backup's pruning while the store has only one cluster's holds.
func (a *archiving) pruneWithHoldsOf(id config.ID) {
	aside := a.t.TempDir()
	others := slices.DeleteFunc(a.holdsIn(a.to), func(hold string) bool { return strings.Contains(hold, id.String()) })
	for _, hold := range others {
		a.must(os.Rename(hold, filepath.Join(aside, filepath.Base(hold))))
	}
	a.command([]string{"backup", "--keep", "1s", "--to", a.to, "--timeout", "50s"})
	for _, hold := range others {
		a.must(os.Rename(filepath.Join(aside, filepath.Base(hold)), hold))
	}
}

// killAtEachStep is killAtEachWrite for the writes that bear on the archive: those to its store, to the list of owed holds, and to the file that completes a folder.
// It then goes on with each later write of any kind.
func (c *cluster) killAtEachStep(store string, line func() []string) {
	c.t.Helper()
	for kills := 0; ; kills++ {
		left, complete := kills, false
		if c.runUntil(func(call string) bool {
			complete = complete || strings.Contains(call, "rename") && strings.Contains(call, config.ClusterFile+".incomplete")
			if complete || strings.Contains(call, store) || strings.Contains(call, "owed-holds") {
				left--
			}
			return left < 0
		}, line()...) {
			if kills < 3 {
				c.t.Errorf("it was killed only %d times", kills)
			}
			return
		} else if kills > 50 {
			c.t.Fatal("each run writes more files than the last")
		}
	}
}

// Each folder that a killed command has completed is used as the manual says, and must then outlast the old backup's pruning.
func TestGoingBackKeepsTheArchiveFromPruningWhereverItIsKilled(t *testing.T) {
	needStrace(t)
	for _, way := range []string{"restore", "salvage"} {
		t.Run(way, func(t *testing.T) {
			a := startArchiving(t, t.TempDir)
			a.outgrowDisks()
			a.awaitBackup(a.to)
			data, readings, far := filepath.Join(t.TempDir(), "data"), slices.Clone(a.readings), a.elsewhere()
			a.command(argv("status --wait --timeout 50s"))
			a.must(a.endBackup(syscall.SIGTERM), a.Replicas[2].Stop(), os.CopyFS(data, os.DirFS(a.Replicas[2].Data)), a.Replicas[2].Start())
			args := map[string][]string{"salvage": {"salvage", "2", "--data", data, "--timeout", "10ms"}, "restore": {"restore", "--from", a.to}}[way]
			var made []config.Cluster
			outs := t.TempDir()
			out := func() string { return filepath.Join(outs, fmt.Sprint(len(made))) }
			note := func() {
				if next, err := config.LoadCluster(out()); err == nil {
					made = append(made, next)
				}
			}
			far.killAtEachStep(a.to, func() []string { note(); return append(args, "--out", out()) })
			if note(); len(made) < 2 {
				t.Fatal("no run was killed once its folder was complete")
			}
			for _, next := range made {
				if way == "salvage" { // which leaves its hold to this step, if it is killed
					started := a.launchSuccessor(next.Dir)
					started.ready()
					started.finishRestore()
					started.must(started.Close())
				}
			}
			for _, hold := range a.holdsIn(a.to) {
				if !slices.ContainsFunc(made, func(c config.Cluster) bool { return strings.Contains(hold, c.ID.String()) }) {
					t.Errorf("%s is of a cluster that never existed", hold)
				}
			}
			a.releaseArchive()
			for _, next := range made {
				a.pruneWithHoldsOf(next.ID)
			}
			for _, next := range made {
				started := a.launchSuccessor(next.Dir)
				started.ready()
				started.expectReadingsOf("meters/", readings)
				started.must(started.Close())
			}
		})
	}
}

func TestPromoteAndSwitchKeepTheArchiveFromPruningWhereverTheyAreKilled(t *testing.T) {
	needStrace(t)
	a := startArchiving(t, t.TempDir)
	west := a.warmStandby(a.to)
	a.outgrowDisks()
	west.awaitStandby(a.awaitBackup(a.to))
	readings := slices.Clone(a.readings)
	a.must(a.endBackup(syscall.SIGTERM))
	west.killAtEachStep(a.to, func() []string { return argv("promote --rehearsal") })

	list, _, err := west.Admin.Volumes(a.ctx())
	a.must(err)
	a.must(os.Remove(filepath.Join(a.to, list.Proved()[len(list.Proved())/2].Head.Name))) // so that the switch stores another
	west.killAtEachStep(a.to, func() []string { return []string{"archive", "switch", "--from", a.to} })
	a.command([]string{"archive", "switch", "--from", a.to})
	a.releaseArchive()
	a.pruneWithHoldsOf(west.Config.ID)
	west.expectReadingsOf("meters/ --name billing", readings)
}
