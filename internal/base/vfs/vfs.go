// Package vfs is the file system as a replica's storage sees it: one flat
// folder of files. [OS] is a real folder; [Mem] is a deterministic one in
// memory that can lose power, fill up and go bad.
//
// A write or truncation is durable only after [File.Sync]. A creation, rename
// or removal is durable only after [FS.SyncDir]. Until then a power cut may
// keep any part of them, in any order. A power cut leaves each sector with
// contents that it once had, so it never harms bytes rewritten unchanged.
package vfs

import (
	"errors"
	"io"
	"syscall"
)

// ErrLocked reports that another process holds the folder.
var ErrLocked = errors.New("in use by another process")

// IsNoSpace reports whether an error says that the file system, or the user's quota, is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnreadable reports whether an error of a read says that the device could not give those bytes.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.ENODATA)
}

// IsNoFiles reports whether an error says that no more files can be opened.
func IsNoFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Mode says how to open a file. The zero Mode opens an existing file for
// cached reads and writes.
type Mode uint8

const (
	// Create makes the file, or empties it if it exists.
	Create Mode = 1 << iota
	// Direct bypasses the page cache, so reads show what the device holds.
	// Offsets and lengths must be multiples of FS.BlockSize, and buffers must
	// come from Aligned.
	Direct
)

// FS is one folder. Its methods, and those of its files, are safe for
// concurrent use. A missing file is reported as fs.ErrNotExist.
type FS interface {
	// Path names the folder in messages.
	Path() string
	// BlockSize is the unit of Direct I/O, a power of two.
	BlockSize() int
	// Lock makes the folder if it is missing and claims it until the result
	// is closed or the process ends. It returns ErrLocked if it is claimed.
	Lock() (io.Closer, error)
	// List returns the names of the files, sorted.
	List() ([]string, error)
	Open(name string, mode Mode) (File, error)
	// Rename replaces any file named to, atomically.
	Rename(from, to string) error
	// Remove deletes a name. Open files stay readable.
	Remove(name string) error
	SyncDir() error
	// Free returns how many more bytes the folder could hold.
	Free() (int64, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate takes the space for the file's first size bytes from the file system, and leaves its
	// size and contents alone. Truncate gives back what lies beyond the file's end.
	// It returns errors.ErrUnsupported if the file system cannot do that.
	Allocate(size int64) error
	// Sync makes the file's contents and size durable. After a failure the
	// unsynced writes may be lost even though reads still show them and a
	// second Sync succeeds.
	Sync() error
}
