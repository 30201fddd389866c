package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

const commandPrefix = "commands/valve/"

// A valve is a gateway that follows commandPrefix.
type valve struct {
	*cluster
	credential *pki.Credential
	file       string
}

func (c *cluster) valve() *valve {
	credential, file := c.issueByCommand("valve --role gateway --topics reports/ --follow " + commandPrefix)
	return &valve{c, credential, file}
}

func (d *valve) listen() *client.Consumer {
	credential, err := client.ParseCredential(d.credential.PEM())
	d.must(err)
	listener, err := client.NewConsumer(client.ConsumerConfig{Edges: d.Gateways(), Credential: credential, Prefix: commandPrefix})
	d.must(err)
	d.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// describeRecord gives a record as its headers and its payload, and marks one that has expired.
func describeRecord(r *client.Record) string {
	var text strings.Builder
	for _, h := range r.Headers {
		fmt.Fprintf(&text, "%s=%q ", h.Name, h.Value)
	}
	return text.String() + "[" + string(r.Payload) + "]" + map[bool]string{true: " expired"}[r.Expired]
}

// expectRead requires a consumer's records and notices, in commit order, until it has caught up with as many.
func (c *cluster) expectRead(consumer *client.Consumer, want ...string) {
	c.t.Helper()
	var got []string
	for batch := (client.Batch{}); !batch.CaughtUp || len(got) < len(want); {
		var err error
		batch, err = consumer.Next(c.ctx())
		c.must(err)
		records := slices.Concat(batch.Records, batch.Expired)
		slices.SortFunc(records, func(a, b client.Record) int { return int(a.Commit - b.Commit) })
		for i := range records {
			got = append(got, describeRecord(&records[i]))
		}
	}
	if !slices.Equal(got, want) {
		c.t.Fatalf("read %q, want %q", got, want)
	}
}

// awaitExpired waits until the back office finds so many records to have expired.
func (c *cluster) awaitExpired(count int) {
	c.t.Helper()
	c.eventually("the records expire", func() error {
		if out := c.command(argv("consume --json " + commandPrefix)); strings.Count(out, `"expired":true`) != count {
			return errors.New(out)
		}
		return nil
	})
}

func commandFor(payload string, life time.Duration) client.Write {
	return client.Write{
		Topic: commandPrefix + "7", Payload: []byte(payload), Expires: time.Now().Add(life), Headers: []client.Header{{Name: "by", Value: []byte("go")}},
	}
}

func (c *cluster) send(from *client.Client, writes ...client.Write) {
	c.t.Helper()
	for _, w := range writes {
		_, err := from.PublishWrite(c.ctx(), w)
		c.must(err)
	}
}

func (c *cluster) firstSince(web *pki.Credential) uint64 {
	var since struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(web, http.MethodGet, "since", "")), &since))
	return since.Commit
}

