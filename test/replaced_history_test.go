package test

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/edge/edgeserver"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/replica/past"
)

// startAlone runs one node from a folder, beside a cluster whose other nodes need not be there.
func (c *cluster) startAlone(role, dir string) (end func(syscall.Signal) error) {
	c.t.Helper()
	return (&cluster{&local.Cluster{Dir: dir}, c.t}).background(role)
}

// The successor has other replicas, and keeps the addresses of both edges. The second edge's machine never gets its new folder.
func TestAnOldEdgeAtAnAddressThatTheSuccessorKeepsIsTold(t *testing.T) {
	for _, by := range []string{"edge", "signer", "restore finish --timeout 50s"} {
		t.Run(by, func(t *testing.T) {
			parent := start(t, local.Options{Replicas: 3, Edges: 2, OnCrash: func(local.Crash) {}})
			store, out, far := t.TempDir(), filepath.Join(t.TempDir(), "restored"), parent.elsewhere()
			parent.command([]string{"backup", "--to", store, "--timeout", "50s"})
			edited, err := config.LoadCluster(far.Dir)
			edited.Edges = parent.Config.Edges
			parent.must(err, edited.Save(), local.Each(parent.Edges, (*local.Node).Kill))
			far.command([]string{"restore", "--from", store, "--out", out, "--replace-parent"})
			next := &cluster{&local.Cluster{Dir: out}, t}
			if by != "edge" {
				next.must(os.RemoveAll(filepath.Join(out, "edge-0", config.ParentEdgesFile)))
			}
			for i := range parent.Replicas {
				next.startAlone("replica", filepath.Join(out, pki.ReplicaName(i)))
			}
			next.startAlone("edge", filepath.Join(out, "edge-0"))
			next.command(argv("status --wait --timeout 50s --except edge-1"))

			parent.must(parent.Edges[1].Start())
			parent.awaitListener(parent.Config.Edges[1].HTTPS)
			if by == "signer" {
				next.background(by)
			} else if by != "edge" {
				next.command(argv(by))
			}
			parent.awaitReplaced(1)
			next.eventually("status fails for the old edge", func() error {
				_, err := next.tryCommand("status")
				return mentions(fmt.Sprint(err), []string{"ANOTHER cluster", "install this cluster's edge-1"})
			})
		})
	}
}

// awaitListener returns once an edge makes handshakes at an address.
func (c *cluster) awaitListener(address string) {
	settings := c.issue("probe", pki.RoleGateway).ClientTLS(pki.RoleEdge)
	c.eventually("the edge listens", func() error {
		conn, err := tls.Dial("tcp", address, settings)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

func TestASuccessorsVisitsToItsOwnEdgesAreNoRefusals(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.goBack(0, "--replace-parent")
	c.ready()
	status := func() edgeserver.Status {
		answer := admin.AskEdges[edgeserver.Status](c.ctx(), c.Admin, admin.EdgeStatusPath)[0]
		c.must(answer.Err)
		return answer.Value
	}
	before := status()
	for range 3 {
		admin.VisitParent(c.ctx(), c.Config)
	}
	after := status()
	if after.FullHandshakes < before.FullHandshakes+3 {
		t.Errorf("the edge made %d handshakes in three visits", after.FullHandshakes-before.FullHandshakes)
	}
	for door, refusals := range after.Refusals {
		if refusals > 0 || after.BadFrames > 0 {
			t.Errorf("its %s door has refused %d, and it has had %d bad frames", door, refusals, after.BadFrames)
		}
	}
}

// A rehearsal's commit numbers are far ahead of the real cluster's, so its names.bin looks newer for months.
func TestARehearsalsNamesAndLimitsCountNowhere(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()})
	c.agree()
	c.must(c.Close())
	var leftover []byte
	trial, _ := c.salvageTo()
	c.useSuccessor(trial, func(next *cluster) {
		next.command(argv("retention --max-age 1h"))
		next.expectConsumed("--name rehearsed m/")
		next.awaitRecordOfName("rehearsed")
		leftover = []byte(fileText(filepath.Join(next.Replicas[0].Dir, past.NamesFile)))
	})
	leave := func(dir string) {
		for i := range c.Replicas {
			c.must(os.WriteFile(filepath.Join(dir, pki.ReplicaName(i), past.NamesFile), leftover, 0o600))
		}
	}

	// A running replica replaces the file.
	leave(c.Dir)
	real := c.launchSuccessor(c.Dir)
	real.ready()
	real.expectConsumed("--name billing m/")
	real.awaitRecordOfName("billing")
	store := t.TempDir()
	real.command([]string{"backup", "--to", store, "--timeout", "50s"})
	real.must(real.Close())

	// A salvage and a restore leave it out. A successor whose hosts still have it takes nothing from it, and knows that it lacks the names of the lost time.
	leave(c.Dir)
	dir, report := c.salvageTo("--replace-parent")
	if len(report.ForeignNames) != len(c.Replicas) || report.Retention.MaxAgeMS != 0 {
		t.Errorf("the salvage left out %q, and has the retention %+v", report.ForeignNames, report.Retention)
	}
	c.command([]string{"restore", "--from", store, "--out", filepath.Join(t.TempDir(), "restored")}, "names.bin is of another cluster")
	leave(dir)
	next := c.launchSuccessor(dir)
	next.ready()
	next.commandFails(argv("restore finish --timeout 50s"), "no names.bin shows")
	next.command(argv("restore finish --without-names --timeout 50s"))
	next.expectNames("billing  m/")
	if retention := next.primaryOf(0).Retention; retention.MaxAgeMS != 0 {
		t.Errorf("the successor has the retention %+v", retention)
	}
}
