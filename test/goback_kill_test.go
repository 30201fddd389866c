package test

import (
	"path/filepath"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

// killAtEachWrite kills a command at its first file write, runs it again to its second, and so on. line returns nil once there is nothing left to run.
func (c *cluster) killAtEachWrite(line func() []string) {
	c.t.Helper()
	kills := 0
	for ; line() != nil; kills++ {
		if kills > 400 {
			c.t.Fatal("each run writes more files than the last")
		}
		left := kills
		if c.runUntil(func(string) bool { left--; return left < 0 }, line()...) {
			break
		}
	}
	if kills < 10 {
		c.t.Errorf("it was killed only %d times", kills)
	}
}

func TestGoingBackCanBeKilledAtEveryFileWriteAndRunAgain(t *testing.T) {
	needStrace(t)
	for _, way := range []string{"salvage", "restore"} {
		t.Run(way, func(t *testing.T) {
			c, store, out := start(t, local.Options{Replicas: 3, Edges: 1, Dir: t.TempDir()}), t.TempDir(), filepath.Join(t.TempDir(), "successor")
			stored := c.store("kept", 3)
			c.command([]string{"backup", "--to", store, "--timeout", "50s"})
			c.agree()
			c.must(c.Close())
			args := map[string][]string{"salvage": argv("salvage 0 --timeout 10ms"), "restore": {"restore", "--from", store}}[way]
			c.killAtEachWrite(func() []string {
				if _, err := config.LoadCluster(out); err == nil {
					return nil
				}
				return slices.Concat(args, []string{"--out", out, "--replace-parent"})
			})
			c.useSuccessor(out, func(next *cluster) { next.expectConsumed("t", append(stored, next.store("new", 1)...)...) })
		})
	}
	t.Run("group", func(t *testing.T) {
		c := start(t, local.Options{Groups: 2, Replicas: 3, Edges: 1})
		stored, survivor := c.storeWidely("kept"), c.Group(1)[0]
		c.agree()
		c.must(local.Each(c.Group(1), (*local.Replica).Kill))
		c.killAtEachWrite(func() []string {
			args := []string{"salvage", survivor.Name}
			if original := folders.Unfinished(c.Config, survivor.Index); original != "" {
				return append(args, "--data", original) // as its error says
			}
			return args
		})
		c.must(local.Each(c.Group(1), (*local.Replica).Start), c.Edges[0].Kill(), c.Edges[0].Start())
		c.command(argv("status --wait --timeout 50s"))
		c.finishRestore()
		c.expectSorted("t", stored, c.storeWidely("new"))
	})
}
