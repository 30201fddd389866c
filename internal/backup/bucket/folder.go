package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/vfs"
)

const (
	// partialFolder has the files that are being written.
	partialFolder = ".partial"
	// abandonedAfter is the age at which such a file is taken to be a dead process's.
	abandonedAfter = time.Hour
)

// A folder has a file for each object. It may be on a network share, which can hang or be unmounted at any moment.
type folder struct {
	root string
	// home is the directory of the last Attach. The path leads to another while the file system is unmounted.
	home atomic.Pointer[fs.FileInfo]
}

func (f *folder) String() string { return f.root }

func (f *folder) Attach(ctx context.Context) error {
	home, err := detached(ctx, func(func()) (fs.FileInfo, error) {
		if err := vfs.MakeDir(f.root); err != nil {
			return nil, err
		}
		return os.Stat(f.root)
	})
	if err == nil {
		f.home.Store(&home)
	}
	return err
}

// open returns the directory that the path leads to now. It fails unless that is home.
func (f *folder) open() (*os.Root, error) {
	dir, err := os.OpenRoot(f.root)
	home := f.home.Load()
	if home == nil || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return dir, err
	}
	if err == nil {
		if info, err := dir.Stat("."); err == nil && os.SameFile(info, *home) {
			return dir, nil
		}
		_ = dir.Close()
	}
	return nil, fmt.Errorf("%s is no longer the folder that holds the backup; is its file system mounted?", f.root)
}

func (f *folder) Put(ctx context.Context, name string, data []byte) error {
	return runDetached(ctx, func(moved func()) error {
		dir, err := f.open()
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		mode := fs.FileMode(0o600)
		if !strings.Contains(name, "/") { // a note for the backup's process, which may be another user's
			mode = 0o644
		}
		return replace(dir, name, mode, data, moved, func(string) error { return nil })
	})
}

// Swap takes no lock, which a paused process would hold for ever. Each call writes its file, deletes the files of any
// other calls, compares, and renames. So of two calls, one either finds its file deleted or sees what the other stored.
func (f *folder) Swap(ctx context.Context, name string, old, data []byte) error {
	return runDetached(ctx, func(moved func()) error {
		dir, err := f.open()
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		return replace(dir, name, 0o600, data, moved, func(own string) error {
			if err := removePartial(dir, func(file fs.FileInfo) bool {
				return file.Name() != own && strings.HasPrefix(file.Name(), partialPrefix(name))
			}); err != nil {
				return err
			}
			stored, err := readFile(dir.FS(), name, moved)
			return compare(stored, err, old)
		})
	})
}

func partialPrefix(name string) string { return path.Base(name) + "@" }

// replace writes a file in partialFolder, and renames it unless check, which gets that file's name, fails.
func replace(dir *os.Root, name string, mode fs.FileMode, data []byte, moved func(), check func(partial string) error) error {
	own := partialPrefix(name) + rand.Text()
	partial := path.Join(partialFolder, own)
	root, err := dir.Stat(".")
	if err == nil {
		err = makeDir(dir, root, partialFolder)
	}
	if err == nil {
		err = writeFile(dir, partial, mode, data, moved)
	}
	if err == nil {
		removeAbandoned(dir, partial)
		adopt(dir, root, partial, mode)
		err = errors.Join(check(own), makeDir(dir, root, path.Dir(name)))
	}
	if err == nil {
		err = dir.Rename(partial, name)
	}
	if err != nil {
		_ = dir.Remove(partial)
		return err
	}
	return syncDir(dir, path.Dir(name))
}

// removeAbandoned goes by the date of a file that has just been written, since a file server's clock need not agree with this machine's.
func removeAbandoned(dir *os.Root, fresh string) {
	if now, err := dir.Stat(fresh); err == nil {
		_ = removePartial(dir, func(file fs.FileInfo) bool { return now.ModTime().Sub(file.ModTime()) > abandonedAfter })
	}
}

