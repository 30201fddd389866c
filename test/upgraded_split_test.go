package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
)

// Each run of that publish has a name of its own, and a split moves about half of them. Groups keep no order between credentials.
func TestTheRunsOfAnOldPublishAreAllReadAfterASplit(t *testing.T) {
	old := buildRelease(t, releases.Format4)
	c, file := old.startAs(t, smallCluster), filepath.Join(t.TempDir(), "line")
	lines := numerals(10, 32)
	for _, line := range lines {
		c.must(os.WriteFile(file, []byte(line), 0o600))
		old.run(c, "publish", "runs", file, "--timeout", "50s")
	}
	c.upgradeWithAStop()
	for _, r := range c.planResize("split 0 --timeout 50s") {
		r.Command[0] = localtest.Binary(t)
		c.must(r.Start())
	}
	c.finishResize()
	got := strings.Fields(c.command(argv("consume runs --timeout 50s")))
	if !slices.Equal(slices.Sorted(slices.Values(got)), lines) {
		t.Fatalf("the records are %q", got)
	}
}
