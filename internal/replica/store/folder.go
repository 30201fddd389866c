package store

import "corvale.example/harrowgate/internal/base/vfs"

// Folder returns the store's folder, in which it ignores files that are not its own.
func (s *Store) Folder() vfs.FS { return s.fs }
