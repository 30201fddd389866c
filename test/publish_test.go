package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/pki"
)

// A piped command has its standard input held open by the test.
type piped struct {
	*cluster
	cmd    *exec.Cmd
	stdin  io.WriteCloser
	output bytes.Buffer
}

func (c *cluster) pipe(args ...string) *piped {
	c.t.Helper()
	line := c.folderArgs(args...)
	p := &piped{cluster: c, cmd: exec.CommandContext(c.ctx(), line[0], line[1:]...)}
	p.cmd.Stdout, p.cmd.Stderr = &p.output, &p.output
	var err error
	p.stdin, err = p.cmd.StdinPipe()
	c.must(err, p.cmd.Start())
	return p
}

func (p *piped) send(text string) *piped {
	_, _ = io.WriteString(p.stdin, text) // a command that has ended is judged by its exit
	return p
}

func (p *piped) end() *piped {
	_ = p.stdin.Close()
	return p
}

// exits waits for the command to end by itself, with this code and these words.
func (p *piped) exits(code int, words ...string) {
	p.t.Helper()
	_ = p.cmd.Wait()
	if got := p.cmd.ProcessState.ExitCode(); got != code {
		p.t.Fatalf("%q ended with %v, want exit status %d:\n%s", p.cmd.Args[1:], p.cmd.ProcessState, code, &p.output)
	}
	for _, word := range words {
		if !strings.Contains(p.output.String(), word) {
			p.t.Errorf("%q did not print %q:\n%s", p.cmd.Args[1:], word, &p.output)
		}
	}
}

func (c *cluster) awaitPayloads(prefix, want string) {
	c.t.Helper()
	c.eventually("the lines are stored", func() error {
		if got := c.command([]string{"consume", prefix}); got != want {
			return fmt.Errorf("%s holds %q, want %q", prefix, got, want)
		}
		return nil
	})
}

func TestResumeSucceedsOnlyIfEveryLineIsStored(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	_, credential := c.issueByCommand("gw --role gateway --topics valves/")
	resume := func(t *testing.T, outbox, topic, input string, more ...string) *piped {
		c := &cluster{c.Cluster, t}
		return c.pipe(append([]string{"publish", topic, "--credential", credential, "--outbox", outbox, "--resume"}, more...)...).send(input).end()
	}
	t.Run("another topic", func(t *testing.T) {
		outbox := filepath.Join(t.TempDir(), "outbox")
		resume(t, outbox, "valves/7", "open\n").exits(0)
		resume(t, outbox, "valves/8", "open\n").exits(1, "another topic")
		resume(t, outbox, "valves/7", "open\n").exits(0, "skipped 1")
		resume(t, outbox, "valves/8", "open\n", "--resume=false").exits(0)
		c.awaitPayloads("valves/", "open\nopen\n")
	})
	t.Run("the same bytes in other lines", func(t *testing.T) {
		outbox := filepath.Join(t.TempDir(), "outbox")
		resume(t, outbox, "valves/9", "1\n23\n").exits(0)
		resume(t, outbox, "valves/9", "12\n3\n").exits(1, "are not those")
	})
	t.Run("refused lines", func(t *testing.T) {
		outbox := filepath.Join(t.TempDir(), "outbox")
		resume(t, outbox, "pumps/1", "on\noff\n").exits(1, "no right")
		resume(t, outbox, "pumps/1", "on\noff\n").exits(1, "lines 1 to 2 did not run")
		resume(t, outbox, "valves/10", "on\n", "--resume=false").exits(0)
		resume(t, outbox, "valves/10", "on\noff\n").exits(0)
		c.awaitPayloads("valves/10", "on\noff\n")
	})
}

func TestResumeRemembersLinesThatEndedUnknown(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	_, credential := c.issueByCommand("gw --role gateway --all-topics")
	args := []string{"publish", "meter", "--credential", credential, "--outbox", filepath.Join(t.TempDir(), "outbox"), "--resume"}
	first := c.pipe(append(args, "--timeout", "2s")...).send("one\n")
	c.awaitPayloads("meter", "one\n")
	c.agree()
	c.must(c.EachReplica((*local.Replica).Pause))
	first.send("two\n").end().exits(1, "left in the outbox")
	c.must(c.EachReplica((*local.Replica).Kill))
	dir, _ := c.salvaged("0")
	next := c.launchSuccessor(dir)
	next.ready()
	next.pipe(args...).send("one\ntwo\n").end().exits(1, "may have run: 1")
	next.pipe(args...).send("one\ntwo\nthree\n").end().exits(1, "line 2 may have run")
	next.awaitPayloads("meter", "one\nthree\n")
}

