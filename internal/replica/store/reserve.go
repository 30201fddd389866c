package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/vfs"
)

// pieceFormat names a file of the reserve by its size and a serial number. Release 0.4.0 takes
// such a file for a spare segment, so after a rollback the space is used or given back.
const pieceFormat = sparePrefix + "reserve-%d-%d"

// A reserve is space that the store has allocated and not yet used, so that no other program can take it.
// It is a number of files, called pieces, whose contents mean nothing.
//
// When the file system is full, the log goes on in a piece, whose blocks are thus never free. Any other write
// that finds no space deletes a piece and tries again. So does the log on a copy-on-write
// file system, where overwriting a file needs new blocks.
type reserve struct {
	fs vfs.FS // without the reserve's help, and without waiting for space

	mu     sync.Mutex // never held during I/O
	pieces []piece
	serial int // above that of any piece
}

type piece struct {
	name string
	size int64
	// allocated is false for a piece that an earlier run left: a crash, or a copy of the folder, can leave it empty.
	allocated bool
}

// adopt reports whether a file in the folder is a piece, and counts it if so.
func (r *reserve) adopt(name string) bool {
	var size int64
	var serial int
	if _, err := fmt.Sscanf(name, pieceFormat, &size, &serial); err != nil || name != fmt.Sprintf(pieceFormat, size, serial) {
		return false
	}
	r.pieces, r.serial = append(r.pieces, piece{name: name, size: size}), max(r.serial, serial+1)
	return true
}

// held returns the size of the pieces that are known to be allocated.
func (r *reserve) held() (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pieces {
		if p.allocated {
			bytes += p.size
		}
	}
	return bytes
}

// count returns how many pieces there are, and the size of one.
func (r *reserve) count() (pieces int, size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.pieces) == 0 {
		return 0, 0
	}
	return len(r.pieces), max(1, r.pieces[0].size)
}

// take removes a piece from the reserve, and leaves its file to the caller.
func (r *reserve) take() (p piece, ok bool) { return r.takeIf(func(piece) bool { return true }) }

func (r *reserve) takeIf(chosen func(piece) bool) (p piece, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.pieces, chosen)
	if i < 0 {
		return piece{}, false
	}
	p = r.pieces[i]
	r.pieces = slices.Delete(r.pieces, i, i+1)
	return p, true
}

func (r *reserve) isEmpty() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.pieces) == 0
}

func (r *reserve) remove(p piece) error {
	if err := r.fs.Remove(p.name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// spend repeats try for as long as it finds no space, and deletes a piece before each repeat.
func (r *reserve) spend(try func() error) error {
	for {
		err := try()
		if !vfs.IsNoSpace(err) {
			return err
		}
		p, ok := r.take()
		if !ok {
			return err
		}
		if err := r.remove(p); err != nil {
			return err
		}
	}
}

// hold makes the reserve so many pieces of a size, or as many as the file system has space for.
// It may be called from any one goroutine.
func (r *reserve) hold(count int, size int64) error {
	want := int64(count) * size
	for {
		p, ok := r.takeIf(func(p piece) bool { return p.size != size || !p.allocated })
		if !ok && r.held() > want {
			p, ok = r.take()
		}
		var err error
		switch {
		case ok && p.size == size && !p.allocated:
			_, err = r.allocate(p, 0)
		case ok:
			err = r.remove(p)
		default:
			return r.grow(want, size)
		}
		if err != nil {
			return err
		}
	}
}

func (r *reserve) grow(want, size int64) error {
	for r.held() < want {
		if free, err := r.fs.Free(); err != nil || free < size {
			return err
		}
		r.serial++
		if ok, err := r.allocate(piece{name: fmt.Sprintf(pieceFormat, size, r.serial), size: size}, vfs.Create); !ok {
			return err
		}
	}
	return nil
}

// allocate adds a piece to the reserve, or deletes its file if there is no space for it.
// Nothing is synced: a piece that a power cut takes is made again.
func (r *reserve) allocate(p piece, mode vfs.Mode) (ok bool, err error) {
	f, err := r.fs.Open(p.name, vfs.Direct|mode)
	if err == nil {
		if err = f.Allocate(p.size); errors.Is(err, errors.ErrUnsupported) {
			err = fillWithNoise(r.fs, f, p.size)
		}
		err = errors.Join(err, f.Close())
	}
	switch {
	case vfs.IsNoSpace(err) || errors.Is(err, fs.ErrNotExist):
		return false, r.remove(p)
	case err != nil:
		return false, errors.Join(err, r.remove(p))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.allocated = true
	r.pieces = append(r.pieces, p)
	return true, nil
}

// fillWithNoise extends a file to a size with bytes that no file system can compress or share.
func fillWithNoise(fsys vfs.FS, f vfs.File, size int64) error {
	have, err := f.Size()
	buf := newBuffer(fsys, min(size, maxWrite))
	for at := roundDown(have, fsys.BlockSize()); err == nil && at < size; at += int64(len(buf)) {
		for i := 0; i < len(buf); i += 8 {
			binary.LittleEndian.PutUint64(buf[i:], rand.Uint64())
		}
		_, err = f.WriteAt(buf[:min(int64(len(buf)), roundUp(size-at, fsys.BlockSize()))], at)
	}
	return err
}

// spendingFS is a folder whose changes spend the reserve when they find no space.
type spendingFS struct {
	vfs.FS
	reserve *reserve
}

func (s spendingFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f := spendingFile{reserve: s.reserve}
	if err := s.reserve.spend(func() (err error) {
		f.File, err = s.FS.Open(name, mode)
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

func (s spendingFS) Rename(from, to string) error {
	return s.reserve.spend(func() error { return s.FS.Rename(from, to) })
}

type spendingFile struct {
	vfs.File
	reserve *reserve
}

func (f spendingFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.reserve.spend(func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f spendingFile) Truncate(size int64) error {
	return f.reserve.spend(func() error { return f.File.Truncate(size) })
}
