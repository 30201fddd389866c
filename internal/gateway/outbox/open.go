package outbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// lockWait is how long Open waits for another process to let go.
const lockWait = time.Second

// maxLinks is more symbolic links than a kernel follows, so a loop of them fails to open.
const maxLinks = 255

// ErrInUse reports that another process has the outbox open.
var ErrInUse = errors.New("it is in use by another client")

var errReplaced = errors.New("the file has been replaced")

// Open opens the outbox at path and locks it. It makes one if there is no such
// file, and converts one of version 1. Either is done under another name, so a
// file at path is never half made, and an empty one is damaged.
func Open(path string) (*Log, error) {
	path = Target(path)
	for {
		if l, err := tryOpen(path); !errors.Is(err, errReplaced) {
			return l, err
		}
	}
}

// Target returns the file to which path leads through any symbolic links, whether or not that file exists.
func Target(path string) string {
	for range maxLinks {
		target, err := os.Readlink(path)
		if err != nil {
			break
		}
		if !filepath.IsAbs(target) {
			dir, _ := filepath.Split(path)
			target = dir + target // cleaning would take ".." by its text, though dir may be a link too
		}
		path = target
	}
	dir, name := filepath.Split(path)
	if dir, err := filepath.EvalSymlinks(dir + "."); err == nil {
		return filepath.Join(dir, name)
	}
	return path
}

func tryOpen(path string) (*Log, error) {
	file, err := openLocked(path, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, replace(path, nil)
	}
	if err != nil {
		return nil, err
	}
	var l *Log
	if isBolt(file) {
		err = replace(path, file)
	} else if err = SyncDir(path); err == nil {
		l, err = Load(file)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

// replace puts a new outbox at path, with the content of old, which may be nil.
// Its success is errReplaced.
func replace(path string, old File) (err error) {
	draft, err := openLocked(path+".new", os.O_CREATE)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, draft.Close()) }()
	if _, err := os.Stat(path); old == nil && err == nil {
		return errors.Join(errReplaced, os.Remove(draft.Name())) // another process was quicker
	}
	if err := fill(draft, old); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return errReplaced
}

func fill(draft, old File) error {
	if err := draft.Truncate(0); err != nil {
		return err
	}
	l, err := Format(draft, rand.Uint64())
	if err == nil && old != nil {
		err = convert(old, l)
	}
	if Full(err) && old != nil {
		return fmt.Errorf("converting it from format version 1 needs room for a copy: %w", err)
	}
	return err
}

// A lockedFile is a [File] that no other process has open as an outbox.
type lockedFile struct {
	*os.File
	lock *flock.Flock
}

func openLocked(path string, flags int) (lockedFile, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lockWait)
	defer cancel()
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return lockedFile{}, err
	}
	f := lockedFile{file, flock.New(path, flock.SetFlag(os.O_RDWR))}
	if _, err = f.lock.TryLockContext(ctx, lockWait/20); errors.Is(err, context.DeadlineExceeded) {
		err = ErrInUse
	} else if errors.Is(err, fs.ErrNotExist) || err == nil && !f.isAt(path) {
		err = errReplaced
	}
	if err != nil {
		return lockedFile{}, errors.Join(err, f.Close())
	}
	f.cacheByPage()
	return f, nil
}

// isAt reports whether the file has kept its name while its lock was awaited.
func (f lockedFile) isAt(path string) bool {
	opened, err := f.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(opened, named)
}

func (f lockedFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f lockedFile) Close() error { return errors.Join(f.File.Close(), f.lock.Close()) }

// SyncDir makes the name of the file at path durable.
func SyncDir(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
