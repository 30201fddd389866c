package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestTheWaitForAProgramThatOutlivesItsInputEnds(t *testing.T) {
	server := exec.CommandContext(t.Context(), "sleep", "30")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	p, err := openProgram(server.Process.Pid, "")
	if err != nil {
		t.Skip("this kernel does not tell how a process ends:", err)
	}
	out, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	keeper := &positionKeeper{out: out, notes: &strings.Builder{}, timeout: time.Millisecond, programs: []program{p}}
	if err := keeper.awaitPrograms(t.Context()); err == nil || !strings.Contains(err.Error(), "the position has not moved") {
		t.Errorf("the wait ended with %v", err)
	}
}
