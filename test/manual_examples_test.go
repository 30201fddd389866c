package test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/slow"
)

// quoted returns the first group of each match in a page of the documents.
func quoted(t testing.TB, page, pattern string) (found []string) {
	t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(fileText("../"+page), -1) {
		found = append(found, match[1])
	}
	if len(found) == 0 {
		t.Fatalf("%s has nothing like %s", page, pattern)
	}
	return found
}

func TestTheManualsPythonConsumerCommitsOnlyWhatItHasWritten(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway := c.client("gw", 1)
	for _, page := range []string{"docs/manual/consume.md", "clients/python/README.md"} {
		program := quoted(t, page, "```python\n([^`]*import Consumer[^`]*)```")[0]
		program = strings.NewReplacer(`"edge1:7500", "edge2:7500"`, fmt.Sprintf("%q", c.Gateways()[0]), "billing.pem", c.readerFile("billing")).Replace(program)
		saved, err := os.Create(filepath.Join(t.TempDir(), "saved"))
		c.must(err)
		cmd := exec.CommandContext(c.ctx(), "python3", "-E", "-c", program)
		cmd.Dir, cmd.Stdout, cmd.Stderr = "../clients/python", saved, t.Output()
		c.must(cmd.Start(), saved.Close())
		c.awaitStored("billing", c.publish(gateway, "meters/7", page))
		c.must(cmd.Process.Signal(syscall.SIGKILL))
		if _ = cmd.Wait(); !strings.Contains(fileText(saved.Name()), page) {
			t.Errorf("the program in %s has committed a record, and written %q", page, fileText(saved.Name()))
		}
	}
}

func TestTheManualTakesNoSinceFromAnError(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the manual's example needs curl")
	}
	var calls atomic.Int32
	edge := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1)%2 == 0 {
			fmt.Fprint(w, `{"result":"ok","commit":12}`)
			return
		}
		http.Error(w, `{"result":"retry_later","retry_after_ms":200}`, http.StatusServiceUnavailable)
	}))
	defer edge.Close()
	for _, line := range append(quoted(t, "docs/manual/publish.md", `(?m)^(SINCE=.*)$`), quoted(t, "docs/reference/http.md", `(?m)^(since=.*/v1/since.*)$`)...) {
		calls.Store(0)
		script := fmt.Sprintf("gateway() { curl -sS --noproxy '*' \"$@\"; }; URL=%s\n%s\necho $SINCE$since", edge.URL, line)
		if out, err := exec.CommandContext(t.Context(), "sh", "-c", script).Output(); err != nil || string(out) != "12\n" {
			t.Errorf("%s gave %q: %v", line, out, err)
		}
	}
}

func TestTheManualsExactlyOnceConsumerIsSafeWhenCopiesOverlap(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	gateway, database := c.client("gw", 1), filepath.Join(t.TempDir(), "billing.db")
	program := quoted(t, "docs/manual/consume.md", "```python\n([^`]*import sqlite3[^`]*)```")[0]
	program = strings.NewReplacer(`"edge1:7500", "edge2:7500"`, fmt.Sprintf("%q", c.Gateways()[0]),
		"billing.pem", c.readerFile("billing"), "billing.db", database).Replace(program)
	python := func(program string) *exec.Cmd {
		cmd := exec.CommandContext(c.ctx(), "python3", "-E", "-c", program)
		cmd.Dir, cmd.Stderr = "../clients/python", t.Output()
		return cmd
	}
	query := func(sql string) string {
		rows, err := python(fmt.Sprintf(`import sqlite3; print(*(r[0] for r in sqlite3.connect(%q).execute(%q)))`, database, sql)).Output()
		c.must(err)
		return string(rows)
	}
	ended := make(chan error, 2)
	startCopy := func() *exec.Cmd {
		cmd := python(program)
		c.must(cmd.Start())
		go func() { ended <- cmd.Wait() }()
		return cmd
	}

	older := startCopy()
	c.awaitStored("billing", c.publish(gateway, "meters/7", "1"))
	first := query("SELECT owner FROM progress")
	newer := startCopy()
	c.eventually("the newer copy has started", func() error {
		if query("SELECT owner FROM progress") == first {
			return errors.New("it has not")
		}
		return nil
	})
	c.publish(gateway, "meters/7", "2") // which both copies are given
	if err := <-ended; older.ProcessState == nil || older.ProcessState.ExitCode() != 1 {
		t.Fatalf("a copy ended with %v, and the older one with %v", err, older.ProcessState)
	}
	c.awaitStored("billing", c.publish(gateway, "meters/7", "3"))
	c.must(newer.Process.Kill())
	<-ended
	if rows := query("SELECT CAST(payload AS TEXT) FROM readings"); rows != "1 2 3\n" {
		t.Errorf("the table has %q", rows)
	}
}
