package largefleet

import (
	"flag"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/folders"
)

var backupDir = flag.String("backup", "", "the new `folder` in which BenchmarkBackup leaves its backup for bench/outlive")

// BenchmarkBackup installs the fleet, runs some of its usual traffic, and times a first backup.
func BenchmarkBackup(b *testing.B) {
	dir := *backupDir
	if dir == "" {
		dir = b.TempDir()
	}
	g := startGroup(b, threeReplicas)
	g.install()
	g.run(stage{name: "usual", share: 0.4, do: usualTraffic, done: new(atomic.Bool)})
	g.report(float64(g.primary().Log.Bytes>>20), "disk-MiB")
	must(0, folders.CopyTo(g.Config, filepath.Join(dir, "cluster")))
	start := time.Now()
	if said, err := exec.CommandContext(b.Context(), localtest.Binary(b), "backup", "--dir", g.Dir, "--to", filepath.Join(dir, "store")).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, said)
	}
	g.report(time.Since(start).Seconds(), "backup-s")
	b.ReportMetric(0, "ns/op")
}
