package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/ops/folders"
)

// editedCluster makes a cluster of three replicas and three edges, and edits its file. With released,
// that first loses the lines which release 0.4.0 did not write.
func editedCluster(t *testing.T, released bool, edit func(text string) string) (dir string) {
	dir = filepath.Join(t.TempDir(), "grid")
	mustOffline(t, "init --replicas 127.0.0.1,127.0.0.2,127.0.0.3 --edges 127.0.0.1,127.0.0.2,127.0.0.3 --dir "+dir)
	file := filepath.Join(dir, config.ClusterFile)
	text, err := os.ReadFile(file)
	if released {
		text = regexp.MustCompile(`(?m)^(name|next_edge|replicas_per_group) = .*\n`).ReplaceAll(text, nil)
	}
	if err != nil || os.WriteFile(file, []byte(edit(string(text))), 0o600) != nil {
		t.Fatal("cannot edit", file, err)
	}
	return dir
}

func withoutEdge(place int) func(string) string {
	return func(text string) string {
		parts := strings.Split(text, "[[edge]]")
		return strings.Join(append(parts[:place+1], parts[place+2:]...), "[[edge]]")
	}
}

func TestAnEdgeTakenOutByHandKeepsItsName(t *testing.T) {
	for _, released := range []bool{false, true} {
		for place, left := range []string{"edge-1 edge-2", "edge-0 edge-2", "edge-0 edge-1"} {
			dir := editedCluster(t, released, withoutEdge(place))
			if !released { // the file alone must do
				_ = os.RemoveAll(filepath.Join(dir, "edge-2"))
			}
			mustOffline(t, "add-edge 127.0.0.4 --dir "+dir)
			c, err := config.LoadCluster(dir)
			if err != nil {
				t.Fatal(err)
			}
			if got := strings.Join(folders.Members(c)[4:], " "); got != left+" edge-3" {
				t.Errorf("without edge %d, in a file of 0.4.0: %v, the edges became %s", place, released, got)
			}
		}
	}
}

func TestReplicasAddedByHandAreRefused(t *testing.T) {
	const more = "\n[[replica]]\npeer = 'HOST:7400'\nlink = 'HOST:7401'\nadmin = 'HOST:7402'\nmetrics = ''\n"
	for _, released := range []bool{false, true} {
		dir := editedCluster(t, released, func(text string) string {
			return text + strings.ReplaceAll(more, "HOST", "r3") + strings.ReplaceAll(more, "HOST", "r4")
		})
		if _, err := config.LoadCluster(dir); err == nil || !strings.Contains(err.Error(), "lists 5 replicas, and the cluster has 3") {
			t.Errorf("in a file of 0.4.0: %v, got %v", released, err)
		}
	}
}
