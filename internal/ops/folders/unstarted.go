package folders

import (
	"os"
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// unstartedFile says where Create has made the folder, until a command there finds the cluster running.
// Only such a folder may number a new edge by itself: no copy of it does, and the cluster has numbered none.
const unstartedFile = "unstarted"

func place(c config.Cluster) string {
	host, _ := os.Hostname()
	path, _ := filepath.Abs(c.Dir) // without either, the other tells most copies apart
	return host + ":" + path + "\n"
}

func markUnstarted(c config.Cluster) error {
	return config.WritePrivate(c.AuthorityFile(unstartedFile), []byte(place(c)))
}

// MarkStarted notes that the cluster has run. A folder that cannot be written adds no edge either.
func MarkStarted(c config.Cluster) { _ = os.Remove(c.AuthorityFile(unstartedFile)) }

// IsUnstarted reports whether this is the folder that Create made, and MarkStarted has not been called on it.
func IsUnstarted(c config.Cluster) bool {
	text, err := os.ReadFile(c.AuthorityFile(unstartedFile))
	return err == nil && string(text) == place(c)
}
