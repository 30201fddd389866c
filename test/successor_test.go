package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
	"corvale.example/harrowgate/internal/ops/salvage"
	"corvale.example/harrowgate/internal/proto/pki"
)

// startParent starts a cluster whose replicas may exit.
func startParent(t *testing.T) *cluster {
	return start(t, local.Options{Replicas: 3, Edges: 1, OnCrash: func(local.Crash) {}})
}

// standby salvages a copy of one replica onto other addresses, and starts that beside the cluster.
func (c *cluster) standby(flags ...string) *cluster {
	c.command(argv("status --wait --timeout 50s"))
	data, out := filepath.Join(c.t.TempDir(), "data"), filepath.Join(c.t.TempDir(), "standby")
	c.must(c.Replicas[2].Stop(), os.CopyFS(data, os.DirFS(c.Replicas[2].Data)), c.Replicas[2].Start())
	far, spare := c.copyFolder("cluster.toml", "authority/*", "*/node.toml"), localtest.Start(c.t, local.Options{Replicas: 3, Edges: 1, Dir: c.t.TempDir()}) // with Dir its ports stay set aside
	moved, err := config.LoadCluster(far.Dir)
	moved.Replicas, moved.Edges = spare.Config.Replicas, spare.Config.Edges
	c.must(err, moved.Save(), far.forgetEdges(), spare.Close())
	far.command(append([]string{"salvage", "2", "--data", data, "--out", out}, flags...))
	next := c.launchSuccessor(out)
	next.ready()
	c.ready()
	return next
}

// awaitReplaced requires that every replica has exited for good.
func (c *cluster) awaitReplaced(times int) {
	c.t.Helper()
	c.eventually("the old replicas have stopped", func() error {
		if crashes := c.Crashes(); len(crashes) < times*len(c.Replicas) {
			return fmt.Errorf("%d have", len(crashes))
		}
		return nil
	})
	for _, crash := range c.Crashes() {
		onlyIfReplaced(c.t)(crash)
	}
}

// onlyIfReplaced fails the test at any exit but that of a node which has learnt of a successor.
func onlyIfReplaced(t testing.TB) func(local.Crash) {
	return func(crash local.Crash) {
		if crash.State != "exit status 3" || !strings.Contains(crash.LogTail, "an operator has replaced this cluster") {
			t.Error(crash)
		}
	}
}

// writeOnce writes through a gateway with an outbox, and gives up after a time.
func (c *cluster) writeOnce(outbox client.Outbox, patience time.Duration, payload string, edges ...string) error {
	gateway, err := client.New(client.Config{Edges: edges, Credential: c.clientCredential("meter", pki.RoleGateway), Outbox: outbox})
	c.must(err)
	defer gateway.Kill()
	ctx, cancel := context.WithTimeout(c.ctx(), patience)
	defer cancel()
	if _, err = gateway.Publish(ctx, "t", []byte(payload)); err == nil {
		err = gateway.Close(ctx)
	}
	return err
}

func TestAClientThatHasMetTheSuccessorStopsTheParent(t *testing.T) {
	parent := startParent(t)
	next := parent.standby("--replace-parent")
	next.command(argv("renew")) // whose certificates must repeat the statement
	next.must(next.Edges[0].Stop(), next.Edges[0].Start(), parent.Edges[0].Kill())

	// The gateway meets the successor while the parent's edge is away, and later finds only that edge.
	gateway, err := client.New(client.Config{Edges: append(next.Gateways(), parent.Gateways()...), Credential: parent.clientCredential("meter", pki.RoleGateway)})
	parent.must(err)
	defer gateway.Kill()
	next.publish(gateway, "t", "first")
	next.must(next.Edges[0].Kill(), parent.Edges[0].Start())
	stored := make(chan error, 1)
	parent.must(gateway.PublishAsync(parent.ctx(), client.Write{Topic: "t", Payload: []byte("second")}, func(_ client.Result, err error) { stored <- err }))
	parent.awaitReplaced(1)
	next.must(next.Edges[0].Start(), <-stored)
	next.expectConsumed("t", "first", "second")

	_ = parent.EachReplica((*local.Replica).Start) // which reports a replica that exits at once
	parent.awaitReplaced(2)
}

func TestAGatewayRemembersThroughARebootThatTheParentIsReplaced(t *testing.T) {
	parent := startParent(t)
	next, outbox := parent.standby("--replace-parent"), new(client.MemoryOutbox)
	parent.must(parent.writeOnce(outbox, time.Minute, "before", parent.Gateways()...), parent.writeOnce(outbox, time.Minute, "after", next.Gateways()...))
	parent.expectConsumed("t", "before")
	if err := parent.writeOnce(outbox, 2*time.Second, "astray", parent.Gateways()...); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a write to the parent: %v", err)
	}
	parent.awaitReplaced(1)
	parent.must(parent.writeOnce(outbox, time.Minute, "last", next.Gateways()...)) // the outbox has kept the other
	next.expectConsumed("t", "after", "astray", "last")
}

// Half of the runs begin with the parent, and would never meet the successor.
func TestGatewaysWithBothClustersEdgesSoonStopTheParent(t *testing.T) {
	parent := startParent(t)
	next := parent.standby("--replace-parent")
	for len(next.topicNames()) == 0 {
		parent.must(parent.writeOnce(nil, time.Minute, "reading", append(next.Gateways(), parent.Gateways()...)...))
	}
	parent.awaitReplaced(1)
}

func (c *cluster) topicNames() []struct{ Name string } {
	return commandJSON[struct{ Topics []struct{ Name string } }](c, "topics").Topics
}

