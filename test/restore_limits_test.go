package test

import (
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/lab/local"
)

// These bugs are open: see journal/bugs/restores-that-cannot-be-told-apart.md.

func TestAQoS2MessageIsStoredAfterARestoreThatLeavesNoTrace(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	knownbug.Expect(t, c.reuseRestoredID(c.backUpMachines))
}

func TestTheResumePointSkipsNothingAfterASecondRestoreOfWholeMachines(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	knownbug.Expect(t, c.resumeAfterTwoRestores(c.backUpMachines, func() { c.ready() }))
}

// backUpMachines is backUp for a restore that leaves the replicas no trace of itself.
func (c *cluster) backUpMachines() (restore func()) {
	return c.backUpWith(func(r *local.Replica) {
		c.must(os.Remove(filepath.Join(r.Data, "original")), os.Remove(filepath.Join(r.Data, "..", "past.json")))
		c.forgetNames(r)
	})
}
