package test

import (
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/releases"
)

func TestAReleasesBackupAndStandbyGoOn(t *testing.T) {
	release := buildRelease(t, releases.Format5)
	east, to, out := release.start(t), t.TempDir(), filepath.Join(t.TempDir(), "west")
	before := east.store("before", 3)
	release.run(east, "backup", "--to", to, "--timeout", "50s")
	release.run(east.elsewhere(), "standby", "--from", to, "--out", out)

	end := east.background("backup", "--follow", "--to", to) // of replicas that still run the release
	after, west := east.store("after", 3), east.launchSuccessor(out)
	west.awaitStandby(east.awaitBackup(to))
	east.must(end(syscall.SIGTERM))
	release.run(east, "backup", "--to", to, "--timeout", "50s") // as after a rollback
	west.command(argv("promote --rehearsal"))
	west.expectSorted("t", before, after)
}
