package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

// bulkyRate is about how many bytes of log bulkyTraffic makes in a second.
const bulkyRate = 2_700_000

func (c *cluster) awaitMargin(want int) {
	c.t.Helper()
	c.eventually(fmt.Sprint("the margin is ", want), func() error {
		if o := c.Admin.Status(c.t.Context()); o.Margin == nil || *o.Margin != want {
			return errors.New("it is not")
		}
		return nil
	})
}

// One connection carries less than the log grows by.
func TestBackupCatchesUpOverSlowConnections(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(bulkyTraffic)
	_, backups := c.roles()
	c.must(backups[0].Cap(0, bulkyRate*2/3), backups[0].Pause())
	l.advance(1500)
	c.must(backups[0].Resume())
	c.awaitMargin(2)
	l.finish()
}

func TestSlowBackupIsReportedAsDegraded(t *testing.T) {
	c := start(t, local.Options{Faults: true})
	l := c.startLoad(bulkyTraffic)
	_, backups := c.roles()
	slow := backups[0]
	c.must(slow.Cap(bulkyRate/10, 0))
	c.awaitStatus("Margin: 1 more", fmt.Sprintf("replica %d does not count, since it is degraded", slow.Index))
	c.waitFails("200ms", slow.Name)
	c.must(slow.Cap(0, 0))
	c.awaitMargin(2)
	l.finish()
}

func TestSlowPrimaryGivesWay(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*local.Replica) (undo func() error, err error){
		"processor": func(r *local.Replica) (func() error, error) {
			undo := r.Slow(0.1)
			return func() error { undo(); return nil }, nil
		},
		"disk": func(r *local.Replica) (func() error, error) {
			return func() error { return r.SlowDisk(0) }, r.SlowDisk(bulkyRate / 3)
		},
		"network": func(r *local.Replica) (func() error, error) {
			return func() error { return r.Cap(0, 0) }, r.Cap(bulkyRate/2, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Faults: true})
			l := c.startLoad(bulkyTraffic)
			time.Sleep(3 * time.Second) // for the replicas to learn what the cluster carries
			primary, _ := c.roles()
			undo, err := slow(primary)
			c.must(err)
			c.awaitSuccessor(primary)
			l.progress()
			c.must(undo())
			l.finish()
		})
	}
}

func TestStatusSaysWhatAClusterIsShortOf(t *testing.T) {
	c := start(t, local.Options{Faults: true, Replicas: 3})
	l := c.startLoad(bulkyTraffic)
	l.progress()
	c.must(c.EachReplica(func(r *local.Replica) error { return r.SlowDisk(bulkyRate / 3) }))
	c.awaitStatus("short of capacity", "the disks of the replicas")
	c.must(c.EachReplica(func(r *local.Replica) error { return r.SlowDisk(0) }))
	l.finish()
}
