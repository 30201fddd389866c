package fault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

// sectorSize is the unit in which a power loss tears a write.
const sectorSize = 512

// inode is a file under whatever name it has now.
type inode struct {
	path string // guarded by Disk.mu

	mu       sync.Mutex
	unsynced []edit // oldest first
	edits    uint64 // numbers them
}

// edit is a write or truncation of the bytes from offset to end.
type edit struct {
	number      uint64
	offset, end int64
	oldSize     int64
	old         []byte // what was there, up to oldSize
	truncation  bool
}

// undo reverts, newest first, the parts of unsynced edits for which lost says so.
func (n *inode) undo(lost func() bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.unsynced) == 0 {
		return nil
	}
	f, err := os.OpenFile(n.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	for _, e := range slices.Backward(n.unsynced) {
		err = errors.Join(err, e.undo(f, lost))
	}
	n.unsynced = nil
	return errors.Join(err, f.Close())
}

func (e edit) undo(f *os.File, lost func() bool) error {
	if e.truncation {
		_, err := f.WriteAt(e.old, e.offset)
		return errors.Join(err, f.Truncate(e.oldSize))
	}
	end := e.end
	if end > e.oldSize && lost() {
		if err := f.Truncate(e.oldSize); err != nil {
			return err
		}
		end = e.oldSize
	}
	for at := e.offset; at < end; {
		next := min(end, at-at%sectorSize+sectorSize)
		if lost() {
			sector := make([]byte, next-at) // zero where the file grew
			copy(sector, e.old[min(at-e.offset, int64(len(e.old))):])
			if _, err := f.WriteAt(sector, at); err != nil {
				return err
			}
		}
		at = next
	}
	return nil
}

type file struct {
	vfs.File
	disk  *Disk
	inode *inode
	name  string // when it was opened
}

// edit remembers what do is about to change, and runs it.
func (f *file) edit(e edit, do func() error) error {
	return f.disk.change(func() (err error) {
		f.inode.mu.Lock()
		defer f.inode.mu.Unlock()
		if e.oldSize, err = f.Size(); err != nil {
			return err
		}
		if e.end > e.oldSize && f.disk.full.Load() {
			return &fs.PathError{Op: "write", Path: f.disk.Path(), Err: syscall.ENOSPC}
		}
		if e.truncation {
			e.end = e.oldSize
		}
		if e.old, err = f.contents(e.offset, min(e.end, e.oldSize)); err != nil {
			return err
		}
		f.inode.edits++
		e.number = f.inode.edits
		f.inode.unsynced = append(f.inode.unsynced, e)
		return do()
	})
}

// contents reads whole blocks, because the file may be open for direct I/O.
func (f *file) contents(from, to int64) ([]byte, error) {
	if from >= to {
		return nil, nil
	}
	block := int64(f.disk.BlockSize())
	start := from - from%block
	buf := vfs.Aligned(int((to-start+block-1)/block*block), int(block))
	if n, err := f.readPaced(buf, start); int64(n) < to-start {
		return nil, errors.Join(io.ErrUnexpectedEOF, err)
	}
	return buf[from-start : to-start], nil
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if prefix := f.disk.unreadable.Load(); prefix != nil && *prefix != "" && strings.HasPrefix(f.name, *prefix) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.readPaced(p, offset)
}

func (f *file) readPaced(p []byte, offset int64) (int, error) {
	done := time.Now().Add(f.disk.reads.take(len(p), f.disk.readRate.Load()))
	defer func() { time.Sleep(time.Until(done)) }()
	return f.File.ReadAt(p, offset)
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	time.Sleep(f.disk.writes.take(len(p), f.disk.rate.Load()))
	err = f.edit(edit{offset: offset, end: offset + int64(len(p))}, func() error {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.edit(edit{offset: size, end: size, truncation: true}, func() error { return f.File.Truncate(size) })
}

// Allocate takes no space on a full disk.
func (f *file) Allocate(size int64) error {
	if f.disk.full.Load() {
		return &fs.PathError{Op: "allocate", Path: f.disk.Path(), Err: syscall.ENOSPC}
	}
	return f.File.Allocate(size)
}

// Sync makes edits safe only as it returns, so that a power loss during the
// flush still takes them.
func (f *file) Sync() error {
	f.inode.mu.Lock()
	through := f.inode.edits
	f.inode.mu.Unlock()
	time.Sleep(time.Duration(f.disk.syncDelay.Load()))
	if err := f.File.Sync(); err != nil {
		return err
	}
	if f.disk.failSync.CompareAndSwap(true, false) {
		failed := &fs.PathError{Op: "sync", Path: f.disk.Path(), Err: syscall.EIO}
		return errors.Join(failed, f.disk.changeDir(func() error { return f.inode.undo(func() bool { return true }) }))
	}
	return f.disk.change(func() error {
		f.inode.mu.Lock()
		defer f.inode.mu.Unlock()
		f.inode.unsynced = slices.DeleteFunc(f.inode.unsynced, func(e edit) bool { return e.number <= through })
		return nil
	})
}
