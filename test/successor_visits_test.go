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

// withEditedAddresses returns a copy of some of the folder's files, whose cluster.toml has other ports.
func (c *cluster) withEditedAddresses(patterns ...string) *cluster {
	edited := c.copyFolder(patterns...)
	c.must(os.Rename(filepath.Join(c.elsewhere().Dir, config.ClusterFile), filepath.Join(edited.Dir, config.ClusterFile)))
	return edited
}

// restoreWithEditedAddresses restores from such a copy. It starts nothing.
func (c *cluster) restoreWithEditedAddresses(patterns ...string) *cluster {
	store, out := c.t.TempDir(), filepath.Join(c.t.TempDir(), "restored")
	c.command([]string{"backup", "--to", store, "--timeout", "50s"})
	c.withEditedAddresses(patterns...).command([]string{"restore", "--from", store, "--out", out, "--replace-parent"})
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

// Another operator has added the edge, and no names.bin is left, so only the survivor's log has its address.
func TestASalvageVisitsAnEdgeThatOnlyItsLogKnowsOf(t *testing.T) {
	parent := startParent(t)
	edited := parent.withEditedAddresses("authority/*")
	added := commandJSON[struct{ Addresses config.EdgeAddresses }](parent.copyWithAuthority(), "add-edge", "127.0.0.2").Addresses
	parent.agree()
	data := filepath.Join(t.TempDir(), "data")
	parent.must(parent.EachReplica((*local.Replica).Kill), os.CopyFS(data, os.DirFS(parent.Replicas[0].Data)))
	dir, _ := edited.salvageTo("--data", data, "--replace-parent")
	edge, err := config.LoadEdge(filepath.Join(dir, "edge-0"))
	parent.must(err)
	if visited, err := edge.ParentEdges(); !slices.Contains(visited, added.Binary) {
		t.Errorf("the new edge visits %q, and not %s: %v", visited, added.Binary, err)
	}
}
