package test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAStandbyIsPromotedWhileItsStoreHangs(t *testing.T) {
	east, west, to := startWithStandby(t, local.Options{Replicas: 3, Edges: 1})
	stored := east.store("east", 3)
	through := east.awaitBackup(to)
	west.awaitStandby(through)
	// Opening a file waits while another process has a lease on it, for 45 s by default.
	hung := t.TempDir()
	file, err := os.Create(filepath.Join(hung, "catalog"))
	west.must(err)
	defer func() { _ = file.Close() }()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("it needs leases on files:", err)
	}
	west.must(os.Rename(to, to+".away"), os.Symlink(hung, to))
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", stored)
}
