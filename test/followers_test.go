package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
)

// recordFollower adds a gateway to a folder's register and tells nobody, as an earlier version did.
func (c *cluster) recordFollower(folder config.Cluster, name string) {
	c.must(folder.Record([]config.Grant{{
		Name: name, Role: pki.RoleGateway, Follow: []string{"commands/" + name + "/"},
		Issued: uint64(time.Now().UnixNano()), Lifetime: config.Duration{Duration: time.Hour},
	}}))
}

func TestCommandsAreHeldForGatewaysThatWereIssuedWithoutTheCluster(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	c.recordFollower(c.Config, "near")
	c.eventually("the primary has read the register beside it", func() error {
		if primary, _ := c.roles(); c.status(primary).Register.Size == 0 {
			return errors.New("it has not")
		}
		return nil
	})

	// No replica can see this folder, as on an operator's own machine.
	far := c.Config
	far.Dir = t.TempDir()
	c.must(os.CopyFS(filepath.Join(far.Dir, "authority"), os.DirFS(filepath.Join(c.Dir, "authority"))), far.Save())
	c.recordFollower(far, "far")
	c.must(exec.CommandContext(c.ctx(), c.folderArgs("status")[0], "status", "--wait", "--dir", far.Dir).Run())

	f := c.billedLoad()
	for _, name := range []string{"near", "far", "nobody"} {
		_, err := f.gateway.Publish(c.ctx(), "commands/"+name+"/valves", []byte("open "+name))
		c.must(err)
	}
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	f.releaseMuch()
	c.command(argv("consume commands/"), "open near\nopen far\n")
	c.commandFails(argv("consume commands/nobody/ --after 1"), "--skip-released")
}

func TestIssuingAFollowerWarnsOnlyIfTheClusterCannotBeTold(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	issue := func(name string) string {
		args := c.folderArgs("credential", "issue", name, "--role", "gateway", "--topics", "reports/", "--follow", "commands/{name}/",
			"--out", filepath.Join(t.TempDir(), "gateway.pem"))
		out, err := exec.CommandContext(c.ctx(), args[0], args[1:]...).CombinedOutput()
		c.must(err)
		return string(out)
	}
	c.unlessElecting("a running cluster is told", func() error {
		if out := issue("told"); strings.Contains(out, "could not be told") {
			return errors.New(out)
		}
		return nil
	})
	c.must(c.EachReplica((*local.Replica).Kill))
	c.must(mentions(issue("untold"), []string{"could not be told", "can be deleted", "harrowgate status"}))
}

func TestAFollowerIsNotIssuedBehindTheBackOfAClusterThatHasRun(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	far, file := c.Config, filepath.Join(t.TempDir(), "gateway.pem")
	far.Dir = t.TempDir()
	c.must(os.CopyFS(filepath.Join(far.Dir, "authority"), os.DirFS(filepath.Join(c.Dir, "authority"))), far.Save())
	run := func(args string) (string, error) {
		out, err := exec.CommandContext(c.ctx(), c.folderArgs("status")[0], append(strings.Fields(args), "--dir", far.Dir)...).CombinedOutput()
		return string(out), err
	}
	_, err := run("status --wait")
	c.must(err, os.Remove(filepath.Join(far.Dir, "authority", "started")))
	_, err = run("credential issue first --role gateway --topics reports/ --follow commands/first/ --out " + file + ".first")
	c.must(err, c.EachReplica((*local.Replica).Kill))

	issue := "credential issue gw --role gateway --topics reports/ --follow commands/gw/ --out " + file
	out, err := run(issue)
	if _, missing := os.Stat(file); err == nil || missing == nil {
		t.Fatalf("it was issued: %s", out)
	}
	c.must(mentions(out, []string{"nothing was issued", "--offline"}))
	out, err = run(issue + " --offline")
	c.must(err, mentions(out, []string{"could not be told"}))
	_, err = run(issue) // a rotation asks for no new hold
	c.must(err)
}

func TestAfterADiscardConsumersStopUnlessTheySkip(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	gateway := c.client("gw", 1)
	publish := func(topic string) {
		_, err := gateway.Publish(c.ctx(), topic, []byte(topic))
		c.must(err)
	}
	python := func(skip string) *exec.Cmd {
		const program = `
import sys
from harrowgate import Consumer
for batch in Consumer(sys.argv[1:2], sys.argv[2], "junk/", name="python", skip_released=sys.argv[3] == "skip"):
    print(*["released"][:batch.released], *[r.payload.decode() for r in batch.records], end="")
    if batch.caught_up:
        break
`
		cmd := exec.CommandContext(c.ctx(), "python3", "-c", program, c.Gateways()[0], c.readerFile("python"), skip)
		cmd.Dir = "../clients/python"
		return cmd
	}
	c.command(argv("consume --name wide"))
	c.command(argv("consume junk/ --name narrow"))
	c.must(python("").Run())
	publish("junk/old")
	publish("meters/1")
	c.command(argv("topics junk/ --delete --discard"))
	publish("junk/new")
	c.agree()
	c.must(c.Edges[0].Kill(), c.Edges[0].Start()) // its feed may still have the record
	c.ready()

	c.commandFails(argv("consume --name wide"), "--skip-released")
	c.command(argv("consume --name wide --skip-released"), "meters/1\njunk/new\n")
	c.commandFails(argv("consume junk/ --name narrow"), "--skip-released")
	c.command(argv("consume junk/ --name narrow --skip-released"), "junk/new\n")
	c.command(argv("consume junk/ --name narrow"))
	if out, err := python("").CombinedOutput(); err == nil || !strings.Contains(string(out), "TruncatedError") {
		t.Errorf("the Python consumer printed %q: %v", out, err)
	}
	if out, err := python("skip").CombinedOutput(); err != nil || !strings.Contains(string(out), "released") || !strings.HasSuffix(string(out), "junk/new") {
		t.Errorf("the Python consumer that skips printed %q: %v", out, err)
	}
}
