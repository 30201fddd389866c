package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
)

// A consumeRun is a running consume that appends to a file.
type consumeRun struct {
	*cluster
	*exec.Cmd
	out, notes string // files
}

// consumeInto starts consume, after a command of the shell such as ulimit.
func (c *cluster) consumeInto(path, before, flags string) *consumeRun {
	r := &consumeRun{cluster: c, out: path, notes: filepath.Join(c.t.TempDir(), "notes")}
	script := fmt.Sprintf(`%s; exec "$@" >> %q 2> %q`, before, r.out, r.notes)
	r.Cmd = exec.CommandContext(c.ctx(), "sh", slices.Concat([]string{"-c", script, "sh"}, c.folderArgs(argv("consume "+flags)...))...)
	c.must(r.Start())
	return r
}

func fileText(path string) string {
	text, _ := os.ReadFile(path) // it may have yet to be made
	return string(text)
}

// awaitStored returns once the position of a name has passed a record.
func (c *cluster) awaitStored(name string, record client.Result) {
	c.t.Helper()
	c.eventually("the position has moved", func() error {
		if !slices.ContainsFunc(c.positionsIn(0, name), func(p admin.Consumer) bool { return p.Position >= record.Commit }) {
			return fmt.Errorf("%s is before %d", name, record.Commit)
		}
		return nil
	})
}

func TestARotatedFileStopsConsumeBeforeThePositionMoves(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway := c.client("gw", 1)
	for fate, rotate := range map[string]func(string) error{
		"deleted": os.Remove,
		"renamed": func(path string) error { return os.Rename(path, path+".1") },
		"cut":     func(path string) error { return os.Truncate(path, 0) },
	} {
		r := c.consumeInto(filepath.Join(t.TempDir(), "saved"), ":", fate+" --follow --name "+fate)
		c.awaitStored(fate, c.publish(gateway, fate, "before"))
		c.must(rotate(r.out))
		c.publish(gateway, fate, "after")
		if err := r.Wait(); err == nil || !strings.Contains(fileText(r.notes), "has been "+fate) {
			t.Fatalf("with its file %s, consume ended with %v: %s", fate, err, fileText(r.notes))
		}
		c.expectConsumed(fate+" --name "+fate, "after")
	}
}

func TestTheNullDeviceMovesAPositionOnlyWithDiscard(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("r", 2)
	c.must(c.consumeInto(os.DevNull, ":", "--name kept").Wait(), c.consumeInto(os.DevNull, ":", "--name moved --discard").Wait())
	c.expectConsumed("--name kept", want...)
	c.expectConsumed("--name moved")
}

// The other kernel acknowledges what no program has read.
func TestANetworkSocketMovesAPositionOnlyWithDiscard(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	want := c.store("r", 2)
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	defer func() { c.must(deaf.Close()) }()
	conn, err := net.Dial("tcp", deaf.Addr().String())
	c.must(err)
	socket, err := conn.(*net.TCPConn).File()
	c.must(err, conn.Close())
	defer func() { c.must(socket.Close()) }()
	run := func(flags string) error {
		line := c.folderArgs(argv("consume " + flags)...)
		consume := exec.CommandContext(c.ctx(), line[0], line[1:]...)
		consume.Stdout = socket
		return consume.Run()
	}
	if run("--name kept") == nil {
		t.Error("consume succeeded, though nothing has read its records")
	}
	c.must(run("--name moved --discard"))
	c.expectConsumed("--name kept", want...)
	c.expectConsumed("--name moved")
}

func TestNoRecordIsJoinedToHalfALine(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	record, path := strings.Repeat("x", 3000), filepath.Join(t.TempDir(), "saved")
	c.publish(c.client("gw", 1), "t", record)
	if err := c.consumeInto(path, "ulimit -f 1", "--name full").Wait(); err == nil {
		t.Fatal("the file had room")
	}
	if c.must(c.consumeInto(path, ":", "--name full").Wait()); fileText(path) != record+"\n" {
		t.Errorf("after a write that was cut short, the file has %d bytes for one record of %d", len(fileText(path)), len(record))
	}

	c.must(os.WriteFile(path, []byte("half"), 0o600))
	r := c.consumeInto(path, ":", "--name killed")
	if c.must(r.Wait()); fileText(path) != "half\n"+record+"\n" || !strings.Contains(fileText(r.notes), "middle of a line") {
		t.Errorf("after half a line, the file begins %.10q, and consume said %q", fileText(path), fileText(r.notes))
	}
}

