package test

import (
	"os/exec"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestWaitFailsWithEdgesDown(t *testing.T) {
	c := start(t, local.Options{Replicas: 3})
	c.must(c.Edges[0].Kill(), c.Edges[1].Kill())
	c.commandFails(argv("status --wait --timeout 200ms"), "edge-0, edge-1", "no edge is ready")
	c.must(c.Edges[0].Start())
	c.commandFails(argv("status --wait --timeout 200ms"), "edge-1")
	c.command(argv("status --wait --timeout 50s --except edge-1"))
}

func TestWaitFailsWhileSyncsHang(t *testing.T) {
	c := start(t, local.Options{Faults: true, Edges: 1})
	_, backups := c.roles()
	// Nothing is being written, so only the wait's own entry can show it.
	c.must(backups[0].StallDisk(true), backups[1].StallDisk(true))
	c.commandFails(argv("status --wait --timeout 4s"), "the disk of "+backups[0].Name, "the disk of "+backups[1].Name)
	c.command(argv("status"), "has not finished a write", "one more replica down")
	c.must(backups[0].StallDisk(false), backups[1].StallDisk(false))
	c.command(argv("status --wait --timeout 50s"))
}

func TestWaitEndsOnlyOnceTheDiskIsWhole(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	bulk := c.client("bulk", 1)
	_, backups := c.roles()
	for c.status(backups[1]).Checkpoint == 0 {
		_, err := bulk.Publish(c.ctx(), "bulk", make([]byte, 256<<10))
		c.must(err)
	}
	c.must(backups[0].Kill(), backups[0].EmptyDisk(), backups[0].Start())
	for _, r := range commandJSON[struct{ Replicas []struct{ Whole bool } }](c, "status", "--wait", "--timeout", "50s").Replicas {
		if !r.Whole {
			t.Error("the wait ended on a disk that is not whole")
		}
	}
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("it needs Prometheus's promtool")
	}
	if out, err := exec.Command("promtool", "test", "rules", "../deploy/prometheus/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
