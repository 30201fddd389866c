package test

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestPublishCountsTheTimeSpentConnecting(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	c.must(c.Edges[0].Pause())
	p := c.pipe("publish", "valves/7", "--deadline", "1s", "--timeout", "1m").send("open\n").end()
	time.Sleep(3 * time.Second)
	c.must(c.Edges[0].Resume())
	p.exits(1, "deadline has passed")
	c.pipe("publish", "valves/7", "--deadline", "1m", "--complete").send("close\nopen").end().exits(0)
	c.awaitPayloads("valves/", "close\nopen\n")
}