func TestAFollowerThatSkipsIsToldOfEachLoss(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	gateway := c.client("gw", 1)
	lose := func(topic string) client.Result {
		c.publish(gateway, topic, "lost")
		c.command(argv("topics --delete --discard " + topic))
		return c.publish(gateway, "kept", "kept")
	}
	last := lose("first")
	r := c.consumeInto(filepath.Join(t.TempDir(), "saved"), ":", "--follow --skip-released --name n")
	c.awaitStored("n", last)
	told := strings.Count(fileText(r.notes), "released")

	// It must neither have a read waiting at the edge, nor find the record in that edge's memory.
	c.must(r.Process.Signal(syscall.SIGSTOP), c.Edges[0].Kill(), c.Edges[0].Start())
	c.ready()
	last = lose("second")
	c.must(r.Process.Signal(syscall.SIGCONT))
	c.awaitStored("n", last)
	c.must(r.Process.Signal(os.Interrupt), r.Wait())
	if notes := fileText(r.notes); told == 0 || strings.Count(notes, "released") == told || fileText(r.out) != "kept\nkept\n" {
		t.Errorf("it printed %q, and said %q", fileText(r.out), notes)
	}
}

func TestAFollowerOutlastsAnOutageWhileItsPositionWaits(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	last := c.publish(c.client("gw", 1), "t", strings.Repeat("x", 100))
	line, notes := c.folderArgs(append(argv("consume --follow --name n --timeout 3s --exec"), `cat >&4; read -r <&3`)...), &strings.Builder{}
	in, out, err := os.Pipe()
	hold, release, piped := os.Pipe()
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stderr, cmd.ExtraFiles = notes, []*os.File{hold, out}
	c.must(err, piped, cmd.Start(), out.Close(), hold.Close())

	// The position is due only once the command has ended, and by then the edge is gone.
	_, err = bufio.NewReader(in).ReadString('\n')
	c.must(err, c.Edges[0].Kill())
	_, err = fmt.Fprintln(release)
	c.must(err, release.Close(), in.SetReadDeadline(time.Now().Add(6*time.Second)))
	if _, err = in.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("consume ended with %v: %s", cmd.Wait(), notes)
	}
	c.must(c.Edges[0].Start())
	c.awaitStored("n", last)
	c.must(cmd.Process.Signal(os.Interrupt), cmd.Wait(), in.Close())
}

func TestAFollowerThatStartsInAnOutageWaitsForItsEnd(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	last := c.publish(c.client("gw", 1), "t", "waiting")
	c.must(c.Edges[0].Kill())
	r := c.consumeInto(filepath.Join(t.TempDir(), "saved"), ":", "--follow --name n")
	c.eventually("it has found no edge", func() error { return mentions(fileText(r.notes), []string{"still trying"}) })
	time.Sleep(6 * time.Second) // that took 5 s, and the default timeout is 10
	c.must(c.Edges[0].Start())
	c.awaitStored("n", last)
	c.must(r.Process.Signal(os.Interrupt), r.Wait())
}

func TestASlowOutputIsNotTakenForASilentGroup(t *testing.T) {
	const records, size, timeout = 200, 100 << 10, 3 * time.Second
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	c.publish(c.client(inGroup("meter", 0), 1), "t", strings.Repeat("x", 2*size))
	c.publishAt(c.Gateways()[0], inGroup("meter", 1), records, size)
	line, notes := c.folderArgs("consume", "--timeout", timeout.String()), &strings.Builder{}
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stderr = notes
	in, err := cmd.StdoutPipe()
	c.must(err, cmd.Start())
	// It stalls in the only batch of group 0, while group 1 has more.
	lines := bufio.NewReader(in)
	before, err := lines.ReadString('x')
	c.must(err)
	time.Sleep(timeout + time.Second)
	rest, _ := io.Copy(io.Discard, lines)
	if err, got := cmd.Wait(), len(before)+int(rest); err != nil || got != records*(size+1)+2*size+1 {
		t.Errorf("consume printed %d bytes, and ended with %v: %s", got, err, notes)
	}
}

