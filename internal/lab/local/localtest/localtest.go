// Package localtest starts local clusters for tests.
package localtest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
	"corvale.example/harrowgate/internal/ops/config"
)

// Patience bounds any wait for an outcome. It is far above what a loaded
// machine needs: tests check what happens, and benchmarks how fast.
const Patience = 60 * time.Second

// Calm is a failure timeout that a busy machine does not reach, for tests that want no change of primary.
const Calm = config.MaxFailureTimeout

// build puts the executable in the module's ignored bin folder, where every
// test package finds it. The go command relinks it only if it is out of date.
var build = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	module := strings.TrimSpace(string(root))
	// A cached test result depends only on what the test imports or looks at.
	for _, source := range []string{"client", "cmd", "internal", "session"} {
		look := func(_ string, _ fs.DirEntry, err error) error { return err }
		if err := filepath.WalkDir(filepath.Join(module, source), look); err != nil {
			return "", err
		}
	}
	dir := filepath.Join(module, "bin", "test")
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "harrowgate")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/harrowgate")
	cmd.Dir = module
	if out, failed := cmd.CombinedOutput(); failed != nil {
		err = fmt.Errorf("build harrowgate: %w\n%s", failed, out)
	}
	return binary, errors.Join(err, lock.Unlock())
})

// Binary returns the path of a harrowgate executable built from this source.
// Under -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	slow.Skip(t)
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Context returns a context that ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Start starts a cluster that lasts until the test ends. A process that crashes
// fails the test, unless options.OnCrash is set. A failed test keeps the logs.
func Start(t testing.TB, options local.Options) *local.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	if options.OnCrash == nil {
		options.OnCrash = func(crash local.Crash) { t.Error(crash) }
	}
	c, err := local.Launch(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			keepLogs(t, c)
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	if options.Dir != "" {
		SetAside(t, c.Config)
	}
	if err := c.WaitReady(Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

// SetAside keeps new clusters off an open cluster's ports until the test ends.
// Start does so for a cluster whose folder outlasts it.
func SetAside(t testing.TB, cluster config.Cluster) {
	t.Helper()
	release, err := local.SetAside(cluster)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
}

func keepLogs(t testing.TB, c *local.Cluster) {
	dir, err := os.MkdirTemp("", "harrowgate-logs-")
	if err == nil {
		err = os.CopyFS(dir, os.DirFS(filepath.Dir(c.Replicas[0].Log)))
	}
	if err != nil {
		t.Errorf("keep the logs: %v", err)
		return
	}
	t.Logf("the nodes' logs are in %s", dir)
}
