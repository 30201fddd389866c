package test

import (
	"os/exec"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestExecMovesNoPositionOverOutputThatASocketHasDropped(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want, line := c.store("r", 2), c.folderArgs(argv("consume --name n --exec cat")...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	in := c.startAsService(cmd)
	_, err := in.Read(make([]byte, 1))
	if c.must(err, in.Close()); cmd.Wait() == nil {
		t.Error("consume has succeeded")
	}
	c.expectConsumed("--name n", want...)
}
