package issuing

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/ops/config"
)

// fewFiles are synced one by one. More would take longer than syncing their whole file system.
const fewFiles = 1000

// A folder takes a list's credentials. Until all are there, it also has a hidden folder with the
// progress, and a stage for each part that is being written.
type folder struct {
	path string

	Order   string // a hash of the list and the settings
	Done    int    // names that are recorded
	Last    int    // the first name of the last part, whose files may still be in its stage
	Rotated int
}

// openFolder finds a folder empty or missing, or tidies one in which the same order was interrupted.
func openFolder(path string, names []string, settings ...any) (*folder, error) {
	hash := sha256.New()
	if err := json.NewEncoder(hash).Encode(append(settings, names)); err != nil {
		return nil, err
	}
	order := hex.EncodeToString(hash.Sum(nil))
	f := &folder{path: path, Order: order}
	text, err := os.ReadFile(f.progressFile())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return f, f.checkEmpty()
	case err != nil:
		return nil, err
	case json.Unmarshal(text, f) != nil || f.Order != order || f.Done > len(names):
		return nil, fmt.Errorf("%s has part of another list, or of one with other flags; repeat that command, or give --out a new folder", path)
	case f.Done > 0:
		return f, f.unstage()
	}
	return f, nil
}

func (f *folder) checkEmpty() error {
	files, err := os.ReadDir(f.path)
	if len(files) > 1 || len(files) == 1 && files[0].Name() != filepath.Base(f.hidden()) {
		return fmt.Errorf("%s is not empty; give --out a new folder", f.path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *folder) hidden() string       { return filepath.Join(f.path, unfinished+"list") }
func (f *folder) progressFile() string { return filepath.Join(f.hidden(), "progress.json") }
func (f *folder) stages() string       { return filepath.Join(f.hidden(), "parts") }

// stage is the folder for the part that begins with a name's index.
func (f *folder) stage(first int) string { return filepath.Join(f.stages(), fmt.Sprint(first)) }

func (f *folder) begin(rotated int) error {
	if f.Done == 0 {
		f.Rotated = rotated
	}
	return errors.Join(vfs.MakeDir(f.path), vfs.MakeDir(f.hidden()), os.RemoveAll(f.stages()), vfs.MakeDir(f.stages()))
}

// secure makes the next part's files durable.
func (f *folder) secure(files int) error {
	if files > fewFiles {
		return vfs.SyncFileSystem(f.path)
	}
	var group errgroup.Group
	group.SetLimit(writers)
	err := filepath.WalkDir(f.stage(f.Done), func(path string, _ fs.DirEntry, err error) error {
		group.Go(func() error {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), file.Close())
		})
		return err
	})
	return errors.Join(err, group.Wait(), vfs.OS(f.stages()).SyncDir())
}

// advance counts the next part as done, and moves its files into place.
func (f *folder) advance(files int) error {
	f.Last, f.Done = f.Done, f.Done+files
	text, err := json.Marshal(f)
	if err == nil {
		err = config.WritePrivate(f.progressFile(), text)
	}
	if err != nil {
		return err
	}
	return f.unstage()
}

func (f *folder) unstage() error {
	err := filepath.WalkDir(f.stage(f.Last), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		place := filepath.Join(f.path, entry.Name())
		if _, err := os.Lstat(place); err == nil {
			return fmt.Errorf("%s exists already, so this file system may take two of the names for one", place)
		}
		return os.Rename(path, place)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(vfs.OS(f.path).SyncDir(), os.RemoveAll(f.stage(f.Last)))
}

func (f *folder) end() error { return os.RemoveAll(f.hidden()) }
