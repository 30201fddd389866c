package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// mtimeGrain is how far a file's modification time may trail the clock.
const mtimeGrain = 20 * time.Millisecond

// DiskCopy is a crash-consistent copy of a replica's data folder. It lives in
// the cluster's folder until RestoreDisk uses it up or the cluster is closed.
type DiskCopy struct{ dir string }

// CopyDisk copies the data folder as it is at one instant. Most of the copying
// happens while the replica runs; it is frozen only to copy what then changed.
func (r *Replica) CopyDisk() (DiskCopy, error) {
	r.cluster.copied.Store(true)
	if err := os.MkdirAll(r.cluster.scratch(), 0o700); err != nil {
		return DiskCopy{}, err
	}
	dir, err := os.MkdirTemp(r.cluster.scratch(), r.Name+"-")
	if err != nil {
		return DiskCopy{}, err
	}
	m := mirror{from: r.Data, to: dir}
	if err := m.update(); err != nil {
		return DiskCopy{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.process.running() && r.state == awake {
		r.process.signal(syscall.SIGSTOP)
		defer r.process.signal(syscall.SIGCONT)
	}
	// A frozen process may still be inside a write: go on until nothing moves.
	for still := false; !still; still = !m.changed {
		if err := m.update(); err != nil {
			return DiskCopy{}, err
		}
	}
	return DiskCopy{dir}, nil
}

// RestoreDisk puts the copy in place of the data folder of a replica that is down.
func (r *Replica) RestoreDisk(c DiskCopy) error {
	return r.whileDown(func() error {
		if err := os.RemoveAll(r.Data); err != nil {
			return err
		}
		return os.Rename(c.dir, r.Data)
	})
}

// EmptyDisk deletes the data of a replica that is down. Unlike Replace, it
// leaves the replica its certificate.
func (r *Replica) EmptyDisk() error {
	return r.whileDown(func() error {
		if err := os.RemoveAll(r.Data); err != nil {
			return err
		}
		return os.Mkdir(r.Data, 0o700)
	})
}

func (r *Replica) whileDown(do func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.ensureDown(); err != nil {
		return err
	}
	return do()
}

// Flip is one inverted bit.
type Flip struct {
	File   string
	Offset int64
}

// FlipBits inverts n bits in the replica's files, whether or not it is running.
// Every file is as likely as another, so small ones get their share, and only
// the part of a file before its trailing zeros is hit.
func (r *Replica) FlipBits(rng *rand.Rand, n int) ([]Flip, error) {
	const triesPerFlip = 100
	var flips []Flip
	for range n * triesPerFlip {
		files, err := listFiles(r.Data)
		if err != nil || len(files) == 0 {
			return flips, errors.Join(err, fmt.Errorf("%s has no files to damage", r.Name))
		}
		path := filepath.Join(r.Data, files[rng.IntN(len(files))])
		used, err := usedBytes(path)
		if err == nil && used > 0 {
			flip := Flip{path, rng.Int64N(used)}
			if err = FlipBit(flip, uint8(rng.IntN(8))); err == nil {
				flips = append(flips, flip)
			}
		}
		if vanished := errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF); err != nil && !vanished || len(flips) == n {
			return flips, err
		}
	}
	return flips, fmt.Errorf("%s has no data to damage", r.Name)
}

// FlipBit inverts one bit of the byte that at names.
func FlipBit(at Flip, bit uint8) error {
	f, err := os.OpenFile(at.File, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], at.Offset); err == nil {
		b[0] ^= 1 << bit
		_, err = f.WriteAt(b[:], at.Offset)
	}
	return errors.Join(err, f.Close())
}

func usedBytes(path string) (int64, error) {
	data, err := os.ReadFile(path)
	used := len(data)
	for used > 0 && data[used-1] == 0 {
		used--
	}
	return int64(used), err
}

// listFiles returns the regular files under dir, relative to it, in order.
func listFiles(dir string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

// mirror keeps one folder a copy of another that may be changing.
type mirror struct {
	from, to string
	copied   map[string]fs.FileInfo // nil for a file that may have changed unseen
	changed  bool                   // the last update had work to do
}

func (m *mirror) update() error {
	names, err := listFiles(m.from)
	if err != nil {
		return err
	}
	before := m.copied
	m.copied, m.changed = map[string]fs.FileInfo{}, false
	for _, name := range names {
		switch info, err := m.refresh(name, before[name]); {
		case errors.Is(err, fs.ErrNotExist):
			m.changed = true
		case err != nil:
			return err
		default:
			m.copied[name] = info
			delete(before, name)
		}
	}
	for name := range before {
		m.changed = true
		if err := os.Remove(filepath.Join(m.to, name)); err != nil {
			return err
		}
	}
	return nil
}

// refresh copies a file unless it is still as last seen.
func (m *mirror) refresh(name string, last fs.FileInfo) (fs.FileInfo, error) {
	source, err := os.Open(filepath.Join(m.from, name))
	if err != nil {
		return nil, err
	}
	defer closeAll(source)
	info, err := source.Stat()
	if err != nil {
		return nil, err
	}
	if last != nil && os.SameFile(last, info) && last.Size() == info.Size() && last.ModTime().Equal(info.ModTime()) {
		return last, nil
	}
	m.changed = true
	if time.Since(info.ModTime()).Abs() < mtimeGrain {
		info = nil
	}
	path := filepath.Join(m.to, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(target, source)
	return info, errors.Join(err, target.Close())
}
