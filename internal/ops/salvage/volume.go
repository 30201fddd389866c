package salvage

import (
	"io/fs"
	"slices"
)

// A volume is a data folder without the lost+found that it has if it is a mount point. Only root may read that.
type volume struct{ fs.ReadLinkFS }

// ReadDir implements fs.ReadDirFS.
func (v volume) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(v.ReadLinkFS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "lost+found" }), err
}
