package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *cluster) folderArgs(args ...string) []string {
	return slices.Concat([]string{localtest.Binary(c.t)}, args, []string{"--dir", c.Dir})
}

// tryCommand runs an operator's command on the cluster, and returns its standard output.
func (c *cluster) tryCommand(args ...string) (string, error) {
	argv := c.folderArgs(args...)
	out, err := localtest.Output(c.t, exec.CommandContext(c.ctx(), argv[0], argv[1:]...))
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%q: %w: %s%s", args, err, out, failed.Stderr)
	}
	return string(out), err
}

// command requires a command to succeed, and to print each of the words.
func (c *cluster) command(args []string, words ...string) string {
	c.t.Helper()
	out, err := c.tryCommand(args...)
	c.must(err)
	for _, word := range words {
		if !strings.Contains(out, word) {
			c.t.Fatalf("%q did not print %q:\n%s", args, word, out)
		}
	}
	return out
}

func commandJSON[T any](c *cluster, args ...string) (result T) {
	c.t.Helper()
	c.must(json.Unmarshal([]byte(c.command(append(args, "--json"))), &result))
	return result
}

func (c *cluster) commandFails(args []string, words ...string) {
	c.t.Helper()
	expectRefusal(c.t, c.folderArgs(args...), words...)
}

// statusSays requires status to print the words now.
func (c *cluster) statusSays(words ...string) { c.t.Helper(); c.output(argv("status"), words...) }

// awaitStatus is for words that take time to come.
func (c *cluster) awaitStatus(words ...string) {
	c.t.Helper()
	c.eventually("status says what is expected", func() error { return mentions(c.output(argv("status")), words) })
}

// output is command for those that an election would spoil.
func (c *cluster) output(args []string, words ...string) (out string) {
	c.t.Helper()
	c.unlessElecting(args[0]+" says what is expected", func() (err error) {
		out, err = c.tryCommand(args...)
		return errors.Join(err, mentions(out, words))
	})
	return out
}

// waitFails requires status --wait to fail, and to name the words.
func (c *cluster) waitFails(timeout string, words ...string) {
	c.t.Helper()
	c.unlessElecting("status --wait names the cause", func() error {
		out, err := c.tryCommand("status", "--wait", "--timeout", timeout)
		// A stall of the machine can also leave an edge without its primary, or a backup silent, for a moment. That is reported first.
		for end := time.Now().Add(localtest.Patience); err != nil && mentions(err.Error(), words) != nil &&
			(strings.Contains(err.Error(), "not every edge is ready") || strings.Contains(err.Error(), "since it is silent")) && time.Now().Before(end); {
			out, err = c.tryCommand("status", "--wait", "--timeout", timeout)
		}
		if failed, ok := errors.AsType[*exec.ExitError](err); !ok || failed.ExitCode() != 1 {
			c.t.Fatalf("status --wait was not refused (%v):\n%s", err, out)
		}
		return mentions(err.Error(), words)
	})
}

// unlessElecting requires a check to pass at once, unless the view changes meanwhile. A stall
// of the machine can bring an election at any time, and status then reports only that.
func (c *cluster) unlessElecting(what string, check func() error) {
	c.t.Helper()
	view := func() uint64 {
		primary, err := c.Admin.Primary(c.ctx())
		c.must(err)
		return primary.View
	}
	before := view()
	if err := check(); err != nil && view() != before {
		c.eventually(what, check)
	} else {
		c.must(err)
	}
}

func mentions(text string, words []string) error {
	for _, word := range words {
		if !strings.Contains(text, word) {
			return fmt.Errorf("%q is not in:\n%s", word, text)
		}
	}
	return nil
}

var argv = strings.Fields

// statusReport spells out the names that scripts rely on.
type statusReport struct {
	Primary  *int   `json:"primary"`
	View     uint64 `json:"view"`
	Problem  string `json:"problem"`
	Waiting  int    `json:"waiting_registrations"`
	Replicas []struct {
		Index    int         `json:"index"`
		Status   string      `json:"status"`
		Commit   wire.Commit `json:"commit"`
		Sessions int         `json:"sessions"`
	} `json:"replicas"`
}