func TestHeadersAndExpiriesGoFromEveryWriterToEveryReader(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, web := c.valve(), c.issue("web", pki.RoleGateway)
	c.send(c.client("control", 4), commandFor("go stale", 200*time.Millisecond), commandFor("go valid", time.Hour))
	for _, life := range []string{"200ms", "1h"} {
		c.pipe("publish", commandPrefix+"7", "--expires", life, "--header", "by=publish", "--header", "by=a=b,c").send("publish " + life + "\n").end().exits(0)
	}
	put := func(nonce int, query string) string {
		return fmt.Sprintf("writes/%032x?topic=%s7&finished=%032x&%s", nonce, commandPrefix, nonce-1, query)
	}
	stale := put(1, fmt.Sprintf("since=%d&expires=2020-01-01T00:00:00Z&header=by=%%ff%%00", c.firstSince(web)))
	c.expectBody(web, http.MethodPut, stale, "https stale", `"applied"`)
	c.expectBody(web, http.MethodPut, strings.Replace(stale, "2020", "2099", 1), "https stale", `"replayed"`)
	c.expectBody(web, http.MethodPut, stale+"&header=more=1", "https stale", `"conflict"`)
	var reply struct{ Commit uint64 }
	c.must(json.Unmarshal([]byte(c.expectBody(web, http.MethodPut, stale, "https stale")), &reply))
	c.expectBody(web, http.MethodPut, put(2, fmt.Sprintf("since=%d&expires_in=1h", reply.Commit)), "https valid", `"applied"`)
	c.expectBody(web, http.MethodPut, put(3, "since=1&header=nameless"), "", "NAME=VALUE")
	c.expectBody(web, http.MethodPut, put(3, "since=1&expires=10m"), "", "neither Unix milliseconds nor a time")
	c.awaitExpired(3)

	const byGo, byPublish, byWeb = `by="go" `, `by="publish" by="a=b,c" `, `by="\xff\x00" `
	c.expectRead(c.consumer(client.ConsumerConfig{Prefix: commandPrefix}),
		byGo+"[go stale] expired", byGo+"[go valid]", byPublish+"[publish 200ms] expired", byPublish+"[publish 1h]", byWeb+"[https stale] expired", "[https valid]")
	c.expectRead(valve.listen(),
		byGo+"[] expired", byGo+"[go valid]", byPublish+"[] expired", byPublish+"[publish 1h]", byWeb+"[] expired", "[https valid]")

	office := c.expectBody(c.issue("office", pki.RoleConsumer), http.MethodGet, "records?cursor=0&prefix="+commandPrefix, "",
		`"headers":[{"name":"by","value_base64":"/wA="}],"expires":"2020-01-01T00:00:00.000Z","expired":true,"payload":"aHR0cHMgc3RhbGU="`)
	if lines := c.command(argv("consume --json " + commandPrefix)); lines != office {
		t.Errorf("consume gives\n%sand HTTPS\n%s", lines, office)
	}
	for query, want := range map[string][3]int{"": {3, 3, 0}, "&notices=true": {6, 3, 3}, "&limit=1": {1, 1, 0}} {
		lines := c.expectBody(valve.credential, http.MethodGet, "records?prefix="+commandPrefix+query, "", `"expires_in_ms":35`)
		if got := [3]int{strings.Count(lines, "\n"), strings.Count(lines, `"payload"`), strings.Count(lines, `"expired"`)}; got != want {
			t.Errorf("with %q the gateway got these lines:\n%s", query, lines)
		}
	}
	out := c.command([]string{"consume", commandPrefix, "--credential", valve.file}, "go valid\n", "publish 1h\n", "https valid\n")
	if strings.Contains(out, "stale") || strings.Contains(out, "200ms") {
		t.Errorf("consume gave the gateway %q", out)
	}
}

func TestACommandDoesNotOutliveItsExpiryInAClientThatHoldsIt(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	listener, control := c.valve().listen(), c.client("control", 4)
	c.expectRead(listener)
	short := commandFor("short", time.Second)
	c.send(control, short, commandFor("long", time.Hour))
	time.Sleep(time.Until(short.Expires)) // the listener has read ahead
	c.expectRead(listener, `by="go" [] expired`, `by="go" [long]`)

	short = commandFor("slow to act on", 3*time.Second)
	c.send(control, short)
	var batch client.Batch
	for len(batch.Records)+len(batch.Expired) == 0 {
		next, err := listener.Next(c.ctx())
		c.must(err)
		batch = next
	}
	if r := batch.Records[0]; r.Stale() || r.StaleAt.After(short.Expires.Add(5*time.Millisecond)) {
		t.Fatalf("a command that expires at %v came as %+v", short.Expires, r)
	}
	if time.Sleep(time.Until(short.Expires) + 5*time.Millisecond); !batch.Records[0].Stale() {
		t.Fatal("it is not stale after its expiry")
	}
}