func TestAFileThatIsNotOpenForAppendingIsSeenToBeCutShort(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, line, notes := c.client("gw", 1), c.folderArgs(argv("consume --follow --limit 2 --name n")...), &strings.Builder{}
	file, err := os.Create(filepath.Join(t.TempDir(), "saved"))
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdout, cmd.Stderr = file, notes
	c.must(err, cmd.Start(), file.Close())
	c.awaitStored("n", c.publish(gateway, "t", "before"))
	c.must(os.Truncate(file.Name(), 0))
	c.publish(gateway, "t", "after")
	if err := cmd.Wait(); err == nil || !strings.Contains(notes.String(), "cut short") {
		t.Errorf("consume left %q, and ended with %v: %s", fileText(file.Name()), err, notes)
	}
}

func TestAFileWithoutANameMovesThePositionOnlyWithDiscard(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 2)
	line := c.folderArgs(argv("consume --name n")...)
	file, err := os.Create(filepath.Join(t.TempDir(), "temporary"))
	c.must(err)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdout = file
	c.must(os.Remove(file.Name()))
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 1 {
		t.Fatalf("consume into a deleted file ended with %v", err)
	}
	cmd = exec.CommandContext(c.ctx(), line[0], append(line[1:], "--discard")...)
	cmd.Stdout = file
	c.must(cmd.Run())
	written, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	c.must(err, file.Close())
	if strings.Count(string(written), "\n") != 2 {
		t.Errorf("the run after the refusal printed %q, want both records", written)
	}
	c.expectConsumed("--name n")
}

func TestAFollowerThatBeganAtATimeGoesOnAfterARestore(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	r := c.consumeInto(filepath.Join(t.TempDir(), "saved"), ":", "--follow --name n --since 1h")
	c.awaitStored("n", c.publish(c.client("first", 1), "t", "kept"))
	restore := c.backUp()
	c.awaitStored("n", c.publish(c.client("second", 1), "t", "lost"))
	restore()
	c.awaitStored("n", c.publish(c.client("third", 1), "t", "new"))
	c.must(r.Process.Signal(os.Interrupt), r.Wait(), mentions(fileText(r.out), []string{"new"}))
}

func TestExecMovesItsPositionThoughItsSocketIsNeverEmpty(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, line := c.client("gw", 1), c.folderArgs(argv("consume --follow --name n --exec cat")...)
	cmd := exec.CommandContext(t.Context(), line[0], line[1:]...)
	in := c.startAsService(cmd)
	t.Cleanup(func() { _ = cmd.Wait() })
	const record = "reading"
	lineSize := len(record) + 1
	awaitUnread := func(lines int) {
		c.eventually("the command has passed its record on", func() error {
			return stdio.Control(in, func(fd int) error {
				unread, _, err := syscall.Recvfrom(fd, make([]byte, 1024), syscall.MSG_PEEK)
				if err == nil && unread != lines*lineSize {
					err = fmt.Errorf("the socket holds %d bytes", unread)
				}
				return err
			})
		})
	}
	first := c.publish(gateway, "t", record)
	awaitUnread(1)
	c.eventually("the position has passed what the reader took", func() error {
		newest := c.publish(gateway, "t", record)
		awaitUnread(2)
		position := append(c.positionsIn(0, "n"), admin.Consumer{})[0].Position
		if position >= newest.Commit {
			t.Fatal("the position has passed a record that lies in the socket")
		}
		if _, err := io.ReadFull(in, make([]byte, lineSize)); err != nil || position >= first.Commit {
			return err
		}
		return fmt.Errorf("it is at %d", position)
	})
}