func TestStatusWithReplicasDownFrozenAndWaitedFor(t *testing.T) {
	c := start(t, local.Options{})
	reply := c.gateway("meter").register(1).write(1, "x", wire.Applied)
	c.agree()
	s := commandJSON[statusReport](c, "status", "--wait")
	for i, r := range s.Replicas {
		if r.Index != i || r.Status != "normal" || r.Commit < reply.Commit || r.Sessions != 1 {
			t.Errorf("replica %d is reported as %+v", i, r)
		}
	}
	if s.Primary == nil || s.View == 0 || len(s.Replicas) != 5 {
		t.Fatalf("status is %+v", s)
	}

	primary, backups := c.roles()
	c.must(primary.Pause(), backups[0].Kill(), c.Edges[1].Pause())
	c.awaitSuccessor(primary)
	c.statusSays("no answer from", "connection refused", "one more replica down", "1 of 65536 slots")
	c.waitFails("100ms", "not every replica is normal")
	c.command(argv(fmt.Sprintf("status --wait --except %d,%d,edge-1", primary.Index, backups[0].Index)))

	c.must(backups[1].Kill())
	out, err := c.tryCommand("status", "--json")
	c.must(json.Unmarshal([]byte(out), &s))
	absent := []int{primary.Index, backups[0].Index, backups[1].Index}
	slices.Sort(absent)
	if err == nil || s.Primary != nil || !strings.HasPrefix(s.Problem, "waiting for "+admin.ListReplicas(absent)+":") {
		t.Errorf("without a majority, status gave %v and %s", err, out)
	}
	c.commandFails(argv("limits --sessions 5 --timeout 500ms"), "no primary")
	c.must(primary.Resume(), c.Edges[1].Resume())
}

func TestStatusSaysWhetherADiskIsWhole(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	c.gateway("meter").register(1).write(1, "x", wire.Applied)
	c.agree()
	emptied := c.Replicas[1]
	c.must(c.EachReplica((*local.Replica).Kill), emptied.EmptyDisk(), emptied.Start())
	if c.status(emptied).Whole {
		t.Error("an empty disk is reported as whole")
	}
	if out, _ := c.tryCommand("status"); !strings.Contains(out, "the disk of replica-1 is not whole") {
		t.Errorf("status does not name the empty disk: %s", out)
	}
	c.must(c.Replicas[0].Start(), c.Replicas[2].Start())
	c.eventually("the disk is whole again", func() error {
		if out, err := c.tryCommand("status", "--wait"); err != nil || strings.Contains(out, "not whole") {
			return errors.Join(errors.New(out), err)
		}
		return nil
	})
}

func TestInspectAndEndASession(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	g := c.gateway("meter", "meter").register(2)
	first := g.write(1, "one", wire.Applied)
	outside := g.writes(2, "two")
	outside.Writes[0].Topic = []byte("valves")
	outside.Writes[0].Checksum = wire.Checksum(outside.Writes[0].Topic, outside.Writes[0].Payload)
	g.expectReplies(g.insist(outside), wire.Refused)
	c.agree()

	c.command(argv("credential inspect meter --request 1"), fmt.Sprintf("took effect, at commit %d and offset %d", first.Commit, first.Offset))
	c.command(argv("credential inspect meter --request 2"), "was refused", "outside the certificate's")
	c.command(argv("credential inspect meter --request 3"), "still may")
	c.command(argv("credential inspect stranger --request 3"), "unknown")

	c.command(argv("session end meter"), fmt.Sprint("Ended session ", g.session))
	g.expectResult(g.insist(g.writes(3, "three")), wire.SessionEnded)
	c.commandFails(argv("session end meter"), "has no session")
	c.agree()
	for request, want := range map[string]string{"1": admin.Applied, "2": admin.Refused, "3": admin.NotApplied} {
		seen := commandJSON[struct {
			Replicas []struct{ Outcome admin.Outcome }
		}](c, "credential", "inspect", "meter", "--request", request)
		for i := range c.Replicas {
			if got := seen.Replicas[i].Outcome; got.Result != want || wire.SessionID(got.Session) != g.session {
				t.Errorf("replica %d says %+v, want %s", i, got, want)
			}
		}
	}
}

