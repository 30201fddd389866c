package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// osBlockSize is a multiple of the sector size of every common disk.
const osBlockSize = 4096

// OS returns the folder at path on the real file system.
func OS(path string) FS { return osFS(filepath.Clean(path)) }

type osFS string

func (d osFS) Path() string            { return string(d) }
func (d osFS) BlockSize() int          { return osBlockSize }
func (d osFS) join(name string) string { return filepath.Join(string(d), name) }

// Lock claims the folder itself, so there is no lock file to delete by
// mistake or to carry along in a copy.
func (d osFS) Lock() (io.Closer, error) {
	if err := MakeDir(string(d)); err != nil {
		return nil, err
	}
	lock := flock.New(string(d), flock.SetFlag(os.O_RDONLY))
	switch ok, err := lock.TryLock(); {
	case err != nil:
		return nil, err
	case !ok:
		return nil, ErrLocked
	}
	return lock, nil
}

// MakeDir is os.MkdirAll, but the new folders survive a power cut.
func MakeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return osFS(parent).SyncDir()
}

func (d osFS) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d osFS) Open(name string, mode Mode) (File, error) {
	flags := os.O_RDWR
	if mode&Create != 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	open := os.OpenFile
	if mode&Direct != 0 {
		open = openDirect
	}
	f, err := open(d.join(name), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (d osFS) Rename(from, to string) error { return os.Rename(d.join(from), d.join(to)) }
func (d osFS) Remove(name string) error     { return os.Remove(d.join(name)) }

func (d osFS) SyncDir() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (d osFS) Free() (int64, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(string(d), &s); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: string(d), Err: err}
	}
	return int64(s.Bavail) * blockSize(&s), nil
}

type osFile struct{ *os.File }

// Allocate checks the outcome, since some file systems accept the call and set nothing aside.
func (f osFile) Allocate(size int64) error {
	have, err := f.allocated()
	if err == nil && have < size {
		if err = allocate(f.Fd(), have, size); err == nil {
			have, err = f.allocated()
		}
	}
	if err == nil && have < size {
		err = errors.ErrUnsupported
	}
	if err != nil {
		return &fs.PathError{Op: "allocate", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) allocated() (int64, error) {
	var s unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &s)
	return s.Blocks * 512, err
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
