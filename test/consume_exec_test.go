package test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/lab/local"
)

func TestANamedConsumeIntoAPipeIsRefusedBeforeItsFirstRecord(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("r", 2)
	pipeline := func(script, flags string) (out, notes string) {
		var stdout, stderr strings.Builder
		cmd := exec.CommandContext(c.ctx(), "sh", slices.Concat([]string{"-c", script + "; exit 0", "sh"}, c.folderArgs(argv("consume "+flags)...))...)
		cmd.Stdout, cmd.Stderr = &stdout, &stderr
		c.must(cmd.Run())
		return stdout.String(), stderr.String()
	}
	for _, script := range []string{`"$@" | cat`, `{ "$@"; :; } | { cat; exit 1; }`, `bash -c '"$@" > >(cat; exit 7)' bash "$@"`} {
		if out, notes := pipeline(script, "--name kept"); out != "" || mentions(notes, []string{"--exec", "file", "--discard"}) != nil {
			t.Errorf("%s printed %q, and said %q", script, out, notes)
		}
	}
	c.expectConsumed("--name kept", want...)
	for _, flags := range []string{"", "--name moved --discard"} {
		if out, notes := pipeline(`"$@" | cat`, flags); out != "r0\nr1\n" || notes != "" {
			t.Errorf("with %q it printed %q, and said %q", flags, out, notes)
		}
	}
	c.expectConsumed("--name moved")
}

func TestExecMovesThePositionOnlyIfItsCommandReadsAllAndSucceeds(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("r", 2)
	for i, run := range []struct{ command, failure string }{
		{`cat; exit 1`, "exit status 1"},
		{`cat; kill -9 $$`, "killed"},
		{`{ cat; exit 3; } | sort`, "exit status 3"},
		{`cat; seq 500000; exit 1`, "exit status 1"},
		{`cat; sleep 1.5; exit 1`, "exit status 1"}, // longer than the period of a file's commits
		{`no-such-program`, "exit status 127"},
		{`true`, "6 of its 6 bytes unread"},
		{`read -r line`, "3 of its 6 bytes unread"},
		{`cat`, ""},
		{`sort | cat`, ""},
		{`cat /dev/stdin`, ""},
		{`while read -r line; do echo "$line"; done`, ""},
	} {
		for _, flags := range []string{"", " --follow --limit 2 --discard"} {
			name := fmt.Sprint("--name n", i, "-", len(flags))
			out, err := c.tryService(append(argv("consume "+name+flags+" --exec"), run.command)...)
			if run.failure == "" && (err != nil || out != "r0\nr1\n") || run.failure != "" && (err == nil || !strings.Contains(err.Error(), run.failure)) {
				t.Errorf("%s%s printed %.40q, and ended with %.300v", run.command, flags, out, err)
			}
			if run.failure == "" {
				c.expectConsumed(name)
			} else {
				c.expectConsumed(name, want...)
			}
		}
	}
}

// startExec starts a follower, and returns what its commands print.
func (c *cluster) startExec(command string, flags ...string) (*exec.Cmd, *bufio.Reader) {
	line := c.folderArgs(append([]string{"consume", "--name", "n", "--follow", "--exec", command}, flags...)...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	return cmd, bufio.NewReader(c.startAsService(cmd))
}

// socketPair returns the ends of a socket, such as the one through which systemd collects a service's output.
func (c *cluster) socketPair() (in, out *os.File) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	c.must(err, syscall.SetNonblock(ends[0], true))
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	in, out = os.NewFile(uintptr(ends[0]), "in"), os.NewFile(uintptr(ends[1]), "out")
	c.t.Cleanup(func() { _, _ = in.Close(), out.Close() })
	return in, out
}

// logToJournal tells a command that its standard output is systemd's journal.
func (c *cluster) logToJournal(cmd *exec.Cmd) {
	identity, err := stdio.Identity(cmd.Stdout)
	c.must(err)
	cmd.Env = append(cmd.Environ(), "JOURNAL_STREAM="+identity)
}

