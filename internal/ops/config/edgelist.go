package config

import (
	"os"
	"path/filepath"
	"strings"
)

// edgesFile lists the edges' binary addresses, one on each line, in the folder of a replica that is at a new address.
// It is not part of node.toml, since release 0.4.0 refuses a key that it does not know, and an upgrade may be rolled back.
const edgesFile = "edges.txt"

func (c Cluster) listEdgesIn(dir string) error {
	return WritePrivate(filepath.Join(dir, edgesFile), []byte(strings.Join(c.BinaryAddresses(), "\n")+"\n"))
}

// EdgesToTell returns the binary addresses of the edges that there were when the replica got a new address.
// It is empty if the replica is where the cluster was made.
func (r Replica) EdgesToTell() []string {
	text, err := os.ReadFile(filepath.Join(r.Dir, edgesFile))
	if err != nil && r.Forked != nil {
		return r.Forked.Edges
	}
	return strings.Fields(string(text))
}
