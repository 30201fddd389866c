//go:build unix

package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestASalvageLeavesLostAndFoundAlone(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("first", 1)
	c.agree()
	c.must(c.EachReplica((*local.Replica).Kill))
	lost := filepath.Join(c.Replicas[2].Data, "lost+found")
	c.must(os.Mkdir(lost, 0o700), syscall.Mkfifo(filepath.Join(lost, "#12"), 0o600), os.Chmod(lost, 0)) // not even root can copy a pipe
	t.Cleanup(func() { c.must(os.Chmod(lost, 0o700)) })
	c.command([]string{"salvage", "2", "--out", filepath.Join(t.TempDir(), "successor")}, "with 1 topics")
}