func TestLimitsChangeOnARunningClusterAndSurviveARestart(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Sessions: 1, Lease: time.Hour})
	c.gateway("first").register(1)
	second := c.gateway("second")
	registration := second.registration(1)
	c.eventually("status shows the waiting registration", func() error {
		second.expectResult(second.ask(registration), wire.RetryLater)
		var s statusReport
		if c.must(json.Unmarshal([]byte(c.output(argv("status --json"))), &s)); s.Waiting != 1 {
			return fmt.Errorf("%d are waiting", s.Waiting)
		}
		return nil
	})
	c.command(argv("credential inspect second"), "every slot is taken")

	c.commandFails(argv("limits --sessions 1048577"), "from 1 to 1048576")
	c.commandFails(argv("limits --lease 30"), "not a duration")
	c.command(argv("limits --sessions 1048576 --lease 2h"))
	c.command(argv("retention --max-age 7d"), "at most 7d")
	second.expectResult(second.insist(registration), wire.Registered)

	c.must(c.EachReplica((*local.Replica).Kill), c.EachReplica((*local.Replica).Start))
	c.ready()
	want := admin.Limits{Sessions: 1 << 20, LeaseMS: 2 * 3600_000, Receipts: 1 << 20, Topics: 1 << 21}
	if got := commandJSON[admin.Limits](c, "limits"); got != want {
		t.Errorf("the limits are %+v, want %+v", got, want)
	}
	if got := commandJSON[admin.Retention](c, "retention"); got != (admin.Retention{MaxAgeMS: 7 * 24 * 3600_000}) {
		t.Errorf("retention is %+v", got)
	}
}

func TestTopicsConsumersAndWhatPinsTheLog(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3})
	const hostile = "b/\u202ex y" // reverses the rest of a line
	gateway, reader := c.client("meter", 1), c.consumer(client.ConsumerConfig{Name: "billing"})
	publish := func(topic string) client.Result {
		result, err := gateway.Publish(c.ctx(), topic, []byte("x"))
		c.must(err)
		return result
	}
	read := publish("a/1")
	_, err := reader.Next(c.ctx())
	c.must(err, reader.Commit(c.ctx(), read.Commit))
	publish(hostile)
	last := publish("a/1")

	topics := commandJSON[struct{ Topics []admin.Topic }](c, "topics", "a/").Topics
	if !slices.Equal(topics, []admin.Topic{{Name: "a/1", Records: 2, LastCommit: last.Commit}}) {
		t.Errorf("topics are %+v", topics)
	}
	if out := c.command(argv("topics"), strconv.Quote(hostile)); strings.Contains(out, "\u202e") {
		t.Errorf("a topic's name reached the terminal raw: %q", out)
	}
	consumers := commandJSON[struct{ Consumers []admin.Consumer }](c, "consumers").Consumers
	if len(consumers) != 1 || consumers[0].Position != read.Commit || consumers[0].Lag != last.Commit-read.Commit {
		t.Errorf("consumers are %+v", consumers)
	}
	c.awaitStatus("pinned by consumer billing")
	c.commandFails(argv("consumers delete biling"), `no consumer is named "biling"`)
	c.command(argv("consumers delete billing"))
	c.command(argv("consumers list --json"), `{"consumers":[]}`)
	c.awaitStatus("pinned by topic a/1")

	c.command(argv("retention --max-age 1ms"))
	c.eventually("the age limit releases unread records", func() error {
		if primary, _ := c.roles(); c.status(primary).Log.Floor < last.Commit {
			return errors.New("the floor is below them")
		}
		return nil
	})
}

func TestHandoverUnderLoad(t *testing.T) {
	c := start(t, local.Options{})
	l := c.startLoad(lightTraffic)
	type moved struct{ Previous, Primary int }
	for _, pick := range []int{3, 0, 2} {
		l.progress()
		_, backups := c.roles()
		to := backups[pick].Index
		if got := commandJSON[moved](c, "handover", "--to", strconv.Itoa(to)); got.Primary != to {
			t.Fatalf("asked for replica %d, got %+v", to, got)
		}
	}
	if got := commandJSON[moved](c, "handover"); got.Primary == got.Previous {
		t.Errorf("got %+v", got)
	}
	_, backups := c.roles()
	c.must(backups[0].Kill())
	c.commandFails(argv("handover --to "+backups[0].Name), "cannot take over")
	c.commandFails(argv("handover --to 5"), "no replica 5")
	c.must(backups[0].Start())
	l.progress()
	l.finish()
}