func removePartial(dir *os.Root, chosen func(fs.FileInfo) bool) error {
	files, err := fs.ReadDir(dir.FS(), partialFolder)
	for _, file := range files {
		info, failure := file.Info()
		if failure == nil && chosen(info) {
			failure = dir.Remove(path.Join(partialFolder, file.Name()))
		}
		if !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func writeFile(dir *os.Root, name string, mode fs.FileMode, data []byte, moved func()) error {
	file, err := dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(data, 256<<10) {
		if _, err := file.Write(part); err != nil {
			return errors.Join(err, file.Close())
		}
		moved()
	}
	return errors.Join(file.Sync(), file.Close())
}

// makeDir makes a directory and its parents, durably.
func makeDir(dir *os.Root, root fs.FileInfo, name string) error {
	if _, err := dir.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(dir, root, path.Dir(name)); err != nil {
		return err
	}
	err := dir.Mkdir(name, 0o700)
	if err == nil {
		adopt(dir, root, name, 0o700)
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(dir, path.Dir(name))
}

func syncDir(dir *os.Root, name string) error {
	file, err := dir.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f *folder) Get(ctx context.Context, name string) ([]byte, error) {
	return detached(ctx, func(moved func()) ([]byte, error) { return readFile(os.DirFS(f.root), name, moved) })
}

func (f *folder) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	return detached(ctx, func(moved func()) ([]byte, error) {
		file, err := os.OpenInRoot(f.root, name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrMissing
		} else if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		return readUpTo(watchedReader{io.NopCloser(io.NewSectionReader(file, int64(offset), int64(length))), func(int) { moved() }}, length)
	})
}

// readUpTo reads so many bytes, or all that there are.
func readUpTo(r io.Reader, length int) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	_, err := data.ReadFrom(io.LimitReader(r, int64(length)))
	return data.Bytes(), err
}

func readFile(dir fs.FS, name string, moved func()) ([]byte, error) {
	info, err := fs.Stat(dir, name)
	if err == nil && (info.Size() > MaxObject || !info.Mode().IsRegular()) {
		return nil, ErrDamaged
	}
	var file fs.File
	if err == nil {
		file, err = dir.Open(name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	_, err = data.ReadFrom(watchedReader{file, func(int) { moved() }})
	return data.Bytes(), err
}

func (f *folder) List(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { f.walk(ctx, strings.TrimSuffix(prefix, "/"), after, yield) }
}

// walk reports whether the listing is to go on.
func (f *folder) walk(ctx context.Context, within, after string, yield func(string, error) bool) bool {
	entries, err := detached(ctx, func(func()) ([]fs.DirEntry, error) {
		dir, err := f.open()
		if err != nil {
			return nil, err
		}
		defer func() { _ = dir.Close() }()
		return fs.ReadDir(dir.FS(), within)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield("", err)
		return false
	}
	for _, entry := range entries {
		name, more := path.Join(within, entry.Name()), true
		if entry.IsDir() && (name+"/" > after || strings.HasPrefix(after, name+"/")) {
			more = f.walk(ctx, name, after, yield)
		} else if !entry.IsDir() && name > after {
			more = yield(name, nil)
		}
		if !more {
			return false
		}
	}
	return true
}

func (f *folder) Delete(ctx context.Context, name string) error {
	return runDetached(ctx, func(func()) error {
		dir, err := f.open()
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if strings.Contains(name, "/") {
			_ = dir.Remove(path.Dir(name)) // if it is empty
		}
		return nil
	})
}

// Contains reports whether a store is a folder, and a path is that one or lies within it.
func Contains(s Store, path string) bool {
	if p, wraps := s.(patient); wraps {
		s = p.Store
	}
	f, isFolder := s.(*folder)
	if !isFolder {
		return false
	}
	path, _ = filepath.Abs(path)
	within, err := filepath.Rel(f.root, path)
	return err == nil && filepath.IsLocal(within)
}
