package sim

import (
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
)

// A readWatch is a folder that notes the read errors of one run, since only those excuse some ways in which it may end.
type readWatch struct {
	vfs.FS
	refused bool // a read of the store's data has failed
	blind   bool // at one such time, no block of that data could be read
	bytes   int  // that it has read
}

func isStoreData(name string) bool {
	return strings.HasPrefix(name, "meta-") || strings.HasPrefix(name, "log-") || strings.HasPrefix(name, "checkpoint-")
}

func (r *readWatch) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f, err := r.FS.Open(name, mode)
	if err != nil || !isStoreData(name) {
		return f, err
	}
	return watchedFile{f, r}, nil
}

type watchedFile struct {
	vfs.File
	watch *readWatch
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	f.watch.bytes += n
	if r := f.watch; vfs.IsUnreadable(err) && !r.blind {
		names, _ := r.List()
		slices.Reverse(names) // the meta records, which are short, come first
		r.refused, r.blind = true, !slices.ContainsFunc(names, r.hasReadableData)
	}
	return n, err
}

func (r *readWatch) hasReadableData(name string) bool {
	if !isStoreData(name) {
		return false
	}
	f, err := r.FS.Open(name, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	for offset := int64(0); ; offset += 4096 {
		if n, err := f.ReadAt(make([]byte, 1), offset); !vfs.IsUnreadable(err) {
			return n > 0
		}
	}
}
