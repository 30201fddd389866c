package test

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestBackupsWaitForTheFailureTimeoutInTheirNodeFiles(t *testing.T) {
	const timeout = 4 * time.Second
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	for _, r := range c.Replicas {
		folder, err := config.LoadReplica(r.Dir)
		c.must(err)
		folder.FailureTimeout = &config.Duration{Duration: timeout}
		c.must(folder.Save(), r.Stop(), r.Start())
		c.ready()
	}
	primary, backups := c.roles()
	began := time.Now()
	c.must(primary.Pause())
	c.eventually("a backup has taken over", func() error {
		if !c.status(backups[0]).IsPrimary && !c.status(backups[1]).IsPrimary {
			return fmt.Errorf("neither has replaced %s", primary.Name)
		}
		return nil
	})
	// On a busy machine the last beat may be from well before the pause.
	if took := time.Since(began); took < timeout/2 {
		t.Errorf("the primary was replaced after %v", took)
	}
	c.must(primary.Resume())
	c.ready()
	c.agree()
}
