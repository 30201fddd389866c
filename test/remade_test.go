package test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/recordline"
)

// lastPayload ends the log, so a program that prints it has read to the end.
const lastPayload = "the last record"

// A sleeper is a reader with a credential and a position of its name. Its function
// reads to the end of the log, and returns another that goes on, and reports
// whether it was told that it has missed records.
type sleeper func(c *cluster, name, prefix string) (wake func() (told bool))

var sleepers = map[string]sleeper{
	"go": func(c *cluster, name, prefix string) func() bool {
		consumer, _ := c.caughtUpAs(name, client.ConsumerConfig{Name: name, Prefix: prefix})
		return func() bool { return c.truncates(consumer) }
	},
	"go-that-commits": func(c *cluster, name, prefix string) func() bool {
		consumer, through := c.caughtUpAs(name, client.ConsumerConfig{Name: name, Prefix: prefix})
		return func() bool { return consumer.Commit(c.ctx(), through) != nil && c.truncates(consumer) }
	},
	"go-that-restarts": func(c *cluster, name, prefix string) func() bool {
		consumer, through := c.caughtUpAs(name, client.ConsumerConfig{Name: name, Prefix: prefix})
		c.must(consumer.Close())
		return func() bool {
			return c.truncates(c.consumerAs(name, client.ConsumerConfig{Name: name, Prefix: prefix, After: through}))
		}
	},
	"go-without-a-name": func(c *cluster, name, prefix string) func() bool {
		consumer, _ := c.caughtUpAs(name, client.ConsumerConfig{Prefix: prefix})
		return func() bool { return c.truncates(consumer) }
	},
	"https": func(c *cluster, name, prefix string) func() bool {
		web := c.webReader(name, prefix)
		_, after, _ := web.read(web.open(), 0)
		return func() bool {
			c.positionSucceeds(web.credential, 0, http.MethodPut, fmt.Sprint(name, "?prefix=", prefix, "&commit=", after))
			got, _, code := web.read(after, 0)
			c.t.Logf("%s was answered %d, with %d records after %d", name, code, len(got), after)
			return code == http.StatusGone
		}
	},
	"consume": func(c *cluster, name, prefix string) func() bool {
		return c.sleepingProgram(c.folderArgs("consume", prefix, "--follow", "--discard", "--name", name, "--credential", c.readerFile(name)))
	},
	"python": func(c *cluster, name, prefix string) func() bool {
		return c.sleepingProgram([]string{"python3", "-uc", pythonFollower, c.Gateways()[0], c.readerFile(name), prefix, name})
	},
}

// pythonFollower also waits for the end of its input. It prints so little that no full pipe would hold it
// back, so a SIGCONT from elsewhere would let it keep up with the writer, and miss nothing.
const pythonFollower = `
import sys
from harrowgate import Consumer
for batch in Consumer(sys.argv[1:2], sys.argv[2], sys.argv[3], name=sys.argv[4]):
    for record in batch.records:
        print(record.payload[:20])
        if record.payload == b"early":
            sys.stdin.read()
`

func (c *cluster) consumerAs(credential string, config client.ConsumerConfig) *client.Consumer {
	config.Edges, config.Credential = c.Gateways(), c.clientCredential(credential, pki.RoleConsumer)
	consumer, err := client.NewConsumer(config)
	c.must(err)
	c.t.Cleanup(func() { c.must(consumer.Close()) })
	return consumer
}

func (c *cluster) caughtUpAs(credential string, config client.ConsumerConfig) (consumer *client.Consumer, through uint64) {
	consumer = c.consumerAs(credential, config)
	_, through, _, err := payloadsToEnd(c.ctx(), consumer)
	c.must(err)
	return consumer, through
}

// truncates reads on, and reports whether ErrTruncated comes before the last record.
func (c *cluster) truncates(consumer *client.Consumer) bool {
	for {
		payloads, _, _, err := payloadsToEnd(c.ctx(), consumer)
		if errors.Is(err, client.ErrTruncated) {
			return true
		}
		if err != nil || slices.Contains(payloads, lastPayload) {
			c.t.Log("the reading ended with", err)
			return false
		}
	}
}

func (c *cluster) readerFile(name string) string {
	path := filepath.Join(c.t.TempDir(), name+".pem")
	c.must(os.WriteFile(path, c.issue(name, pki.RoleConsumer).PEM(), 0o600))
	return path
}

// sleepingProgram stops a program once it has printed the record "early".
func (c *cluster) sleepingProgram(args []string) (wake func() bool) {
	cmd, said := exec.CommandContext(c.t.Context(), args[0], args[1:]...), &strings.Builder{}
	cmd.Dir, cmd.Stderr = "../clients/python", said
	input, err := cmd.StdinPipe()
	c.must(err)
	pipe, err := cmd.StdoutPipe()
	c.must(err, cmd.Start())
	out := bufio.NewReader(pipe)
	prints := func(word string) bool {
		for {
			if line, err := out.ReadString('\n'); err != nil || strings.Contains(line, word) {
				return err == nil
			}
		}
	}
	if !prints("early") {
		c.t.Fatalf("%s ended with %v: %s", args[0], cmd.Wait(), said)
	}
	c.must(cmd.Process.Signal(syscall.SIGSTOP))
	return func() bool {
		if c.must(input.Close(), cmd.Process.Signal(syscall.SIGCONT)); prints(lastPayload) {
			c.must(cmd.Process.Kill())
		}
		err := cmd.Wait()
		c.t.Logf("%s ended with %v: %s", args[0], err, said)
		return err != nil && (strings.Contains(said.String(), "have been dropped") || strings.Contains(said.String(), "has been deleted"))
	}
}