// startAsService starts a command as systemd does, with sockets for its outputs, and returns its standard output.
func (c *cluster) startAsService(cmd *exec.Cmd) *os.File {
	in, out := c.socketPair()
	_, notes := c.socketPair()
	cmd.Stdout, cmd.Stderr = out, notes
	c.logToJournal(cmd)
	c.must(cmd.Start(), out.Close())
	return in
}

// tryService is tryCommand with sockets for both outputs.
func (c *cluster) tryService(args ...string) (string, error) {
	line := c.folderArgs(args...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	in, out := c.socketPair()
	notesIn, notesOut := c.socketPair()
	cmd.Stdout, cmd.Stderr = out, notesOut
	c.logToJournal(cmd)
	c.must(cmd.Start(), out.Close(), notesOut.Close())
	printed, err := io.ReadAll(in)
	notes, errNotes := io.ReadAll(notesIn)
	c.must(err, errNotes)
	if err = cmd.Wait(); err != nil {
		err = fmt.Errorf("%q: %w: %s", args, err, notes)
	}
	return string(printed), err
}

// service is command with sockets for both outputs.
func (c *cluster) service(args []string, words ...string) string {
	c.t.Helper()
	out, err := c.tryService(args...)
	c.must(err, mentions(out, words))
	return out
}

func TestExecKeepsTheBatchesThatSucceededBeforeAFailure(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	first := c.publish(c.client(inGroup("meter", 0), 1), "t", "$(good)")
	cmd, out := c.startExec(`echo "$HARROWGATE_CURSOR"; ! grep bad`)
	cursor, err := out.ReadString('\n')
	c.must(err)
	c.awaitStored("n", first)
	c.publish(c.client(inGroup("meter", 1), 1), "t", "bad")
	if cmd.Wait() == nil {
		t.Error("consume succeeded")
	}
	c.expectConsumed("--after "+strings.TrimSpace(cursor), "bad")
	c.expectConsumed("--name n", "bad")
}

func TestTheCommandOfExecGetsWholeRecordsHoweverConsumeEnds(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	record := strings.Repeat("x", 200<<10) // more than a pipe holds
	c.publish(c.client("gw", 1), "t", record)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		cmd, out := c.startExec(fmt.Sprintf(`kill -%d $PPID; wc -c`, signal))
		got, err := io.ReadAll(out)
		if failure := cmd.Wait(); err != nil || strings.TrimSpace(string(got)) != fmt.Sprint(len(record)+1) || (failure == nil) != (signal == syscall.SIGTERM) {
			t.Errorf("after %v the command counted %q, and consume ended with %v", signal, got, failure)
		}
	}
	c.expectConsumed("--name n") // SIGTERM let the batch finish
}