func TestPublishFromAPipeThatStaysOpen(t *testing.T) {
	shared := startCalm(t, local.Options{Replicas: 3, Edges: 1}).Cluster
	t.Run("each line goes as it arrives", func(t *testing.T) {
		c := &cluster{shared, t}
		p := c.pipe("publish", "slow").send("1\n")
		c.awaitPayloads("slow", "1\n")
		p.send("\ufefftw").send("o\r").send("\n\nthr")
		c.awaitPayloads("slow", "1\ntwo\n")
		c.must(p.cmd.Process.Signal(syscall.SIGTERM))
		p.exits(1, "published 2 records", "interrupted")
		c.awaitPayloads("slow", "1\ntwo\n")
	})
	t.Run("refusals end it", func(t *testing.T) {
		c := &cluster{shared, t}
		_, credential := c.issueByCommand("narrow --role gateway --topics own/")
		c.pipe("publish", "other", "--credential", credential).send("reading\n").exits(1, "no right")
	})
	t.Run("a revocation ends it", func(t *testing.T) {
		c := &cluster{shared, t}
		_, credential := c.issueByCommand("stolen --role gateway --all-topics")
		p := c.pipe("publish", "stolen", "--credential", credential).send("reading\n")
		c.awaitPayloads("stolen", "reading\n")
		c.command(argv("credential revoke stolen"))
		p.exits(1, "revoked")
	})
}

func TestPublishGivesUpAtItsTimeout(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	_, credential := c.issueByCommand("gw --role gateway --all-topics")
	boxed := []string{"publish", "boxed", "--credential", credential, "--outbox", filepath.Join(t.TempDir(), "outbox")}
	connected := c.pipe("publish", "meter", "--timeout", "2s").send("one\n")
	c.awaitPayloads("meter", "one\n")
	c.must(c.Replicas[0].Pause(), c.Replicas[1].Pause(), c.Edges[0].Pause()) // an edge that runs may say that it has dropped the write
	connected.send("two\n").exits(1, "gave up", "may have run: 1")
	c.must(c.Edges[0].Resume())
	c.pipe(append(boxed, "--timeout", "2s")...).send("kept\n").end().exits(1, "gave up", "left in the outbox")
	c.must(c.Replicas[0].Resume(), c.Replicas[1].Resume())
	c.command(append(boxed, os.DevNull))
	c.awaitPayloads("boxed", "kept\n")
}

func TestPublishWithAnOutboxEndsWhenItCannotSend(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	boxed := func(credential string, more ...string) *piped {
		return c.pipe(append([]string{"publish", "boxed", "--credential", credential, "--outbox", credential + ".outbox"}, more...)...)
	}
	authority, err := pki.NewAuthority(false)
	c.must(err)
	issued, err := authority.Issue(pki.Identity{Name: "stranger", Role: pki.RoleGateway})
	c.must(err)
	stranger := filepath.Join(t.TempDir(), "stranger.pem")
	c.must(os.WriteFile(stranger, issued.PEM(), 0o600))
	boxed(stranger).send("kept\n").end().exits(1, "does not accept", "left in the outbox")

	_, credential := c.issueByCommand("gw --role gateway --all-topics")
	c.must(c.Edges[0].Pause())
	boxed(credential, "--timeout", "100ms").send("kept\n").end().exits(1, "left in the outbox")
	boxed(credential, "--timeout", "100ms").exits(1, "gave up") // its input stays open and quiet
}

func TestAParallelRunConnectsBesideASilentEdge(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 2})
	c.must(c.Edges[0].Pause())
	c.pipe("publish", "many", "--parallel", "64").send("line\n").end().exits(0)
}

func TestRunsOfPublishToOneTopicStayInOrderOnSeveralGroups(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	var want string
	for i := range 16 {
		line := fmt.Sprintln("step", i)
		c.pipe("publish", "valves/7").send(line).end().exits(0)
		want += line
	}
	if got := c.command(argv("consume valves/")); got != want {
		t.Errorf("they are read as %q", got)
	}
}

func TestAPlusInATopicIsNeverStoredAsASpace(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	g := c.gateway("meter").register(1)
	write := fmt.Sprintf("/v1/sessions/%d/requests/1?topic=", g.session)
	c.expectCode(g.credential, http.MethodPut, write+"a/+44", http.StatusBadRequest)
	c.expectCode(g.credential, http.MethodPut, write+"a/%2B44", http.StatusOK)
	formEncoded := fmt.Sprintf("/v1/sessions/%d/requests/2?topic=%s", g.session, url.QueryEscape("b/hall 4+"))
	c.expectCode(g.credential, http.MethodPut, formEncoded, http.StatusOK)
	c.command(argv("topics"), "a/+44", "b/hall 4+")
}

func TestAnInterruptedParallelRunLeavesNoLineOut(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	p := c.pipe("publish", "many", "--parallel", "4").send("0\n")
	c.awaitPayloads("many", "0\n") // a line does not wait for the next
	var text strings.Builder
	for i := range 200 {
		fmt.Fprintf(&text, "%0999d\n", 1+i)
	}
	p.send(text.String()) // more than a pipe holds
	c.must(p.cmd.Process.Signal(syscall.SIGINT))
	p.exits(1, "interrupted")
	stored := strings.Fields(c.command([]string{"consume", "many"}))
	if slices.Sort(stored); len(stored) < 50 || !strings.HasPrefix("0\n"+text.String(), strings.Join(stored, "\n")) {
		t.Errorf("the %d records are not the first lines", len(stored))
	}
	p.exits(1, fmt.Sprint("published ", len(stored), " records"))
}