func TestReplaceCommand(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	g := c.gateway("meter").register(1)
	g.write(1, "one", wire.Applied)
	type replaced struct {
		Revoked bool `json:"predecessor_revoked"`
	}
	expectShutOut := func(r *local.Replica, predecessor string) {
		c.command([]string{"credential", "inspect", r.Name, "--file", predecessor}, "that certificate is revoked")
		c.command([]string{"credential", "inspect", r.Name, "--file", c.Config.CredentialPath(r.Name)}, "show nothing against")
	}

	_, backups := c.roles()
	r := backups[0]
	predecessor := c.keepCopy(c.Config.CredentialPath(r.Name))
	c.commandFails(argv("replace "+r.Name), "is running")
	c.must(r.Pause())
	c.commandFails(argv("replace "+r.Name), "in use by another process")
	c.must(r.Kill())
	c.commandFails(argv("credential revoke "+r.Name), "harrowgate replace")
	if !commandJSON[replaced](c, "replace", r.Name).Revoked {
		t.Error("the predecessor was not revoked")
	}
	c.must(r.Start())
	c.command(argv("status --wait --timeout 50s"))
	expectShutOut(r, predecessor)

	// After a power cut the cluster waits for the replacement, so the revocation comes second.
	c.must(c.EachReplica((*local.Replica).Kill))
	r = backups[1]
	predecessor = c.keepCopy(c.Config.CredentialPath(r.Name))
	_, nextStep, _ := strings.Cut(c.command(argv("replace "+r.Name), "NOT yet revoked"), "run:\n  harrowgate ")
	c.must(c.EachReplica((*local.Replica).Start))
	c.ready()
	c.command(argv(nextStep))
	expectShutOut(r, predecessor)
	c.expectRecords("meter", "one")
}

func (c *cluster) keepCopy(file string) string {
	data, err := os.ReadFile(file)
	kept := filepath.Join(c.t.TempDir(), filepath.Base(file))
	c.must(err, os.WriteFile(kept, data, 0o600))
	return kept
}

func TestRenewEveryCertificateUnderLoad(t *testing.T) {
	c := start(t, local.Options{Replicas: 5})
	l := c.startLoad(lightTraffic)
	oldAdmin := c.keepCopy(c.Config.CredentialPath(pki.AdminName))
	c.commandFails(argv("renew edge-7"), `no node "edge-7"`)
	c.command(argv("renew"), "replica-4", "edge-1")

	nodes := slices.Clone(c.Edges)
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	for _, n := range nodes {
		c.must(n.Stop(), n.Start())
		c.command(argv("status --wait --timeout 50s"))
		c.command([]string{"credential", "revoke", n.Name, "--keep", filepath.Join(n.Dir, config.CredentialFile)})
		l.progress()
	}
	l.finish()

	c.commandFails(argv("credential revoke admin"), "the certificate this command is using")
	c.command([]string{"credential", "revoke", "admin", "--keep", c.Config.CredentialPath(pki.AdminName)})
	c.command(argv("status"))
	c.must(os.Rename(oldAdmin, c.Config.CredentialPath(pki.AdminName)))
	c.commandFails(argv("limits --sessions 1"), "revoked")
}

func TestThrottledListsTheBabblerAlone(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.gateway("honest").register(1).write(1, "x", wire.Applied)
	babbler := c.gateway("babbler").register(wire.MaxWindow)
	for n := range uint64(wire.MaxWindow) {
		babbler.retry(n+1, "x")
	}
	// A window at a time: where a commit takes 20 ms, one repeat after another is within the allowance.
	c.eventually("the edge throttles the babbler", func() error {
		for n := range wire.RequestNum(wire.MaxWindow) {
			babbler.send(babbler.writes(n+1, "x"))
		}
		for range wire.MaxWindow {
			if postponed(babbler.answer()) {
				return nil
			}
		}
		return errors.New("it is still answered")
	})
	if out := c.command(argv("credential throttled"), "babbler", "babbling"); strings.Contains(out, "honest") {
		t.Errorf("an honest gateway is listed:\n%s", out)
	}
	c.command(argv("credential inspect babbler"), "edge 0 throttles it")
	c.must(c.Edges[0].Kill())
	c.commandFails(argv("credential throttled"), "edge 0")
}
