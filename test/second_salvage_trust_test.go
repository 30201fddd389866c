package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
)

func (c *cluster) replaceAuthorityByForce() {
	c.command(argv("authority rotate --timeout 50s"))
	c.command(argv("authority retire --force --timeout 50s"))
}

func TestASecondSalvageKeepsTheFirstSuccessorsAuthority(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	first, _ := c.salvageTo("--replace-parent")
	next := c.launchSuccessor(first)
	next.ready()
	next.replaceAuthorityByForce()
	next.must(next.Close())
	second, _ := c.salvageTo("--replace-parent")
	want, err := pki.Load(filepath.Join(first, "edge-0", config.CredentialFile))
	got, unread := pki.Load(filepath.Join(second, "edge-0", config.CredentialFile))
	if c.must(err, unread); !slices.Equal(got.Anchors(), want.Anchors()) {
		t.Errorf("its edge trusts %v, want %v", got.Anchors(), want.Anchors())
	}
	c.launchSuccessor(second).ready()
}

func TestASalvageRefusesAFolderFromBeforeARotation(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	stale := c.copyWithAuthority()
	c.replaceAuthorityByForce()
	c.must(c.Close())
	args := []string{"salvage", "0", "--data", c.Replicas[0].Data, "--out", t.TempDir() + "/successor", "--timeout", "1s"}
	stale.commandFails(args, "newer authority")
	stale.command(append(args, "--older-authority"))
}

// The first successor's replicas ran on other hosts, so its folder has none of their names.
func TestASecondRestoreForgetsNoConsumerOfTheFirstSuccessor(t *testing.T) {
	c, store, later := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir(), filepath.Join(t.TempDir(), "store")
	c.command([]string{"backup", "--to", store, "--timeout", "50s"})
	c.expectConsumed("--name billing m/")
	c.awaitRecordOfName("billing")
	c.command(argv("consumers delete billing --timeout 50s"))
	c.eventually("the names that are newer than the backup are saved", func() error {
		if saved, err := past.ReadNames(c.Replicas[0].Dir); err != nil || len(saved.List) > 0 {
			return fmt.Errorf("it has %v, %w", saved.List, err)
		}
		return nil
	})
	c.must(c.Close())
	first := c.restoreInEarnest(store)
	first.command(argv("restore finish --timeout 50s"))
	first.command(argv("retention --keep-at-least 30d --timeout 50s"))
	first.expectConsumed("--name billing m/")
	first.awaitRecordOfName("billing")
	end := first.background("backup", "--follow", "--to", later)
	first.awaitBackup(later)
	first.must(end(syscall.SIGTERM))
	names := first.keepCopy(filepath.Join(first.Replicas[0].Dir, past.NamesFile))
	first.loseWithItsNames()

	second := c.restoreInEarnest(store)
	second.command(argv("restore finish --timeout 50s"))
	second.expectNames("billing  m/")
	second.eventually("it has saved its own names", func() error {
		if saved, err := past.ReadNames(second.Replicas[0].Dir); err != nil || !saved.IsReplicas() {
			return fmt.Errorf("it has those of the restore: %w", err)
		}
		return nil
	})
	seconds := second.keepCopy(filepath.Join(second.Replicas[0].Dir, past.NamesFile))
	second.loseWithItsNames()

	c.must(os.RemoveAll(later))
	third := c.restoreInEarnest(store)
	third.commandFails(argv("restore finish --timeout 50s"), "NOT finished", "--names")
	third.commandFails([]string{"restore", "finish", "--timeout", "50s", "--names", filepath.Join(c.Replicas[0].Dir, past.NamesFile)}, "NOT finished", "replaced the old one earlier")
	third.command([]string{"restore", "finish", "--timeout", "50s", "--names", names, "--names", seconds})
	third.command(argv("retention"), "at least")
	third.expectNames("billing  m/")
}

func TestASuccessorThatHasRetiredTheAuthorityStopsItsParent(t *testing.T) {
	parent := startParent(t)
	dir := parent.restoreWithEditedAddresses("authority/*").Dir
	parent.must(parent.Edges[0].Kill())
	next := parent.launchSuccessor(dir)
	next.ready()
	next.replaceAuthorityByForce()
	next.must(next.Edges[0].Kill(), next.Edges[0].Start(), parent.Edges[0].Start())
	parent.awaitReplaced(1)
}

func TestASecondSuccessorStopsItsParentThoughTheFirstRetiredTheAuthority(t *testing.T) {
	parent, store := startParent(t), t.TempDir()
	parent.command([]string{"backup", "--to", store, "--timeout", "50s"})
	parent.must(parent.Edges[0].Kill())
	far := parent.copyFolder("authority/*") // which has the old edge's address
	parent.must(os.Rename(filepath.Join(parent.elsewhere().Dir, config.ClusterFile), filepath.Join(far.Dir, config.ClusterFile)))
	first := far.restoreInEarnest(store)
	first.replaceAuthorityByForce()
	first.must(first.Close())
	far.restoreInEarnest(store)
	parent.must(parent.Edges[0].Start())
	parent.awaitReplaced(1)
}

// restoreInEarnest starts a successor that replaces the cluster, at the addresses in c's folder.
func (c *cluster) restoreInEarnest(store string) *cluster {
	out := filepath.Join(c.t.TempDir(), "restored")
	c.command([]string{"restore", "--from", store, "--out", out, "--replace-parent"})
	next := c.launchSuccessor(out)
	next.ready()
	return next
}

func TestAPromotionForgetsNoConsumerOfAnEarlierSuccessor(t *testing.T) {
	for way, groups := range map[string]int{"backed up": 1, "by its file": 2} {
		t.Run(way, func(t *testing.T) {
			east, store, out := startCalm(t, local.Options{Replicas: 3, Edges: 1, Groups: groups}), t.TempDir(), filepath.Join(t.TempDir(), "west")
			end := east.background("backup", "--follow", "--to", store)
			through, far := east.awaitBackup(store), east.elsewhere()
			east.must(end(syscall.SIGTERM), east.Edges[0].Kill(), east.EachReplica((*local.Replica).Kill))
			east.elsewhere().command([]string{"standby", "--from", store, "--out", out})
			west := east.launchSuccessor(out)
			west.awaitStandby(through)

			first, finish := far.restoreInEarnest(store), argv("restore finish --timeout 50s")
			first.command(finish)
			first.expectConsumed("--name billing m/")
			first.awaitRecordOfName("billing")
			if way == "backed up" {
				first.command([]string{"backup", "--to", t.TempDir(), "--timeout", "50s"})
			}
			names := first.keepCopy(filepath.Join(first.Replicas[0].Dir, past.NamesFile))
			first.loseWithItsNames()

			west.command([]string{"promote", "--replace-parent", "--parent", far.Dir})
			if west.ready(); way != "backed up" {
				west.commandFails(finish, "NOT finished", "replaced the old one earlier")
				finish = append(finish, "--names", names)
			}
			west.command(finish)
			west.command(argv("consumers"), "billing")
		})
	}
}

func (c *cluster) loseWithItsNames() {
	c.must(c.Close())
	for _, r := range c.Replicas {
		c.must(os.RemoveAll(filepath.Join(r.Dir, past.NamesFile)))
	}
}
