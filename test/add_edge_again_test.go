package test

import (
	"os"
	"path/filepath"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestAnAddEdgeThatIsRunAgainUsesTheNumberThatItReserved(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	operator := c.copyFolder("*.*", "authority/*", "edge-0/*")
	obstacle := filepath.Join(operator.Dir, "edge-1")
	c.must(os.WriteFile(obstacle, nil, 0o600))
	operator.commandFails(argv("add-edge 127.0.1.1"), "edge-1")
	c.must(os.Remove(obstacle))
	operator.command(argv("add-edge 127.0.1.1"), "edge-1")
	operator.command(argv("add-edge 127.0.1.1"), "edge-2")
}
