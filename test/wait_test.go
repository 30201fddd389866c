package test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/admin"
	"corvale.example/harrowgate/internal/proto/pki"
)

func TestWaitFailsWithEdgesDown(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	c.must(c.Edges[0].Kill(), c.Edges[1].Kill())
	c.waitFails("200ms", "edge-0, edge-1", "no edge is ready")
	c.must(c.Edges[0].Start())
	c.waitFails("200ms", "edge-1")
	c.command(argv("status --wait --timeout 50s --except edge-1"))
}

// awaitQuiet returns once the entries that follow a start have ended, and every replica has written them.
func (c *cluster) awaitQuiet() {
	c.t.Helper()
	const longerThanTheirPauses = 1500 * time.Millisecond
	var last admin.Replica
	since := time.Now()
	c.eventually("nothing is being written", func() error {
		for _, r := range c.Admin.Status(c.t.Context()).Replicas {
			if r.Op != last.Op || r.Log.Bytes != last.Log.Bytes || r.WritingMS > 0 {
				last, since = r, time.Now()
			}
		}
		if time.Since(since) < longerThanTheirPauses {
			return fmt.Errorf("replica %d has lately written op %d", last.Index, last.Op)
		}
		return nil
	})
}

func TestWaitFailsWhileSyncsHang(t *testing.T) {
	c := start(t, local.Options{Faults: true, Edges: 1})
	c.awaitQuiet()
	_, backups := c.roles()
	// Nothing is being written, so only the wait's own entry can show it.
	c.must(backups[0].StallDisk(true), backups[1].StallDisk(true))
	c.waitFails("4s", "the disk of "+backups[0].Name, "the disk of "+backups[1].Name)
	c.statusSays("has not finished a write", "one more replica down")
	c.must(backups[0].StallDisk(false), backups[1].StallDisk(false))
	c.command(argv("status --wait --timeout 50s"))
}

// A double answers operators in a replica's place: as a backup in step with the
// primary, but for one flaw. A real replica has such flaws for too short a time to test.
type double struct {
	admin.Backend
	c     *cluster
	index int
	flaw  atomic.Pointer[func(*admin.Status)]
}

func (*double) Revoked(pki.Identity) bool { return false }

func (*double) Opening() bool { return false }

func (*double) Date() time.Time { return time.Now() }

func (*double) Directory(context.Context) (admin.Directory, error) { return admin.Directory{}, nil }

func (d *double) Status(ctx context.Context) (admin.Status, error) {
	s, err := d.c.Admin.ReplicaStatus(ctx, (d.index+1)%len(d.c.Replicas))
	s.Index, s.IsPrimary = d.index, false
	(*d.flaw.Load())(&s)
	return s, err
}

func TestWaitFailsForANormalReplicaThatIsNotWholeOrLags(t *testing.T) {
	c := startCalm(t, local.Options{Edges: 1})
	_, backups := c.roles()
	r := backups[0]
	// The replica runs on, so that the primary counts it, and the operator asks its double.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	folder := c.Config
	folder.Replicas = slices.Clone(folder.Replicas)
	folder.Replicas[r.Index].Admin = listener.Addr().String()
	c.must(folder.Save())
	d := &double{c: c, index: r.Index}
	d.flaw.Store(new(func(*admin.Status) {}))
	credential := c.issue(r.Name, pki.RoleReplica)
	go admin.Serve(t.Context(), listener, credential, d, slog.New(slog.DiscardHandler)) //nolint:errcheck // It ends with the test.

	c.command(argv("status --wait --timeout 50s"))
	d.flaw.Store(new(func(s *admin.Status) { s.Whole = false }))
	c.waitFails("200ms", "harrowgate: the disk of "+r.Name+" is not whole")
	d.flaw.Store(new(func(s *admin.Status) { s.Commit = 1 }))
	c.waitFails("200ms", r.Name+" lags")
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs Prometheus's promtool")
	}
	if out, err := exec.Command("promtool", "test", "rules", "../deploy/prometheus/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
