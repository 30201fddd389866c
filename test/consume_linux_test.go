package test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestExecMovesNoPositionOverOutputThatASocketHasDropped(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want, line := c.store("r", 2), c.folderArgs(argv("consume --name n --exec cat")...)
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	in, out := os.NewFile(uintptr(ends[0]), "in"), os.NewFile(uintptr(ends[1]), "out")
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdout, cmd.Stderr = out, out
	c.must(err, cmd.Start(), out.Close())
	_, err = in.Read(make([]byte, 1))
	if c.must(err, in.Close()); cmd.Wait() == nil {
		t.Error("consume has succeeded")
	}
	c.expectConsumed("--name n", want...)
}
