package vfs

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// On macOS, os.File.Sync already flushes the drive's cache with F_FULLFSYNC.

func openDirect(path string, flags int, perm fs.FileMode) (*os.File, error) {
	f, err := os.OpenFile(path, flags, perm)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_NOCACHE, 1); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "fcntl", Path: path, Err: err}, f.Close())
	}
	return f, nil
}

func allocate(fd uintptr, have, size int64) error {
	return unix.FcntlFstore(fd, unix.F_PREALLOCATE, &unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size - have})
}

func adviseHugePages([]byte) {}

// SyncFileSystem writes out every file system, and flushes the cache of a folder's drive.
func SyncFileSystem(dir string) error { return errors.Join(unix.Sync(), OS(dir).SyncDir()) }

// blockSize is the unit of the counts of blocks.
func blockSize(s *unix.Statfs_t) int64 { return int64(s.Bsize) }
