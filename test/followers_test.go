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
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/registry"
	"corvale.example/harrowgate/internal/proto/pki"
)

// recordFollower adds a gateway to a folder's register and tells nobody, as an earlier version did.
func (c *cluster) recordFollower(folder config.Cluster, name string) {
	c.must(registry.Of(folder).Record([]registry.Grant{{
		Name: name, Role: pki.RoleGateway, Follow: []string{"commands/" + name + "/"},
		Issued: uint64(time.Now().UnixNano()), Lifetime: config.Duration{Duration: time.Hour},
	}}))
}

func TestCommandsAreHeldForGatewaysThatWereIssuedWithoutTheCluster(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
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
	operator := &cluster{&local.Cluster{Dir: far.Dir, Admin: c.Admin}, t}
	operator.commandFails(argv("status --wait --timeout 50s"), "may delete their commands", "harrowgate restore finish")
	operator.command(argv("restore finish"), "holds commands for every gateway")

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

// documentedBackup makes an operator's folder of what the manual says to back up.
func (c *cluster) documentedBackup() *cluster { return c.copyFolder("cluster.toml", "authority/*") }

func TestAFollowerIsIssuedOnlyOnceTheClusterHoldsItsRecords(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far, unused, out := c.documentedBackup(), c.documentedBackup(), t.TempDir() // no replica can read their registers
	issue := func(name, file string, more ...string) []string {
		return append(argv("credential issue --role gateway --topics reports/ --follow commands/{name}/ "+name), append(more, "--out", filepath.Join(out, file))...)
	}
	far.command(issue("told", "told.pem"))
	far.command(issue("stolen", "stolen.pem"))
	far.command(argv("credential revoke stolen"))
	far.command(issue("stolen", "stolen.pem"))
	f := c.billedLoad()
	for _, name := range []string{"told", "stolen", "nobody"} {
		c.publish(f.gateway, "commands/"+name+"/valves", "open "+name)
	}
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	f.releaseMuch()
	c.command(argv("consume commands/"), "open told\nopen stolen\n")
	c.commandFails(argv("consume commands/nobody/ --after 1"), "--skip-released")
	for _, name := range []string{"told", "stolen"} {
		c.command(append(argv("consume --name valves commands/"+name+"/ --credential"), filepath.Join(out, name+".pem")), "open "+name)
	}

	far.command(argv("credential revoke stolen"))
	c.must(c.EachReplica((*local.Replica).Kill))
	registers := func() int64 {
		return registry.Of(c.Config).RegisterSize() + registry.Of(config.Cluster{Dir: far.Dir}).RegisterSize()
	}
	before := registers()
	unused.commandFails(issue("new", "refused"), "nothing was issued")         // it has never seen the cluster
	c.commandFails(issue("new", "refused", "--offline"), "nothing was issued") // it has replicas' logs
	far.commandFails(issue("stolen", "refused"), "nothing was issued")
	if files, _ := os.ReadDir(out); len(files) != 2 || registers() != before {
		t.Error("a refusal has written something")
	}
}

func TestAnIssueThatFailsLeavesNoHoldThatCannotBeEnded(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: config.MinDiskBudget})
	far, out := c.documentedBackup(), t.TempDir()
	const issue = "credential issue --role gateway --topics reports/ "
	list := filepath.Join(out, "list")
	c.must(os.WriteFile(list, []byte("listed\n"), 0o600))
	far.commandFails(argv(issue+"--follow commands/{name}/ single --out /proc/single.pem"), "/proc")
	far.commandFails(append(argv(issue+"--follow commands/{name}/ --out /proc/fleet --list"), list), "/proc")

	// What a command has done that is killed once the cluster has agreed.
	now := uint64(time.Now().UnixNano())
	c.must(registry.Of(config.Cluster{Dir: far.Dir}).NoteHolds([]string{"killed"}, now))
	c.must(c.Admin.Hold(c.ctx(), []admin.Follower{{Name: "killed", Issued: now, Follow: []string{"commands/killed/"}}}))
	warns := func() bool {
		args := far.folderArgs("status")
		text, _ := exec.CommandContext(c.ctx(), args[0], args[1:]...).CombinedOutput()
		return strings.Contains(string(text), `has not finished for 1 gateways, such as ["killed"]`)
	}
	running, err := folders.Lock(c.ctx(), (&config.Cluster{Dir: far.Dir}), func() {})
	c.must(err)
	if warns() {
		t.Error("status names the gateway while the command still runs")
	}
	c.must(running.Close())
	if !warns() {
		t.Error("status does not name the gateway")
	}
	far.command(append(argv(issue+"killed --out"), filepath.Join(out, "killed.pem")))

	f := c.billedLoad()
	names := []string{"single", "listed", "killed"}
	for _, name := range names {
		c.publish(f.gateway, "commands/"+name+"/valves", "open")
	}
	audit, through := c.caughtUpAs("auditor", client.ConsumerConfig{Name: "audit", Prefix: "commands/"})
	c.must(audit.Commit(c.ctx(), through))
	f.releaseMuch()
	for _, name := range names {
		c.commandFails(argv("consume commands/"+name+"/ --after 1"), "--skip-released")
	}
	if warns() {
		t.Error("status still names the gateway")
	}
}

func TestAFolderFromBeforeThePrimaryMovedTellsOfFollowers(t *testing.T) {
	m := startRemoval(t, local.Options{Replicas: 3, Edges: 1})
	stale := m.Config
	stale.Dir = m.documentedBackup().Dir
	m.operator.command(argv("move 2 --host 127.0.0.2"))
	m.arrive(m.Replicas[2])
	m.settle()
	m.recordFollower(stale, "far")
	m.unlessElecting("the moved primary is told", func() error {
		m.operator.command(argv("handover --to 2"))
		unaware, err := admin.Open(stale)
		m.must(err)
		defer unaware.Close()
		return unaware.TellFollowers(m.ctx(), stale)
	})
}

func TestStatusDoesNotSayAllIsWellWhileAHoldIsMissing(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	far := c.documentedBackup()
	c.must(os.WriteFile(filepath.Join(far.Dir, "authority", "issued.txt"), []byte("gw\t{\"role\":\"gateway\",\"follow\":[\n"), 0o600))
	far.commandFails(argv("status --wait --timeout 50s"), "could not be told", "line 1")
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
