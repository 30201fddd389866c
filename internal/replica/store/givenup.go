package store

import (
	"errors"
	"fmt"
	"io/fs"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// GivenUpPrefix begins the name of a file of entries that were cut from the log after a cold
// start. It holds their bytes one after the other, and then zeros. The store never reads or removes it.
const GivenUpPrefix = "given-up-"

// SetAside implements vsr.Disk.
func (s *Store) SetAside(entries []vsr.Entry) error {
	return s.change("saving entries that the log gives up", func() error {
		var size int64
		for i := range entries {
			size += int64(entries[i].Size())
		}
		buf, at := newBuffer(s.fs, size), 0
		for i := range entries {
			at += copy(buf[at:], entries[i].Bytes)
		}
		write := func(f vfs.File) error {
			if _, err := f.WriteAt(buf, 0); err != nil {
				return err
			}
			return f.Sync()
		}
		// The same name comes again only after a crash, and then for the same bytes.
		last := &entries[len(entries)-1]
		name := fmt.Sprintf("%s%d-%d-%016x", GivenUpPrefix, entries[0].Op, last.Op, last.Sum)
		err := withFile(s.fs, name, write)
		if errors.Is(err, fs.ErrNotExist) {
			return createFile(s.fs, name, write)
		}
		return errors.Join(err, s.fs.SyncDir())
	})
}
