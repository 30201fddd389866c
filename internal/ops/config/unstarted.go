package config

import (
	"os"
	"path/filepath"
)

// unstartedFile says where Create has made the folder, until a command there finds the cluster running.
// Only such a folder may number a new edge by itself: no copy of it does, and the cluster has numbered none.
const unstartedFile = "unstarted"

func (c Cluster) place() string {
	host, _ := os.Hostname()
	path, _ := filepath.Abs(c.Dir) // without either, the other tells most copies apart
	return host + ":" + path + "\n"
}

func (c Cluster) markUnstarted() error {
	return WritePrivate(c.authorityFile(unstartedFile), []byte(c.place()))
}

// MarkStarted notes that the cluster has run. A folder that cannot be written adds no edge either.
func (c Cluster) MarkStarted() { _ = os.Remove(c.authorityFile(unstartedFile)) }

// IsUnstarted reports whether this is the folder that Create made, and MarkStarted has not been called on it.
func (c Cluster) IsUnstarted() bool {
	text, err := os.ReadFile(c.authorityFile(unstartedFile))
	return err == nil && string(text) == c.place()
}
