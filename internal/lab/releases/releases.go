// Package releases gives tests the earlier versions, from the repository's history.
package releases

import (
	"os/exec"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

// The commits of the earlier versions, by the cluster format that each brought.
const (
	Format1 = "0f406fd"  // 0.1.0
	Format2 = "8c068cd"  // 0.2.0
	Format3 = "cd3fe51"  // 0.3.0
	Format4 = "c38d5cd4" // 0.4.0
	Format5 = "d6833629" // 0.5.0
	Format6 = "9cc0fc74" // 0.6.0
	Format7 = "4935ae46" // 0.7.0
)

// A Source is the folder that has a release's source.
type Source string

// Unpack puts a commit's source in a temporary folder.
func Unpack(t testing.TB, commit string) Source {
	t.Helper()
	slow.Skip(t)
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skip("this copy lacks commit", commit, "; .ci/run requires it")
	}
	s := Source(t.TempDir())
	Source(".").Shell(t, `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -xC "$2"`, commit, string(s))
	return s
}

// Shell requires a script to succeed in the folder.
func (s Source) Shell(t testing.TB, script string, args ...string) {
	t.Helper()
	run := exec.CommandContext(t.Context(), "sh", append([]string{"-ec", script, "sh"}, args...)...)
	run.Dir = string(s)
	if out, err := run.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// Build builds one of the release's commands, and returns its path.
// It trims paths, so that the build cache serves a release whichever folder it is unpacked in.
func (s Source) Build(t testing.TB, command string) string {
	t.Helper()
	s.Shell(t, `go build -trimpath -buildvcs=false "./cmd/$1"`, command)
	return filepath.Join(string(s), command)
}
