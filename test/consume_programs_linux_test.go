package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/local"
)

func needExitStatusOfStrangers(t *testing.T) {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system)
	if _, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor); major < 6 || major == 6 && minor < 15 {
		t.Skip("Linux tells the exit status of another's child only since 6.15")
	}
}

func TestAnImporterThatFailsAfterItsInputEndedLeavesThePosition(t *testing.T) {
	needExitStatusOfStrangers(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	for i, p := range []struct{ script, flags, failure string }{
		{`"$@" | { cat; exit 1; }`, "", "exited with 1"},
		{`"$@" | sh -c 'cat; kill -9 $$'`, "", "signal"},
		{`"$@" | cat | { sort; exit 3; }`, "", "exited with 3"},
		{`"$@" | { cat; sleep 2; exit 1; }`, "", "exited with 1"}, // longer than the period of commits
		{`{ "$@" | { cat; exit 1; }; :; } | cat`, "", "exited with 1"},
		{`"$@" | { cat; exit 1; }`, " --discard", ""},
		{`"$@" | sort | cat`, "", ""},
		{`"$@" | { sh -c 'cat; exit 1'; :; }`, "", ""},
		{`{ "$@" | cat; :; } | cat`, "", ""},
		{`{ "$@"; :; } | cat`, "", ""},
		{`"$@" 2>&1 | cat`, "", ""},
	} {
		name := fmt.Sprint("--name n", i)
		out, notes := c.pipeline(p.script, name+p.flags)
		if out != "r0\n" || !strings.Contains(notes, p.failure) || p.failure == "" && notes != "" {
			t.Errorf("%s printed %q, and said %q", p.script, out, notes)
		}
		if again := c.command(argv("consume " + name)); (again != "") != (p.failure != "") {
			t.Errorf("after %s, the next run printed %q", p.script, again)
		}
	}
}

func TestAnImporterIsJudgedThoughItsParentAwaitsConsumeFirst(t *testing.T) {
	needExitStatusOfStrangers(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	for _, status := range []int{1, 0} {
		in, out, err := os.Pipe()
		line := c.folderArgs(argv("consume --name n")...)
		consume, importer := exec.CommandContext(c.ctx(), line[0], line[1:]...), exec.CommandContext(c.ctx(), "sh", "-c", fmt.Sprint("cat; exit ", status))
		consume.Stdout, importer.Stdin = out, in
		c.must(err, consume.Start(), importer.Start(), out.Close(), in.Close())
		if err := consume.Wait(); consume.ProcessState.ExitCode() != status {
			t.Errorf("beside an importer that exits with %d, consume ended with %v", status, err)
		}
		_ = importer.Wait()
	}
	c.expectConsumed("--name n")
}
