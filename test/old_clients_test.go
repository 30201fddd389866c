package test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/proto/pki"
)

const oldPython = `
import sys
from harrowgate import Client
with Client(sys.argv[2:], sys.argv[1]) as client:
    for line in sys.stdin:
        client.publish("old/python", line.strip().encode(), timeout=60)
`

var oldWriters = argv("go python https")

// oldClients are a release's Go and Python clients, and HTTPS callers that follow
// its docs, with credentials that it issued. Each writer sends numbered lines
// without pause. They are read by its consume command, and over HTTPS.
type oldClients struct {
	*cluster
	release
	folder  string
	stop    context.CancelFunc
	writing errgroup.Group
	sent    [3]int // by writer, once writing has ended

	web      *http.Client
	webAfter uint64
	webLines []string
}

func (r release) startClients(c *cluster) *oldClients {
	o := &oldClients{cluster: c, release: r, folder: c.t.TempDir()}
	o.web = o.httpClient(o.credential("web", "consumer"))
	consumed, err := os.Create(filepath.Join(o.folder, "consumed"))
	c.must(err)
	edges := strings.Join(c.Gateways(), ",")
	consume := o.program(r.binary, "consume", "old/", "--follow", "--name", "old", "--edges", edges, "--credential", o.credential("reader", "consumer"))
	consume.Stdout = consumed
	c.must(consume.Start(), consumed.Close())
	c.t.Cleanup(func() { _ = consume.Wait() })

	var ctx context.Context
	ctx, o.stop = context.WithCancel(c.t.Context())
	c.t.Cleanup(func() { _ = o.writing.Wait() })
	o.feed(ctx, 0, o.program(r.binary, "publish", "old/go", "--edges", edges, "--credential", o.credential("go", "gateway"), "--outbox", o.outbox()))
	o.feed(ctx, 1, o.program("python3", append([]string{"-c", oldPython, o.credential("python", "gateway")}, c.Gateways()...)...))
	caller := raceSession{http: o.httpClient(o.credential("https", "gateway"))}
	o.writing.Go(func() error { return o.putLines(ctx, &caller) })
	return o
}

func (o *oldClients) outbox() string { return filepath.Join(o.folder, "outbox") }

func (o *oldClients) credential(name, role string) (file string) {
	file = filepath.Join(o.folder, name+".pem")
	o.run(o.cluster, "credential", "issue", name, "--role", role, "--topics", "old/", "--out", file)
	return file
}

func (o *oldClients) httpClient(file string) *http.Client {
	credential, err := pki.Load(file)
	o.must(err)
	transport := &http.Transport{TLSClientConfig: credential.ClientTLS(pki.RoleEdge)}
	o.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 10 * time.Second}
}

func (o *oldClients) program(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(o.t.Context(), name, args...)
	cmd.Dir, cmd.Stderr = filepath.Join(o.source, "clients", "python"), o.t.Output()
	return cmd
}

// nextLine returns a writer's next line when it is due, or "" at the end.
func (o *oldClients) nextLine(ctx context.Context, writer int) string {
	select {
	case <-ctx.Done():
		return ""
	case <-time.After(20 * time.Millisecond):
		o.sent[writer]++
		return fmt.Sprint(oldWriters[writer], " ", o.sent[writer])
	}
}

func (o *oldClients) feed(ctx context.Context, writer int, cmd *exec.Cmd) {
	stdin, err := cmd.StdinPipe()
	o.must(err, cmd.Start())
	o.writing.Go(func() error {
		for line := o.nextLine(ctx, writer); line != ""; line = o.nextLine(ctx, writer) {
			_, _ = fmt.Fprintln(stdin, line) // it is judged by its exit
		}
		_ = stdin.Close()
		return cmd.Wait()
	})
}