// A webReader makes the HTTPS calls of the first release, at the first edge.
type webReader struct {
	*cluster
	credential   *pki.Credential
	name, prefix string
}

func (c *cluster) webReader(name, prefix string) *webReader {
	return &webReader{c, c.issue(name, pki.RoleConsumer), name, prefix}
}

func (w *webReader) call(method, path string) (code int, body []byte) {
	w.eventually(method+" "+path+" is answered", func() error {
		request, err := http.NewRequestWithContext(w.ctx(), method, w.HTTP()[0]+"/v1/"+path, http.NoBody)
		w.must(err)
		response, err := (&http.Transport{TLSClientConfig: w.credential.ClientTLS(pki.RoleEdge), DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if code = response.StatusCode; code == http.StatusServiceUnavailable {
			return errors.New(response.Status)
		}
		body, err = io.ReadAll(response.Body)
		return err
	})
	return code, body
}

func (w *webReader) open() uint64 {
	var answer struct{ Commit uint64 }
	_, body := w.call(http.MethodPost, "positions/"+w.name+"?prefix="+w.prefix)
	w.must(json.Unmarshal(body, &answer))
	return answer.Commit
}

// read returns payloads, and the next after. A limit of 0 is none.
func (w *webReader) read(after uint64, limit int) (payloads []string, next uint64, code int) {
	path := fmt.Sprint("records?prefix=", w.prefix, "&after=", after)
	if limit > 0 {
		path += fmt.Sprint("&limit=", limit)
	}
	code, body := w.call(http.MethodGet, path)
	for line := range strings.Lines(string(body)) {
		var r recordline.Record[string]
		w.must(json.Unmarshal([]byte(line), &r))
		payloads, after = append(payloads, string(r.Payload)), r.Commit
	}
	return payloads, after, code
}

// releaseMuch writes until more has been released than any reader can have read ahead.
// It restarts the edges, whose feeds would still have those records.
func (f *billedLoad) releaseMuch(quiet ...string) {
	f.mayFill = true
	f.write(config.MinDiskBudget, quiet...)
	mark, err := f.gateway.Publish(f.ctx(), "busy/mark", nil)
	f.must(err)
	f.eventually("every replica's floor has passed the mark", func() error {
		f.write(config.MinDiskBudget / 4)
		for i, r := range f.Replicas {
			if floor := f.status(r).Log.Floor; floor < mark.Commit {
				return fmt.Errorf("that of replica %d is %d", i, floor)
			}
		}
		return nil
	})
	_, err = f.gateway.Publish(f.ctx(), "busy/last", []byte(lastPayload))
	f.must(err)
	for _, edge := range f.Edges {
		f.must(edge.Kill(), edge.Start())
	}
	f.ready()
}

// Under "busy/" the new position starts beyond the sleeper. Under "" it starts
// before it, at a record that has been kept.
func TestAPositionThatIsMadeAnewHidesNoLoss(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	f := c.billedLoad()
	for _, write := range [][2]string{{"stray", "kept"}, {"busy/1", "early"}} {
		_, err := f.gateway.Publish(c.ctx(), write[0], []byte(write[1]))
		c.must(err)
	}
	wakers, twins := map[string]func() bool{}, []*webReader{}
	for kind, sleep := range sleepers {
		for suffix, prefix := range map[string]string{"-of-busy": "busy/", "-of-all": ""} {
			twin := c.webReader(kind+suffix, prefix)
			wakers[twin.name], twins = sleep(c, twin.name, prefix), append(twins, twin)
			c.positionSucceeds(twin.credential, 0, http.MethodDelete, twin.name)
		}
	}
	f.releaseMuch()
	for _, twin := range twins {
		if twin.open(); !wakers[twin.name]() {
			t.Errorf("%s passed over released records, and was not told", twin.name)
		}
	}
}

// Released records lie between the kept ones, and a position that began later has missed none.
func TestANewPositionReadsOnAmongKeptRecords(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	f := c.billedLoad()
	f.releaseMuch("stray")
	strays := f.unread["stray"]
	expect := func(reader string, want, got []string, err error) {
		t.Helper()
		if got = slices.DeleteFunc(got, func(p string) bool { return !slices.Contains(strays, p) }); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s read %d of %d kept records, and then: %v", reader, len(got), len(want), err)
		}
	}
	web := c.webReader("late", "")
	for _, position := range []string{"a first position", "one that is made anew"} {
		var opened struct{ Cursor string }
		_, body := web.call(http.MethodPost, "positions/"+web.name+"?prefix=")
		if c.must(json.Unmarshal(body, &opened)); opened.Cursor == "" {
			t.Fatalf("the open was answered %s", body)
		}
		after, all := opened.Cursor, []string{}
		for !slices.Contains(all, strays[2]) {
			page, next, code := web.page(after, 1)
			if all, after = append(all, page...), next; code != http.StatusOK {
				t.Fatalf("a page of %s was answered %d", position, code)
			}
		}
		rest, _, _ := web.page(after, 0)
		expect("HTTPS with "+position, strays, append(all, rest...), nil)

		got, _, _, err := payloadsToEnd(c.ctx(), c.consumerAs(web.name, client.ConsumerConfig{Name: web.name}))
		expect("the client with "+position, strays, got, err)
		if position == "a first position" {
			got, _, _, err = payloadsToEnd(c.ctx(), c.consumerAs(web.name, client.ConsumerConfig{Name: web.name, Cursor: new(client.Cursor(after))}))
			expect("a client that resumes ahead of "+position, strays[3:], got, err)
		}
		c.positionSucceeds(web.credential, 0, http.MethodDelete, web.name)
	}
}
