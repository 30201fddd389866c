package test

import (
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
	c.must(c.Close())
	restore := func() *cluster {
		out := filepath.Join(t.TempDir(), "restored")
		c.command([]string{"restore", "--from", store, "--out", out, "--replace-parent"})
		next := c.launchSuccessor(out)
		next.ready()
		return next
	}
	lose := func(next *cluster) {
		next.must(next.Close())
		for _, r := range next.Replicas {
			next.must(os.RemoveAll(filepath.Join(r.Dir, past.NamesFile)))
		}
	}
	first := restore()
	first.command(argv("restore finish --timeout 50s"))
	first.expectConsumed("--name billing m/")
	first.awaitRecordOfName("billing")
	end := first.background("backup", "--follow", "--to", later)
	first.awaitBackup(later)
	first.must(end(syscall.SIGTERM))
	names := first.keepCopy(filepath.Join(first.Replicas[0].Dir, past.NamesFile))
	lose(first)

	second := restore()
	second.command(argv("restore finish --timeout 50s"))
	second.expectNames("billing  m/")
	lose(second)

	c.must(os.RemoveAll(later))
	third := restore()
	third.commandFails(argv("restore finish --timeout 50s"), "NOT finished", "--names")
	third.command([]string{"restore", "finish", "--timeout", "50s", "--names", names})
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
