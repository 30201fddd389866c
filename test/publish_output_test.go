package test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestPublishEndsThoughItsOutputIsNotRead(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	in, out, err := os.Pipe()
	c.must(err)
	line, notes := c.folderArgs(argv("publish t --json")...), &strings.Builder{}
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(strings.Repeat("line\n", 100_000)), out, notes
	c.must(cmd.Start(), out.Close())
	_, err = in.Read(make([]byte, 1))
	c.must(err, cmd.Process.Signal(syscall.SIGTERM))
	// After the signal the pipe may not have filled, so only the end is certain.
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() <= 0 {
		t.Errorf("publish ended with %v: %s", err, notes)
	}
	c.must(in.Close())
}

func TestPublishWaitsForAReaderThatPausesLongerThanItsTimeout(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	line, notes := c.folderArgs(argv("publish t --json --timeout 5s")...), &strings.Builder{}
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(strings.Repeat("line\n", 5000)), notes
	in, err := cmd.StdoutPipe()
	c.must(err, cmd.Start())
	_, err = in.Read(make([]byte, 1))
	c.must(err)
	time.Sleep(13 * time.Second)
	rest, err := io.ReadAll(in)
	if err = errors.Join(err, cmd.Wait()); err != nil || strings.Count(string(rest), `"applied`) != 5000 {
		t.Errorf("publish printed %d bytes, and ended with %v: %s", len(rest), err, notes)
	}
}

func TestPublishEndsThoughItsErrorsGoToAFullPipe(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	in, out, err := os.Pipe()
	c.must(err, out.SetWriteDeadline(time.Now().Add(time.Second)))
	if _, err := out.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the pipe did not fill:", err)
	}
	// Whether it gives up on the cluster or on its output, it has an error to write.
	line := c.folderArgs(argv("publish t --json --timeout 20ms")...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader("line\n"), out, out
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("publish ended with %v", err)
	}
	c.must(in.Close(), out.Close())
}

func TestPublishWaitsForASlowReaderOfItsOutput(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells the writer of a pipe how much it holds")
	}
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	line, notes := c.folderArgs(argv("publish t --json --timeout 3s")...), &strings.Builder{}
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(strings.Repeat("line\n", 5000)), notes
	in, err := cmd.StdoutPipe()
	c.must(err, cmd.Start())
	for range 80 {
		_, err = in.Read(make([]byte, 1))
		c.must(err)
		time.Sleep(100 * time.Millisecond)
	}
	rest, err := io.ReadAll(in)
	if err = errors.Join(err, cmd.Wait()); err != nil || strings.Count(string(rest), "\n") < 4990 {
		t.Errorf("publish printed %d bytes, and ended with %v: %s", len(rest), err, notes)
	}
}
