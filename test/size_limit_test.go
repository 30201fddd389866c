package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
)

func TestASizeLimitThatTheDiskHasNoRoomForIsRefusedWithOneThatFits(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1, DiskBudget: 128 * config.MiB})
	_, err := c.tryCommand(argv("retention --max-size 97MiB")...)
	if err == nil {
		t.Fatal("the limit was taken")
	}
	c.must(mentions(err.Error(), []string{"nothing was changed", "room for --max-size 96MiB"}))
	c.command(argv("retention --max-size 96MiB"))

	for _, r := range c.Replicas {
		file, err := config.LoadReplica(r.Dir)
		file.DiskBudget = 64 * config.MiB
		c.must(err, file.Save(), r.Stop(), r.Start())
	}
	c.ready()
	c.eventually("status warns", func() error {
		said, _ := c.tryCommand("status")
		return mentions(said, []string{"room for --max-size 48MiB, so writes would stop"})
	})
	c.command(argv("retention --max-size 96MiB"))
}