func TestExecHoldsNoRecordBackForAnIdleGroup(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	gateway := c.client(inGroup("meter", 0), 1)
	cmd, out := c.startExec("cat", "--keep-alive", "20m")
	for _, alarm := range []string{"first", "second", "third"} {
		c.publish(gateway, "t", alarm)
		if line, err := out.ReadString('\n'); line != alarm+"\n" {
			t.Fatalf("the command printed %q for %q: %v", line, alarm, err)
		}
	}
	c.must(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
}

func TestTheArchiveRecipeOutlastsAnInterruptAKillAndAFullDisk(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	recipe := quoted(t, "docs/manual/consume.md", `--name archive --exec '([^']*)'`)[0]
	c.command(argv("consume --help"), recipe)
	want := strings.Join(c.store("r", 2000), "\n") + "\n"
	// Each fault comes when gzip has written part of its output.
	for name, fault := range map[string]string{"interrupt": `kill -INT -- -$PPID; sleep 0.2; cat`, "kill": `kill -KILL $PPID 0`, "full": `cat > /dev/full`} {
		dir := t.TempDir()
		run := func(line ...string) ([]byte, error) {
			cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
			cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
			return cmd.CombinedOutput()
		}
		faulty := `gzip() { command gzip | { dd bs=1 count=100 status=none; ` + fault + `; }; }; `
		if said, err := run(c.folderArgs("consume", "--name", name, "--exec", faulty+recipe, "--follow")...); (err == nil) != (name == "interrupt") {
			t.Errorf("%s: the first run ended with %v: %s", name, err, said)
		}
		_, err := run(c.folderArgs("consume", "--name", name, "--exec", recipe)...)
		c.must(err)
		if got, err := run("sh", "-c", "zcat archive*.gz"); err != nil || string(got) != want {
			t.Errorf("%s: the archive has %d bytes of %d: %v", name, len(got), len(want), err)
		}
	}
}

func TestExecMovesNoPositionOverOutputThatNobodyHasRead(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells what a socket holds")
	}
	want, line := c.store("r", 2), c.folderArgs(argv("consume --name n --timeout 3s --exec cat")...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	out := c.startAsService(cmd)
	failure := cmd.Wait()
	if printed, err := io.ReadAll(out); failure == nil || string(printed) != "r0\nr1\n" {
		t.Errorf("consume ended with %v, and had printed %q: %v", failure, printed, err)
	}
	c.expectConsumed("--name n", want...)
}

func TestExecMovesNoPositionIfItsCommandPrintsToAPipe(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("r", 2)
	for _, script := range []string{`"$@" 2>said | { cat; exit 1; }; cat said`, `"$@" 2>&1 | { cat; exit 1; }; exit 0`, `"$@" | { cat; exit 1; }; exit 0`} {
		for _, command := range []string{"cat", "cat > /dev/stdout; : > /dev/stdout", "cat; seq 500000"} {
			cmd := exec.CommandContext(c.ctx(), "sh", append([]string{"-c", script, "sh"}, c.folderArgs("consume", "--name", "n", "--exec", command)...)...)
			cmd.Dir = t.TempDir()
			said, err := cmd.CombinedOutput()
			if err != nil || mentions(string(said), []string{"whole pipeline inside --exec", "exec >&2"}) != nil {
				t.Errorf("%s with %s ended with %v, and said %.300q", script, command, err, said)
			}
		}
	}
	c.expectConsumed("--name n", want...)
}

// Docker collects both outputs through pipes.
func TestExecGoesOnUnderAPipeIfItsCommandPrintsNothingThere(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 2)
	gate := filepath.Join(t.TempDir(), "gate")
	c.must(os.WriteFile(gate, nil, 0o600))
	for i, command := range []string{"cat > /dev/null", "exec >&2; cat", "cat > /dev/null; while [ -e " + gate + " ]; do sleep 0.1; done 2> /dev/null &"} {
		name := fmt.Sprint("--name n", i)
		c.command(append(argv("consume "+name+" --exec"), command))
		c.expectConsumed(name)
	}
	c.command(argv("consume --name moved --discard --exec cat"), "r1")
	c.command(argv("consume --exec cat"), "r1")
}

// The test is the program behind the sockets, and drops what it reads. It may itself be a service, whose journal the command inherits.
func TestExecMovesNoPositionOverOutputThatAProgramReadFromASocketAndLost(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want, line := c.store("r", 2), c.folderArgs(argv("consume --name n --exec cat")...)
	for _, inherits := range []bool{false, true} {
		cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
		in, out := c.socketPair()
		_, notes := c.socketPair()
		if cmd.Stdout = notes; inherits {
			c.logToJournal(cmd)
		}
		cmd.Stdout, cmd.Stderr = out, notes
		c.must(cmd.Start(), out.Close())
		if _, err := io.Copy(io.Discard, in); err != nil || cmd.Wait() == nil {
			t.Errorf("consume has succeeded, or the read has failed with %v", err)
		}
	}
	c.expectConsumed("--name n", want...)
}