func TestAnOperatorCarriesTheStatementToTheParent(t *testing.T) {
	parent := startParent(t)
	statement, err := os.ReadFile(folders.StatementPath(parent.standby("--replace-parent").Config))
	parent.must(err, parent.EachReplica(func(r *local.Replica) error {
		return os.WriteFile(filepath.Join(r.Dir, config.StatementFile), statement, 0o600)
	}))
	parent.awaitReplaced(1)
}

// No client carries the statement, and no backup is running.
func TestASuccessorStopsAParentThatComesBack(t *testing.T) {
	parent, store := startParent(t), t.TempDir()
	parent.command([]string{"backup", "--to", store})
	far, out := parent.elsewhere(), filepath.Join(t.TempDir(), "restored")
	moved, err := config.LoadCluster(far.Dir)
	parent.must(err)
	folder, err := bucket.Open(store)
	parent.must(err, parent.Edges[0].Kill())
	restore := salvage.Restore{Old: parent.Config, From: &backup.Archive{Store: folder}, Dir: out, Place: func(c config.Cluster) (config.Cluster, error) {
		c.Replicas, c.Edges = moved.Replicas, moved.Edges
		return c, nil
	}}
	_, _, err = restore.Run(parent.ctx(), time.Time{}, true)
	parent.must(err)
	parent.launchSuccessor(out).ready()
	parent.must(parent.Edges[0].Start())
	parent.awaitReplaced(1)
}

// The standby is made without the old edges' addresses, so only the promotion can give it those.
func TestAPromotedStandbyStopsItsParent(t *testing.T) {
	parent, store := startParent(t), t.TempDir()
	endBackup := parent.background("backup", "--follow", "--to", store)
	through := parent.awaitBackup(store)
	west := parent.warmStandby(store)
	west.awaitStandby(through)
	_ = endBackup(syscall.SIGKILL)
	west.command([]string{"promote", "--replace-parent", "--parent", parent.Dir})
	parent.awaitReplaced(1)
}

func TestARehearsalStopsNoParentAndMovesNoClient(t *testing.T) {
	parent := startParent(t)
	next, outbox := parent.standby(), new(client.MemoryOutbox)
	certificate := next.issue("edge-7", pki.RoleEdge).Statement()
	parent.must(parent.EachReplica(func(r *local.Replica) error {
		return errors.Join(os.WriteFile(filepath.Join(r.Dir, config.StatementFile), certificate, 0o600), r.Kill(), r.Start())
	}))
	parent.must(parent.writeOnce(outbox, time.Minute, "rehearsed", next.Gateways()...), parent.writeOnce(outbox, time.Minute, "real", parent.Gateways()...))
	parent.expectConsumed("t", "real")
	if crashes := parent.Crashes(); len(crashes) > 0 {
		t.Error(crashes)
	}
}

// The tests' clients would otherwise tell each other of statements through the user's state folder.
func init() { _ = errors.Join(os.Setenv("XDG_STATE_HOME", os.DevNull), os.Unsetenv("STATE_DIRECTORY")) }

func TestAProgramWithoutAnOutboxRemembersThatTheParentIsReplaced(t *testing.T) {
	for _, kept := range []string{"beside the credential", "XDG_STATE_HOME", "STATE_DIRECTORY"} {
		t.Run(kept, func(t *testing.T) {
			parent := startParent(t)
			next, folder := parent.standby("--replace-parent"), t.TempDir()
			args, env := parent.folderArgs("publish", "t"), os.Environ()
			if file := filepath.Join(folder, "meter.pem"); kept == "beside the credential" {
				parent.must(os.WriteFile(file, parent.issue("meter", pki.RoleGateway).PEM(), 0o600))
				args = append(args, "--credential", file)
			} else {
				env = append(env, kept+"="+folder)
			}
			publish := func(to *cluster, timeout string) (string, error) {
				command := exec.CommandContext(parent.ctx(), args[0], append(args[1:], "--edges", to.Gateways()[0], "--timeout", timeout)...)
				command.Env, command.Stdin = env, strings.NewReader("reading\n")
				out, err := command.CombinedOutput()
				return string(out), err
			}
			if out, err := publish(next, "1m"); err != nil {
				t.Fatal(out, err)
			}
			if out, err := publish(parent, "2s"); err == nil {
				t.Fatalf("the next run wrote to the parent: %s", out)
			}
			parent.awaitReplaced(1)
		})
	}
}

// The standby's first edge is down, so only the added one can carry the statement.
func TestAnEdgeThatIsAddedToAStandbyStopsTheParentToo(t *testing.T) {
	parent, store := startParent(t), t.TempDir()
	endBackup := parent.background("backup", "--follow", "--to", store)
	through := parent.awaitBackup(store)
	west := parent.warmStandby(store)
	west.awaitStandby(through)
	_ = endBackup(syscall.SIGKILL)
	west.must(west.Edges[0].Kill())
	stale := west.copyFolder("*.toml", "*.json", "*.pem", "authority/*", "edge-*/*")
	west.command(argv("add-edge 127.0.1.77"))
	grown, err := config.LoadCluster(west.Dir)
	free, failure := local.FreeAddresses(1)
	west.must(err, failure)
	added := config.Edge{Dir: grown.EdgeDir(1)}
	west.must(added.Edit(func() { added.Listen.Metrics = free[0].Metrics }))
	west.startAlone("edge", added.Dir)
	west.eventually("the added edge is promoted", func() error {
		_, _ = west.tryCommand("promote", "--replace-parent", "--parent", parent.Dir) // which fails for the edge that is down
		if _, err := os.Stat(filepath.Join(added.Dir, config.StandbyFile)); err == nil {
			return errors.New("it waits")
		}
		return nil
	})
	parent.awaitReplaced(1)
	stale.commandFails(argv("add-edge 127.0.1.78"), "promoted from another copy")
}
