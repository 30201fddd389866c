package bucket

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"corvale.example/harrowgate/internal/base/vfs"
)

const (
	// partialFolder has the files that are being written.
	partialFolder = ".partial"
	// abandonedAfter is the age at which such a file is taken to be a dead process's.
	abandonedAfter = time.Hour
)

// A folder has a file for each object.
type folder string

func (f folder) String() string { return string(f) }

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path, partial := f.path(name), f.path(partialFolder)
	for _, dir := range []string{partial, filepath.Dir(path)} {
		if err := vfs.MakeDir(dir); err != nil {
			return err
		}
	}
	leftovers, _ := os.ReadDir(partial)
	for _, file := range leftovers {
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(partial, file.Name()))
		}
	}
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(partial)); err != nil {
		return err
	}
	return vfs.OS(filepath.Dir(path)).SyncDir()
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	info, err := os.Stat(f.path(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrMissing
	case err == nil && (info.Size() > MaxObject || !info.Mode().IsRegular()):
		return nil, ErrDamaged
	}
	return os.ReadFile(f.path(name))
}

func (f folder) List(_ context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := fs.WalkDir(os.DirFS(string(f)), strings.TrimSuffix(prefix, "/"), func(name string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrNotExist):
			case err != nil:
				return err
			case entry.IsDir() && name+"/" < after && !strings.HasPrefix(after, name+"/"):
				return fs.SkipDir
			case !entry.IsDir() && name > after && !yield(name, nil):
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", err)
		}
	}
}

func (f folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(name, "/") {
		_ = os.Remove(filepath.Dir(f.path(name))) // if it is empty
	}
	return nil
}

// Contains reports whether a store is a folder, and a path is that one or lies within it.
func Contains(s Store, path string) bool {
	root, isFolder := s.(folder)
	path, _ = filepath.Abs(path)
	within, err := filepath.Rel(string(root), path)
	return isFolder && err == nil && filepath.IsLocal(within)
}
