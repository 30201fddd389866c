package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

func (c *cluster) allNodes() (nodes []*local.Node) {
	for _, r := range c.Replicas {
		nodes = append(nodes, r.Node)
	}
	return slices.Concat(nodes, c.Edges)
}

// restartEachAs kills each node in turn, and starts a release on its folder.
func (c *cluster) restartEachAs(r release) {
	for _, n := range c.allNodes() {
		c.must(n.Kill())
		n.Command[0] = r.binary
		c.must(n.Start())
		r.run(c, argv("status --wait --timeout 50s")...)
	}
}

func (c *cluster) awaitFormat(want wire.Format) {
	c.t.Helper()
	c.eventually(fmt.Sprint("the cluster is in format ", want), func() error {
		for group := range c.Groups {
			for index, r := range c.Group(group) {
				if s, err := c.Groups[group].ReplicaStatus(c.ctx(), index); err != nil {
					return fmt.Errorf("%s: %w", r.Name, err)
				} else if s.Format != int(want) {
					return fmt.Errorf("%s is in format %d", r.Name, s.Format)
				}
			}
		}
		return nil
	})
}

func TestFoldersFromAReleasesResizeAndSplitStillWork(t *testing.T) {
	release := buildRelease(t, releases.Format5)
	c := release.startAs(t, smallCluster)
	c.publish(c.client(movedName("early"), 1), "moved", "before")
	release.reshape(c, "split 0")
	release.reshape(c, "resize 5 --group 0")
	c.restartAsToday()
	c.command(argv("status --wait --timeout 50s"))

	for _, r := range []*local.Replica{c.Group(0)[1], c.Group(1)[1]} {
		c.must(r.Kill())
		c.command(argv("replace --timeout 50s " + r.Name))
		c.must(r.Start())
		c.command(argv("status --wait --timeout 50s"))
	}
	c.publish(c.client(movedName("late"), 1), "moved", "after")
	c.command(argv("consume moved"), "before\nafter\n")
	for _, r := range c.planResize("resize 3 --group 0") {
		r.Command[0] = localtest.Binary(t)
		c.must(r.Start())
	}
	c.finishResize()
	c.expectSize(0, 3)
}

func TestAnOldOutboxWithFarDeadlinesDrainsAfterTheUpgrade(t *testing.T) {
	t.Run("with a stop", func(t *testing.T) { drainFarDeadlinesAfter(t, (*cluster).upgradeWithAStop) })
	t.Run("through the next release", func(t *testing.T) {
		drainFarDeadlinesAfter(t, func(c *cluster) {
			c.restartEachAs(buildRelease(t, releases.Format5))
			c.awaitFormat(wire.Format5)
			c.upgradeWithAStop()
		})
	})
}

func drainFarDeadlinesAfter(t *testing.T, upgrade func(*cluster)) {
	release := buildRelease(t, releases.Format4)
	c, folder := release.startAs(t, smallCluster), t.TempDir()
	meter, lines, outbox := filepath.Join(folder, "meter.pem"), filepath.Join(folder, "lines"), filepath.Join(folder, "outbox")
	release.run(c, "credential", "issue", "meter", "--role", "gateway", "--topics", "meters/", "--out", meter)
	publish := []string{"publish", "meters/1", lines, "--credential", meter, "--outbox", outbox, "--resume", "--deadline", "240h"}
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err, os.WriteFile(lines, []byte("queued\n"), 0o600))
	defer silent.Close()
	offline := exec.CommandContext(c.ctx(), release.binary, append(publish, "--edges", silent.Addr().String())...)
	c.must(offline.Start())
	c.eventually("the write is in the outbox", func() error {
		saved, err := os.ReadFile(outbox)
		return errors.Join(err, mentions(string(saved), []string{"queued"}))
	})
	_, _ = offline.Process.Kill(), offline.Wait()

	upgrade(c)
	c.awaitFormat(wire.LatestFormat)
	release.run(c, publish...)
	c.expectRecords("meters/", "queued")
}

// A cursor without a view cannot say which losses its reader has accepted.
func TestAnIdleGroupGivesFullCursorsAfterItsUpgrade(t *testing.T) {
	release := buildRelease(t, releases.Format4)
	c := release.startAs(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 32 << 20})
	kept, bulk := c.store("kept", 3), filepath.Join(t.TempDir(), "bulk")
	c.must(os.WriteFile(bulk, []byte(strings.Repeat(strings.Repeat("x", 50_000)+"\n", 80)), 0o600))
	writeAndRead := func(topic, name string) {
		release.run(c, "publish", topic, bulk)
		release.run(c, "consume", topic, "--name", name, "--discard")
	}
	writeAndRead("t/bulk", "first")
	for len(strings.Fields(c.command(argv("consume t --skip-released")))) > len(kept) { // until the later records are released
		writeAndRead("filler", "second")
	}
	c.upgradeWithAStop()
	c.eventually("a cursor names its view", func() error {
		text := c.webOK("GET", "records?prefix=t/&cursor=0").header.Get("Harrowgate-Cursor")
		if at, err := cursor.Parse(text); err != nil || at.Groups[0].View == 0 {
			return errors.Join(fmt.Errorf("it is %q", text), err)
		}
		return nil
	})
	web, at := c.webReader("web", "t"), "0"
	for _, want := range kept {
		got, next, code := web.page(at, 1)
		if !slices.Equal(got, []string{want}) {
			t.Fatalf("after %s a new reader gets %d and %q, want %q", at, code, got, want)
		}
		at = next
	}
}

func TestAReadFromBeforeTheUpgradeHasTheFirstReleasesRecords(t *testing.T) {
	release := buildRelease(t, releases.Format1)
	c, lines := release.start(t), filepath.Join(t.TempDir(), "lines")
	c.must(os.WriteFile(lines, []byte("untimed\n"), 0o600))
	before := instant()
	release.run(c, "publish", "t", lines)
	c.upgradeWithAStop()
	after := instant()
	c.store("timed", 1)
	c.expectConsumed("t --timeout 50s --since "+before, "untimed", "timed0")
	c.expectConsumed("t --timeout 50s --since "+after, "timed0")
}
