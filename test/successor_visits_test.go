package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/releases"
	"corvale.example/harrowgate/internal/ops/config"
)

// restoreWithEditedAddresses restores from a copy of some of the folder's files, whose cluster.toml has other ports. It starts nothing.
func (c *cluster) restoreWithEditedAddresses(patterns ...string) *cluster {
	store, out := c.t.TempDir(), filepath.Join(c.t.TempDir(), "restored")
	c.command([]string{"backup", "--to", store, "--timeout", "50s"})
	edited := c.copyFolder(patterns...)
	c.must(os.Rename(filepath.Join(c.elsewhere().Dir, config.ClusterFile), filepath.Join(edited.Dir, config.ClusterFile)))
	edited.command([]string{"restore", "--from", store, "--out", out, "--replace-parent"})
	next, err := config.LoadCluster(out)
	c.must(err)
	return &cluster{&local.Cluster{Dir: out, Config: next}, c.t}
}

func TestASuccessorStopsAParentWhoseAddressesWereEditedOut(t *testing.T) {
	for kept, patterns := range map[string][]string{"authority": {"authority/*"}, "edge": {"authority/*.pem", "authority/*.key", "edge-0/*.pem", "edge-0/*.toml"}} {
		t.Run(kept, func(t *testing.T) {
			parent := startParent(t)
			parent.launchSuccessor(parent.restoreWithEditedAddresses(patterns...).Dir)
			parent.awaitReplaced(1)
		})
	}
}

func TestASuccessorStopsItsGrandparent(t *testing.T) {
	grandparent := startParent(t)
	dir, _ := grandparent.restoreWithEditedAddresses("authority/*").salvageTo("--replace-parent")
	grandparent.launchSuccessor(dir)
	grandparent.awaitReplaced(1)
}

func TestAnAddedEdgeIsToldOfTheParentsEdges(t *testing.T) {
	parent := startParent(t)
	next := parent.restoreWithEditedAddresses("authority/*")
	added, err := config.LoadEdge(commandJSON[struct{ Dir string }](next, "add-edge", "127.0.0.1").Dir)
	parent.must(err)
	if addresses, err := added.ParentEdges(); !slices.Equal(addresses, slices.Concat(parent.Config.BinaryAddresses(), next.Config.BinaryAddresses())) || len(added.Credential.Replaces) == 0 {
		t.Errorf("it shows %d clusters to %q: %v", len(added.Credential.Replaces), addresses, err)
	}
}

// forgetEdges leaves cluster.toml as the only record of where the edges are.
func (c *cluster) forgetEdges() error {
	return os.RemoveAll(filepath.Join(c.Dir, "authority", "own-edges.txt"))
}

func TestASuccessorStopsAParentOfTheLastRelease(t *testing.T) {
	release := buildRelease(t, releases.Format7)
	for _, by := range []string{"signer", "restore finish --timeout 50s"} {
		t.Run(by, func(t *testing.T) {
			parent := release.startAs(t, local.Options{Replicas: 3, Edges: 1})
			next := parent.launchSuccessor(parent.restoreWithEditedAddresses("authority/*", "edge-0/*.pem", "edge-0/*.toml").Dir)
			if next.ready(); by == "signer" {
				next.background(by)
			} else {
				next.command(argv(by))
			}
			parent.awaitReplaced(1)
		})
	}
}
