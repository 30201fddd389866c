package test

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestARestartOfAConsumerThatReadsNothingIsNoMove(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	c.store("r", 1)
	c.commandFails(argv("consume --name n --exec false"), "failed")
	opened := time.Now()
	for time.Since(opened) < 3*time.Second {
		c.commandFails(argv("consume --name n --exec false"), "failed")
	}
	c.store("later", 1) // which brings the log's time up to date
	if positions := c.positionsIn(0, ""); len(positions) != 1 || positions[0].IdleMS < 2000 {
		t.Errorf("the positions are %+v", positions)
	}
}
