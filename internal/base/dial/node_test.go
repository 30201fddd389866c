package dial_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/base/dial"
	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/lab/local/localtest"
)

// The name is one that needs no name server.
func TestNodesKeepTheAddressesThatTheyDial(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 3, Edges: 1}), localtest.Context(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range []*local.Node{cluster.Replicas[0].Node, cluster.Edges[0]} {
		check(node.Stop())
		settings := filepath.Join(node.Dir, "node.toml")
		text, err := os.ReadFile(settings)
		check(err)
		check(os.WriteFile(settings, bytes.ReplaceAll(text, []byte("127.0.0.1:"), []byte("localhost:")), 0o600))
		check(os.WriteFile(filepath.Join(node.Dir, dial.File), []byte("damaged"), 0o600))
		check(node.Start())
		check(cluster.WaitReady(ctx))
		for kept := []byte(nil); !bytes.Contains(kept, []byte(`"127.0.0.1"`)); time.Sleep(10 * time.Millisecond) {
			check(ctx.Err())
			kept, err = os.ReadFile(filepath.Join(node.Dir, dial.File))
			check(err)
		}
	}
}
