// Package registry keeps the records that lie beside a cluster's authority: which credentials were issued,
// renewed, seen and revoked, which factories are trusted, and which backups and salvages were made.
package registry

import (
	"path/filepath"

	"corvale.example/harrowgate/internal/ops/config"
)

// A Folder is the records of one operator's folder. Each method opens the files that it needs.
type Folder struct{ dir string }

// Of returns the records in a cluster's folder.
func Of(c config.Cluster) Folder { return Folder{c.Dir} }

func (folder Folder) file(name string) string {
	return filepath.Join(folder.dir, config.AuthorityFolder, name)
}

// OfEach is Of for several folders.
func OfEach(clusters []config.Cluster) (folders []Folder) {
	for _, c := range clusters {
		folders = append(folders, Of(c))
	}
	return folders
}