// putLines registers, makes a few writes and closes, again and again.
func (o *oldClients) putLines(ctx context.Context, caller *raceSession) (err error) {
	edge := 0
	insist := func(method, path, body string, want ...string) (a httpAnswer) {
		for err == nil && o.t.Context().Err() == nil {
			var lost error
			if a, lost = caller.call(method, o.HTTP()[edge%2]+"/v1/"+path, body); lost == nil && a.Result != "retry_later" {
				if !strings.Contains(strings.Join(want, " "), a.Result) {
					err = fmt.Errorf("%s %s was answered %+v", method, path, a)
				}
				break
			}
			edge++
			time.Sleep(20 * time.Millisecond)
		}
		return a
	}
	for since := uint64(0); err == nil && ctx.Err() == nil; {
		nonce := make([]byte, 16)
		_, _ = rand.Read(nonce)
		session := insist(http.MethodPost, "sessions", fmt.Sprintf(`{"nonce": "%x", "since": %d}`, nonce, since), "registered").Session
		for n := 1; n <= 10; n++ {
			if line := o.nextLine(ctx, 2); line != "" {
				insist(http.MethodPut, fmt.Sprintf("sessions/%d/requests/%d?topic=old/https", session, n), line, "applied", "replayed")
			}
		}
		since = insist(http.MethodDelete, fmt.Sprint("sessions/", session), "", "closed").Commit
	}
	return err
}

// readOverHTTPS goes on from where it last stopped, at one edge.
func (o *oldClients) readOverHTTPS(edge int) error {
	response, err := o.web.Get(fmt.Sprint(o.HTTP()[edge], "/v1/records?prefix=old/&after=", o.webAfter))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return cmp.Or(err, fmt.Errorf("%s: %s", response.Status, body))
	}
	for line := range bytes.Lines(body) {
		var r struct {
			Commit  uint64
			Payload []byte
		}
		o.must(json.Unmarshal(line, &r))
		o.webAfter, o.webLines = r.Commit, append(o.webLines, string(r.Payload))
	}
	return nil
}

// count requires each writer's lines to be there once and in order, and counts them.
func (o *oldClients) count(reader string, lines []string) (counts [3]int) {
	for _, line := range lines {
		for writer, name := range oldWriters {
			if strings.HasPrefix(line, name) {
				if counts[writer]++; line != fmt.Sprint(name, " ", counts[writer]) {
					o.t.Fatalf("%s gave %q after %s's line %d", reader, line, name, counts[writer]-1)
				}
			}
		}
	}
	return counts
}

// read returns how many of each writer's lines both readers have.
func (o *oldClients) read() (counts [3]int) {
	for edge := range o.Edges {
		o.eventually("the records are read over HTTPS", func() error { return o.readOverHTTPS(edge) })
	}
	counts = o.count("HTTPS", o.webLines)
	o.eventually("the release's consumer has as many", func() error {
		text, err := os.ReadFile(filepath.Join(o.folder, "consumed"))
		o.must(err)
		lines := strings.Split(string(text), "\n")
		for writer, n := range o.count("the release's consumer", lines[:len(lines)-1]) {
			if n < counts[writer] {
				return fmt.Errorf("it has %d of %d by %s", n, counts[writer], oldWriters[writer])
			}
		}
		return nil
	})
	return counts
}

// progress waits until more of every writer's lines have been stored and read.
func (o *oldClients) progress() {
	o.t.Helper()
	before := o.read()
	o.eventually("the release's clients go on", func() error {
		for writer, n := range o.read() {
			if n == before[writer] {
				return fmt.Errorf("%s is still at line %d", oldWriters[writer], n)
			}
		}
		return nil
	})
}

// finish requires every writer to end well, and every line to be read.
func (o *oldClients) finish() {
	o.t.Helper()
	o.stop()
	o.must(o.writing.Wait())
	if got := o.read(); got != o.sent {
		o.t.Errorf("%q sent %v lines, and %v are stored", oldWriters, o.sent, got)
	}
}
