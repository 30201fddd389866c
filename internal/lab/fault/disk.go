package fault

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"corvale.example/harrowgate/internal/base/vfs"
)

// Disk is a real folder that can slow down, stall, fill up, fail a sync and lose power.
// Changes go straight through, so SIGKILL keeps them as it should; the Disk
// remembers how to undo each one until it has been synced.
type Disk struct {
	vfs.FS
	limbo string // holds unlinked files until their removal is synced

	stall    gate
	full     atomic.Bool
	failSync atomic.Bool
	rate     atomic.Int64 // bytes a second
	writes   pace
	readRate atomic.Int64

	syncDelay  atomic.Int64
	unreadable atomic.Pointer[string]
	reads      pace

	// power is read-locked for every change. A power loss locks it for good.
	power sync.RWMutex

	mu       sync.Mutex
	inodes   map[string]*inode // by name
	unsynced []dirChange       // oldest first
	changes  uint64            // numbers the changes to the folder
}

// dirChange is a creation, rename or removal.
type dirChange struct {
	number   uint64
	from, to string // from is empty for a creation, and to for a removal
	unlinked *inode // the file removed or replaced, now in limbo
}

// NewDisk wraps the folder at path. It keeps a folder of its own beside it.
func NewDisk(path string) (*Disk, error) {
	d := &Disk{FS: vfs.OS(path), limbo: filepath.Clean(path) + ".unlinked", inodes: map[string]*inode{}}
	if err := os.RemoveAll(d.limbo); err != nil {
		return nil, err
	}
	return d, os.Mkdir(d.limbo, 0o700)
}

func (d *Disk) apply(o Order) {
	d.stall.set(o.Settings.StallDisk)
	d.full.Store(o.Settings.FullDisk)
	d.syncDelay.Store(int64(o.Settings.SyncDelay))
	d.rate.Store(o.Settings.DiskRate)
	d.readRate.Store(o.Settings.ReadRate)
	d.unreadable.Store(&o.Settings.Unreadable)
	if o.FailSync {
		d.failSync.Store(true)
	}
}

// change runs do once the disk is able to.
func (d *Disk) change(do func() error) error {
	d.stall.wait()
	d.power.RLock()
	defer d.power.RUnlock()
	return do()
}

func (d *Disk) changeDir(do func() error) error {
	return d.change(func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		return do()
	})
}

func (d *Disk) join(name string) string { return filepath.Join(d.Path(), name) }

func (d *Disk) inode(name string) *inode {
	if d.inodes[name] == nil {
		d.inodes[name] = &inode{path: d.join(name)}
	}
	return d.inodes[name]
}

func (d *Disk) record(c dirChange) {
	d.changes++
	c.number = d.changes
	d.unsynced = append(d.unsynced, c)
}

// Free implements vfs.FS.
func (d *Disk) Free() (int64, error) {
	if d.full.Load() {
		return 0, nil
	}
	return d.FS.Free()
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f := &file{disk: d, name: name}
	open := func() (err error) {
		f.File, err = d.FS.Open(name, mode&^vfs.Create)
		if errors.Is(err, fs.ErrNotExist) && mode&vfs.Create != 0 {
			if d.full.Load() {
				return &fs.PathError{Op: "open", Path: d.join(name), Err: syscall.ENOSPC}
			}
			if f.File, err = d.FS.Open(name, mode); err == nil {
				d.record(dirChange{to: name})
			}
		}
		if err == nil {
			f.inode = d.inode(name)
		}
		return err
	}
	if mode&vfs.Create == 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		if err := open(); err != nil {
			return nil, err
		}
		return f, nil
	}
	if err := d.changeDir(open); err != nil {
		return nil, err
	}
	if err := f.Truncate(0); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// keep links a file into limbo before it loses its name. It returns nil if there is none.
func (d *Disk) keep(name string) (*inode, error) {
	path := filepath.Join(d.limbo, fmt.Sprint(d.changes))
	if err := os.Link(d.join(name), path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	n := d.inode(name)
	delete(d.inodes, name)
	n.path = path
	return n, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	return d.changeDir(func() error {
		if _, err := os.Stat(d.join(from)); err != nil {
			return err
		}
		replaced, err := d.keep(to)
		if err != nil {
			return err
		}
		moved := d.inode(from)
		delete(d.inodes, from)
		d.inodes[to], moved.path = moved, d.join(to)
		d.record(dirChange{from: from, to: to, unlinked: replaced})
		return d.FS.Rename(from, to)
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.changeDir(func() error {
		removed, err := d.keep(name)
		if err != nil {
			return err
		}
		if removed != nil {
			d.record(dirChange{from: name, unlinked: removed})
		}
		return d.FS.Remove(name)
	})
}

// SyncDir implements vfs.FS.
func (d *Disk) SyncDir() error {
	d.mu.Lock()
	through := d.changes
	d.mu.Unlock()
	if err := d.FS.SyncDir(); err != nil {
		return err
	}
	return d.changeDir(func() error {
		for len(d.unsynced) > 0 && d.unsynced[0].number <= through {
			if n := d.unsynced[0].unlinked; n != nil {
				if err := os.Remove(n.path); err != nil {
					return err
				}
			}
			d.unsynced = d.unsynced[1:]
		}
		return nil
	})
}

// losePower stops the disk and undoes unsynced changes: for an even seed all of
// them, and for an odd one a random part.
func (d *Disk) losePower(seed uint64) error {
	d.power.Lock()
	d.mu.Lock()
	defer d.mu.Unlock()
	rng := rand.New(rand.NewPCG(seed, 0))
	lost := func() bool { return seed%2 == 0 || rng.IntN(2) == 0 }
	var errs []error
	for _, n := range d.inodes {
		errs = append(errs, n.undo(lost))
	}
	for _, c := range slices.Backward(d.unsynced) {
		if !lost() {
			break // a journalling file system keeps these in order
		}
		switch {
		case c.from == "":
			errs = append(errs, d.FS.Remove(c.to))
		case c.to != "":
			errs = append(errs, d.FS.Rename(c.to, c.from))
		}
		if c.unlinked != nil {
			errs = append(errs, c.unlinked.undo(lost), os.Rename(c.unlinked.path, d.join(cmp.Or(c.to, c.from))))
		}
	}
	return errors.Join(errs...)
}
