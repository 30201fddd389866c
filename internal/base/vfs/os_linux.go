package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func openDirect(path string, flags int, perm fs.FileMode) (*os.File, error) {
	f, err := os.OpenFile(path, flags|unix.O_DIRECT, perm)
	if errors.Is(err, unix.EINVAL) {
		err = fmt.Errorf("%w: this file system has no direct I/O; use a folder on ext4 or XFS", err)
	}
	return f, err
}

// Sync leaves out timestamps, which would cost a second write.
func (f osFile) Sync() error {
	if err := uninterrupted(func() error { return unix.Fdatasync(int(f.Fd())) }); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func allocate(fd uintptr, _, size int64) error {
	return uninterrupted(func() error { return unix.Fallocate(int(fd), unix.FALLOC_FL_KEEP_SIZE, 0, size) })
}

// uninterrupted repeats a system call that a signal has cut short, as package os does.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// blockSize is the unit of the counts of blocks. Bsize is only the best size of a transfer, and can be far larger.
func blockSize(s *unix.Statfs_t) int64 { return int64(s.Frsize) } //nolint:unconvert // Its type differs between processors.

// adviseHugePages is only a hint, so a refusal does not matter.
func adviseHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

// SyncFileSystem makes all of a folder's file system durable.
func SyncFileSystem(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd()))), f.Close())
}
