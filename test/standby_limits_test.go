package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
)

func TestAHoldEndsOnceItsClusterHasReadTheArchivedRecords(t *testing.T) {
	a := startArchiving(t, t.TempDir)
	a.outgrowDisks()
	a.awaitBackup(a.to)
	list, _, err := a.Admin.Volumes(a.ctx())
	a.must(err, a.endBackup(syscall.SIGTERM))
	next := &archiving{cluster: a.restoreFrom(a.to)}
	next.finishRestore()
	next.eventually("the new cluster needs none of the archive", func() error {
		next.write(archiveMeters)
		next.command(argv("consume meters/ --name billing --timeout 50s"))
		return next.EachReplica(func(r *local.Replica) error {
			if s := next.status(r).Archive; s != nil && s.Volumes > 0 {
				return errors.New("it still does")
			}
			return nil
		})
	})
	a.releaseArchive()
	a.pruneWithHoldsOf(next.Config.ID)
	var shown error
	if _, err := os.Stat(filepath.Join(a.to, list.Proved()[0].Head.Name)); err == nil {
		shown = fmt.Errorf("%q keep a volume that nobody reads", a.holdsIn(a.to))
	}
	knownbug.Expect(t, shown)
}
