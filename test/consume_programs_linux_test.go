package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/knownbug"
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
		{`"$@" | cat | { head -n 1; exit 4; }`, "", "exited with 4"},
		{`"$@" | while read l; do echo $l; sleep 2 </dev/null; exit 5; done`, "", "exited with 5"},
		{`"$@" | { read l; echo $l; exit 8; }`, "", "exited with 8"},
		{`"$@" | { sleep 1 </dev/null; cat; sleep 2 </dev/null; exit 6; }`, "", "exited with 6"},
		{`"$@" | { cat; sleep 5; exit 1; }`, " --timeout 3s", "waiting for"},
		{`bash -c '"$@" > >(cat; exit 7); :' bash "$@"`, "", "exited with 7"},
		{`"$@" | { dd bs=1 count=1 >/dev/null; echo r0; trap '' PIPE; while echo; do :; done; cat >/dev/null; } 2>/dev/null | head -n 1`, "", "ended before its input did"},
		{`bash -c '"$@" > >(cat); :' bash "$@"`, "", ""},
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

func TestConsumeEndsBehindAWrapperThatItCannotInspect(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	// A process is hidden from its own user if its program cannot be read, and from a root that has fewer rights.
	wrapper, as := filepath.Join(t.TempDir(), "sh"), ""
	c.must(exec.CommandContext(c.ctx(), "install", "-m", "111", "/bin/sh", wrapper).Run())
	if os.Geteuid() == 0 {
		as = "setpriv --bounding-set=-all --inh-caps=-all"
		if err := exec.CommandContext(c.ctx(), "sh", "-c", as+" true").Run(); err != nil {
			t.Skip("root cannot give up its rights:", err)
		}
	}
	script := fmt.Sprintf(`%s -c '%s "$@"; :' sh "$@" | %[2]s timeout 30 sort`, wrapper, as)
	if out, notes := c.pipeline(script, "--name n"); out != "r0\n" || notes != "" {
		t.Errorf("printed %q, and said %q", out, notes)
	}
	c.expectConsumed("--name n")
}

// awaitedFirst runs consume into a script, and reads the script's output only once consume has ended.
func (c *cluster) awaitedFirst(script string) (notes string, err error) {
	ctx, cancel := context.WithTimeout(c.ctx(), 30*time.Second)
	defer cancel()
	var stderr strings.Builder
	in, out, err := os.Pipe()
	line := c.folderArgs(argv("consume --name n --timeout 3s")...)
	consume, importer := exec.CommandContext(ctx, line[0], line[1:]...), exec.CommandContext(ctx, "sh", "-c", script)
	consume.Stdout, consume.Stderr, importer.Stdin = out, &stderr, in
	result, piped := importer.StdoutPipe()
	c.must(err, piped, consume.Start(), importer.Start(), out.Close(), in.Close())
	err = consume.Wait()
	_, _ = io.Copy(io.Discard, result)
	_ = importer.Wait()
	return stderr.String(), err
}

func TestConsumeEndsIfItsParentReadsTheNextStageOnlyAfterwards(t *testing.T) {
	needExitStatusOfStrangers(t)
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	if notes, err := c.awaitedFirst("cat; seq 500000"); err != nil || !strings.Contains(notes, "nothing reads") {
		t.Errorf("consume ended with %v, and said %q", err, notes)
	}
	c.expectConsumed("--name n")
}

// This bug is open: see journal/bugs/position-passes-failed-program.md.
func TestAnImporterThatFailsOutOfSightLeavesThePosition(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	_, _ = c.awaitedFirst("cat; seq 500000; exit 1")
	var shown error
	if c.command(argv("consume --name n")) == "" {
		shown = errors.New("the position passed a record whose importer failed")
	}
	knownbug.Expect(t, shown)
}
