package test

import (
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAnotherFolderFindsAMovedReplicaAfterItsGroupsSalvage(t *testing.T) {
	c := startRemoval(t, local.Options{Replicas: 3, Edges: 1, Groups: 2})
	other, moved, wait := c.anotherOperator("other"), c.Group(1)[1], argv("status --wait --timeout 50s")
	c.command(wait)
	c.must(moved.Kill())
	c.eventually("it is replaced", func() error { _, err := c.tryCommand("replace", moved.Name, "--host", "127.0.0.2"); return err })
	c.must(moved.Start())
	c.command(wait)
	for range 2 {
		c.goBack(1)
		c.command(wait)
		other.command(wait)
		other.finishRestore()
	}
}