func TestExpiriesHoldThroughAFailoverAndATotalOutage(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	valve, control := c.valve(), c.client("control", 4)
	c.send(control, commandFor("days", 48*time.Hour))

	// The write waits for a quorum until it has expired. It is stored all the same.
	primary, backups := c.roles()
	c.must(backups[0].Pause(), backups[1].Pause())
	late, stored := commandFor("late", 500*time.Millisecond), make(chan error, 1)
	c.must(control.PublishAsync(c.ctx(), late, func(_ client.Result, err error) { stored <- err }))
	time.Sleep(time.Until(late.Expires))
	c.must(primary.Kill(), backups[0].Resume(), backups[1].Resume())
	c.must(<-stored, primary.Start())
	c.expectRead(valve.listen(), `by="go" [days]`, `by="go" [] expired`)

	// Nothing counts the time, so deadlines end. Expiries do not.
	c.ready()
	outage := commandFor("outage", time.Second)
	c.send(control, outage)
	c.must(c.EachReplica((*local.Replica).Kill), c.Edges[0].Kill())
	time.Sleep(time.Until(outage.Expires))
	c.must(c.EachReplica((*local.Replica).Start), c.Edges[0].Start())
	c.ready()
	after := commandFor("after", time.Second)
	c.send(control, after, commandFor("valid", time.Hour))
	time.Sleep(time.Until(after.Expires))
	c.expectRead(valve.listen(), `by="go" [days]`, `by="go" [] expired`, `by="go" [] expired`, `by="go" [] expired`, `by="go" [valid]`)
}

func TestKeptCopiesHaveHeadersAndExpiries(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	valve := c.valve()
	c.send(c.client("control", 4), commandFor("stale", time.Millisecond), commandFor("valid", time.Hour))
	c.billedLoad().write(2 * config.MinDiskBudget)
	c.expectRead(valve.listen(), `by="go" [] expired`, `by="go" [valid]`)
}

func TestReadersOfVersion040AndExpiries(t *testing.T) {
	old, today := buildRelease(t, releases.Format4), localtest.Binary(t)
	c := old.startAs(t, local.Options{Replicas: 3, Edges: 1})
	c.upgradeWithAStop()
	c.send(c.client("control", 4), commandFor("stale", time.Millisecond), commandFor("valid", time.Hour))
	run := func(binary string, args ...string) string {
		command := exec.CommandContext(c.ctx(), binary, append(args, "--dir", c.Dir)...)
		command.Stderr = os.Stderr
		out, err := command.Output()
		c.must(err)
		return string(out)
	}
	file := t.TempDir() + "/valve.pem"
	run(today, append(argv("credential issue valve --role gateway --topics reports/ --follow "+commandPrefix), "--out", file)...)
	if office, valve := run(old.binary, "consume", commandPrefix), run(old.binary, "consume", commandPrefix, "--credential", file); office != "stale\nvalid\n" || valve != "valid\n" {
		t.Errorf("a consumer of version 0.4.0 got %q, and a gateway %q", office, valve)
	}
}

func TestALineExpiresInTheOutboxOfPublish(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	valve, outbox := c.valve(), filepath.Join(t.TempDir(), "outbox")
	_, control := c.issueByCommand("control --role gateway --topics commands/")
	publish := func(line string, flags ...string) *piped {
		return c.pipe(append([]string{"publish", commandPrefix + "7", "--credential", control, "--outbox", outbox}, flags...)...).send(line).end()
	}
	c.must(c.Edges[0].Kill())
	publish("stale\n", "--expires", "300ms", "--header", "n=1", "--timeout", "500ms").exits(1)
	publish("valid\n", "--expires", "1h", "--header", "n=2", "--timeout", "500ms").exits(1)
	c.must(c.Edges[0].Start())
	c.ready()
	publish("").exits(0)
	c.expectRead(valve.listen(), `n="1" [] expired`, `n="2" [valid]`)

	listen := []string{"consume", commandPrefix, "--credential", valve.file, "--name", "commands", "--exec", "sed 's/^/ran /' >&2"}
	c.pipe(listen...).end().exits(0, "ran valid\n", "and is left out")
	if out := c.service(append(listen[:len(listen)-1], "cat")); out != "" {
		t.Errorf("its position has passed both, and it was then given %q", out)
	}
}
